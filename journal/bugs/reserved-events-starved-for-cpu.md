# Events expired in another function's overload although their reserved slots were free

**Found by** an independent tester (a model). A search was offered five times the cores' capacity. A function with `--reserved-concurrency 4` and no run got one event a second, and 15 of 15 expired, with 25 of 256 slots busy. ebdd70f1 has it too.

**Cause.** A reservation and the exemption of a function without a slot waived only the events' limit on slots. Their limit of half a host's CPU queue applied regardless, and an overload keeps that queue full.

**Fix.** Both waive the CPU limit too. For that, at most one run for each core is exempt. Events take 1.5 runs of a core's least queue of 3, so arrivals keep room. The slots' bound of a sixteenth would have allowed 16 runs on four cores, and a thousand backlogs would then get arrivals refused.

**Test.** `TestReservedAndExemptEventsStartWhileTheCPUsAreShort`. In the tester's case all 15 start within 0.1 s.
