# A variable state that was restored or unpickled repeated in every copy

Found by an independent tester (a model) of the sandbox. A regression of b40b702; 18cb0f2 renews every case.

**Symptom.** Four copies drew the same value from each of these: an unseeded `RandomState` after `get_state`, `seed(0)` and
`set_state`; an unpickled `default_rng()` whose original was freed; a state assigned from a temporary unseeded generator;
a `Random()` or `default_rng()` that a child process pickled. The deploy succeeds.

**Cause.** A loaded state counted as constant unless a renewed generator that still existed had the same stream.
`RandomState.set_state` is compiled and was not observed.

**Attempt, not kept.** A loaded state counted as constant only if no variable generator had been freed or reseeded and no child
process had run; otherwise it was renewed and named. That renewed five of the six cases, but not the `RandomState` with
`set_state`, whose recorded seeding stays `seed(0)`. It also failed `TestCopiesTellNumpySeedsByTheirOrigin`: a state assigned from
`default_rng(500)` and an unpickled constant generator were renewed, because the same program frees unseeded generators.

**Fix.** One rule for `Random` and NumPy: a loaded state has the inputs of the generator from which this process read it. Any other state is constant
only if a file of the package holds four of its words (`burst_states.py`); otherwise it is renewed and named. Every copy, pickle, jump and `set_state` of NumPy passes
through the attribute `state` of a bit generator, so initialization runs with a property in its place. That replaced the separate rules for `deepcopy`, pickles and the shared generator.

| Other option | Why not |
| --- | --- |
| Replay each constant seed until it reaches the state | The distance has no bound: `seed(0)` and one large array would be renewed. |
| Renew every state that the process did not save | A model's pickle holds a `RandomState`, which every fresh process loads alike. |

**Tests.** `TestCopiesRenewVariableStatesThatWereLoaded` is now an ordinary test. `TestCopiesOfGeneratedNumpyProgramsAgreeIfFreshProcessesDo` compares generated programs
with fresh processes on NumPy 1 and 2. `TestCopiesKeepStatesFromThePackageAndDeployNamesOthers` checks the opposite failure.
A developer (a model) later ran the three with the product of the commit before, and each fails there.

**Cost.** A constant state from a child process or a server, or one in an encoding such as Base64, is now renewed and named. A deploy that keeps a generator with a state
that it did not save searches the package, up to 4 GiB summed over the states. Nothing was timed.
