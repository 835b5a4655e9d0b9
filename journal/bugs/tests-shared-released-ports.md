# A test uploaded its chunk to the stores of another test

**Found by** a run of `.ci/run` on a busy machine.

**How it showed.** In `TestUploadNeedsAMajority`, an upload was acknowledged and neither of the two running stores had the chunk. It looked like lost data.

**Cause.** The test stops two stores, whose addresses stay listed. The kernel gave one of their ports to a store of a parallel test. All endpoints of a test process share one certificate, their stores have
the same names, and the test's client has no cluster ID, so the other cluster took the upload. Repeating the test alone cannot show this. With 800 ephemeral ports in a network namespace, and other clusters starting beside it, 13 of 200 runs failed,
11 of them with the same message.

**Fix.** `transporttest.ReservePort` keeps a socket bound, without listening, until the test ends. The port refuses connections as a closed one does, and a server with `SO_REUSEADDR` can still listen there.
`transporttest.NewEndpoint` uses it, and the same 200 runs then passed. A cluster ID for the client would have fixed only this harness. A random loopback address for each endpoint would have changed what
the tests exercise, since their peers would no longer share an IP address.

**Elsewhere.** Five helpers closed a listener and passed its port to Redis, PostgreSQL or the OpenTelemetry Collector, which bound it up to several seconds later. No failure was seen there. They now use `ReservePort` too.

**Test.** `TestClosedEndpointKeepsItsPortForItsRestart` failed before the fix.
