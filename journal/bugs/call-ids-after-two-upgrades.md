# A rerun passed over a call that an earlier release had made

**Symptom.** None was seen on a cluster. The journal had replaced the rules for chains from before cluster version 5 with a shorter search, and their property test was dropped with them.
`TestRerunsAcrossTheUpgradeSucceedOncePerNeededCall` restores it: the earlier rules, kept in `earlierids_test.go`, serve a random number of runs, and the production code the rest.
It and the restored examples found three histories in which a call succeeded twice, under two request IDs.

| History | Cause | Fix |
| --- | --- | --- |
| A lost round had continued an ID that then failed, so its own IDs began at 1 (seed 778) | The search ended a round at the number of successes | It goes on to the number of IDs that it has passed |
| A round had a failure and then a success, and was lost. Its rerun recorded the first call and failed (seed 9,512). | The retry made that call's next try | It gets the failure if the next ID exists |
| A listed ID had failed and expired, and a lost round had replaced it | A listed ID was always continued | Not if a later round has an ID at its index |

150,000 seeds passed after the first two fixes, and 40,000 after the third. The test runs 1,500, and each history is an example too.

**Limit.** The property test expires no result. If an unlisted failure has expired, nothing shows that the call was made, as under the earlier rules.
