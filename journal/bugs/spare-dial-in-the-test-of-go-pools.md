# The test of Go's pools could leave a connection in its handshake

**Found by** `.ci/run` on an idle machine: `TestOnlyIdleConnectionsOfGoPoolsKeepAFullSnapshot/S3_with_HTTP/1` got `exec` for an open connection.

**Cause.** The fixture sent its requests concurrently. net/http dials for each, serves a request on the first connection that is free, and lets the spare dial go on. Initialization could so end during a handshake, and that connection is rightly a barrier.
With every third handshake delayed by 0.4 s, all four cases with TLS failed that way.

**Fix.** The fixture opens all responses in turn before it reads any, which leaves as many idle connections and no spare dial. The assertions are unchanged. A real function with concurrent requests can still get `exec` this way.
