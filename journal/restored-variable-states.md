# A variable state that was restored or unpickled repeats in every copy

Open. Found by an independent tester (a model) of the sandbox. A regression of b40b702; 18cb0f2 renews every case.

**Symptom.** Four copies drew the same value from each of these: an unseeded `RandomState` after `get_state`, `seed(0)` and
`set_state`; an unpickled `default_rng()` whose original was freed; a state assigned from a temporary unseeded generator;
a `Random()` or `default_rng()` that a child process pickled. The deploy succeeds.

**Cause.** A loaded state counts as constant unless a renewed generator that still exists has the same stream (`_LOADED` in
`burst_numpy.py`, `_record_restored_state` in `burst_draws.py`). `RandomState.set_state` is compiled and is not observed.

**Test.** `TestCopiesRenewVariableStatesThatWereLoaded`, an expected failure for each of six cases.

**Attempt, not kept.** A loaded state counted as constant only if no variable generator had been freed or reseeded and no child
process had run; otherwise it was renewed and named. That renewed five of the six cases, but not the `RandomState` with
`set_state`, whose recorded seeding stays `seed(0)`. It also failed `TestCopiesTellNumpySeedsByTheirOrigin`: a state assigned from
`default_rng(500)` and an unpickled constant generator were renewed, because the same program frees unseeded generators.
A fix must record the streams of freed generators, and detect a `RandomState` that no longer follows from its seed.
