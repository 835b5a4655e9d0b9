# A cold sandbox's slow reaction ruled out the timer that had caused it

**Status.** Fixed. No release had it.

**Found by** an independent tester (a model).

**Symptom.** A handler released its seat when a timer of 1 s expired. Its rerun first loaded and connected a database client for 0.75 s. It restarted, and sent a ticket.

**Cause.** The handshake came over 0.5 s after the recorded release, so it counted as the reaction to another timer, which the probe had caused. The restart got the answer at once.

**Fix.** After such a write the restart keeps the probe until the recorded run's age plus 0.1 s. A timer that had expired then expires again, and a longer one does not. Only a second restart ends the probe.
Shortening every probe was not built: a timer that a cold sandbox starts late needs the full second.

**Tests.** The two handlers with a "cold client" in `TestRerunRepeatsTheReleaseAfterAnExpiredTimer`.
