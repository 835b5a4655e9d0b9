# The timeout included the wait for a tracer thread

- **Found by** an independent tester (a model) of the core: in mass cold starts on saturated cores, Go handlers with a 3 s timeout saved
  `Sandbox.Timeout`, some before their first statement.
- **Cause**, from reading the code: a copy that was checkpointed in `/invocation/next` got its event, and its timeout began, before a
  tracer thread had attached and let it run. Sandboxes share those threads and queue for them.
- **Fix:** the session resumes after the attachment. The wait counts against the restore's limit, which causes a rerun.
- **Test:** `TestWaitForTheTracerThreadDoesNotCountAgainstTheTimeout`.
- **Cost:** sending the event no longer overlaps the attachment. That was not measured.
- **Not shown:** which share of the tester's timeouts had this cause. Waits for a CPU still count, also during the restore's last
  system calls, and so do a running handler's waits for its tracer thread.
