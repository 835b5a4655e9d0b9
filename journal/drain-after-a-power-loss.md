# A lost store of five could not be drained after a power loss

**Found by** an independent tester (a model) of the operator's tools. Five stores were killed, and four returned. The status advised
`burst drain` of the fifth, which failed with 503 at every repeat, in 4 of 4 runs. An upgrade with one lost store ended the same way. Four stores worked.

**Cause.** A drain needs the catalog and the directory, which have up to five voters. A restarted replica could skip a silent store only
among four. With five, the design relied on three replicas that had not restarted, and after a power loss there are none.

Skipping is unsafe by itself. A paused leader Z holds X's acknowledgement of a write. X loses it, and polls A, B and C, which lack the write.
Z resumes and commits with A, while X, B and C elect a leader without the write. A forgotten vote gives two leaders of one term in the same way.

| Option | Why not, or why |
| --- | --- |
| Four voters | Two stores that are down would stop the catalog, and an upgraded cluster starts with five. Not built. |
| The drain tells each store to skip the lost one | It trusts a claim about a store that may run, and could fork the directory. Not built. |
| Adopt a term above all answers | The term of a silent candidate has no bound. Not built. |
| A leader ends its term whenever a voter restarts | An election of the catalog at every restart. Not built. |
| The other three voters fence the silent one | Chosen. |

**Fix.** X names Z in its poll. A voter that finds Z silent too ignores Z's Raft messages from then on, and says so in its answer. X starts when all
three have, in the same configuration of five voters with no change in their logs. A fence ends when Z has answered a later poll, before which it ends any term
that it leads or campaigns in. A quorum that counts X's forgotten promise needs a third voter. That voter's promise either preceded its answer, which then covers it,
or is never given. The silence only decides when to try, so safety depends on no timeout.

Two consequences were found while writing down that argument:

- A voter that restarts forgets its fence, so a recovering replica takes over the fences in the answers to its poll.
- A run can now start without its witness, so an orderly shutdown proves nothing for a group that is placed on five stores. The fence covers that case.

The status advises `burst drain` only while both groups have a leader.

**Tests.** Each part was removed in turn.

| Removed | Fails |
| --- | --- |
| The skip | `TestSimulationOfADrainAfterAPowerLoss`, with five, six and seven stores |
| Ignoring the store; ending its term; taking fences over | `TestSimulationOfAPausedLeaderWithAForgottenAcknowledgement`, each with a lost acknowledged write |
| The exception for witnesses | `TestSimulationTrustsNoWitnessThatAFenceMayHaveReplaced` |
| The condition of the advice | `TestSimulationAdvisesNoDrainThatCannotCommit` |

`TestSimulationWithAPausedVoter` draws such faults for three to seven stores. It passed 600 seeds, and the first two tests 800 and 1,200.
`TestLostStoreOfFiveDrainsAfterAPowerLoss` is the tester's case on real processes.

**Cost.** Four more fields in a poll. A fenced store rejoins the two groups up to 0.5 s later. While a change of their voters is
unfinished, or two stores are missing, they still wait for the other remedies of the manual.
