# A variable state that was restored or unpickled repeats in every copy

Open. Found by an independent tester (a model) of the sandbox. A regression of b40b702; 18cb0f2 renews every case.

**Symptom.** Four copies drew the same value from each of these: an unseeded `RandomState` after `get_state`, `seed(0)` and
`set_state`; an unpickled `default_rng()` whose original was freed; a state assigned from a temporary unseeded generator;
a `Random()` or `default_rng()` that a child process pickled. The deploy succeeds.

**Cause.** A loaded state counts as constant unless a renewed generator that still exists has the same stream (`_LOADED` in
`burst_numpy.py`, `_record_restored_state` in `burst_draws.py`). `RandomState.set_state` is compiled and is not observed.

**Test.** `TestCopiesRenewVariableStatesThatWereLoaded`, an expected failure for each of six cases.
