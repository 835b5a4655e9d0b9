# The test of Go's pools could leave a connection in its handshake

**Found by** `.ci/run` on an idle machine: `TestOnlyIdleConnectionsOfGoPoolsKeepAFullSnapshot/S3_with_HTTP/1` got `exec` for an open connection.

**Cause.** The fixture sent its requests concurrently. net/http dials for each, serves a request on the first connection that is free, and lets the spare dial go on. Initialization could so end during a handshake, and that connection is rightly a barrier.
With every third handshake delayed by 0.4 s, all four cases with TLS failed that way.

**Fix.** The fixture opens all responses in turn before it reads any, which leaves as many idle connections and no spare dial. The assertions are unchanged.

**Real functions** with concurrent requests could get `exec` in the same way, and so start slowly after some deploys only. The checkpoint now lets a Go program run on, for up to 10 s, while a socket is connecting or
net/http has a connection in its TLS handshake. That connection then is idle like the others. A program with connections costs one more search of its heap.
The two cases `spare dial` of that test got `exec` without it.

**A wrong answer behind it.** The new case for HTTP/2 then failed its first request in a copy, with `http2: client conn could not be established`. If a connection without any request closes within 5 s, net/http keeps it
to fail the next request. By reading, an earlier build did the same whenever such a dial had ended before the checkpoint. The checkpoint now lets those 5 s pass before the program sees the close.
