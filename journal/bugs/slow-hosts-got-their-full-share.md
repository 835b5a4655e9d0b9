# Slow hosts got their full share of starts

**Found by** a developer (a model), in [runs on separate machines](../where-the-time-goes.md#why-the-last-were-last).

**How it showed.** A host that lost 55% of its CPU time had 166 of the 200 slowest runs. Hosts that could not read a manifest for minutes kept getting starts.

**Cause.** Stolen time counted only as load, so a machine with free cores looked fast. A host that was loading a version was always cheaper than one that was not, and waiting uses no CPU.

**Fix.** Hosts report their stolen share of the last second, which divides their speed for starts and for joining a set. Waking an idle virtual CPU also counts as stolen, and equalled the work of quiet machines, so the share refers to at least half of the CPUs' time.
A host whose opening lasts while another begins and finishes one is charged that lag, for about 10 s, for versions that it lacks. A plain timeout was rejected by argument: when the origin is slow, each start would open another host.

**Test.** `TestSetAndStartsAvoidAMachineWhileItsTimeIsStolen` and `TestStartsAvoidAHostWhoseOpeningOthersOvertake`. Simulated, the slow seventh of the machines runs 1% of the sale instead of 10%.

**Cost.** Where nearly all slots are needed, slow hosts get their starts late and together.
