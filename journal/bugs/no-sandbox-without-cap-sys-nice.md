# A host without CAP_SYS_NICE started no sandbox

**Found by** an independent tester (a model), minutes after [launchers were ranked above their sandboxes](../fault-queue.md). It was a regression of that change, and was never released.

**How it showed.** On a root host whose bounding set lacked the capability, every spawn failed with `setpriority: operation not permitted`, and invocations got 429.

**Cause.** The host lowers the priority that a sandbox's init inherits from the launcher. That needs the capability, and I had ignored a refusal only where the launcher raises its own.

**Fix.** A refusal is ignored there too. Such a host also cannot end a start's short time slice, which changes no share of the CPUs.

**Test.** `TestSandboxStartsWithoutTheCapabilityToSetPriorities`.
