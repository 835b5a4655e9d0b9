# Behind a load balancer, a rollback failed although it had taken effect

Found by an independent tester (a model) of the clients. The gateway died before its response, and `burst rollback` ended with "unexpected EOF". An operator who ran it again released the broken version once more.

**Cause.** Apart from invocations and builds, the client tried each endpoint once, and a load balancer is one endpoint.

**Fix.** After a broken connection, a 502 or a 504, a change is repeated under its ID for 10 s, and a read once. An error that leaves a change open names its ID and says that it may have taken effect.
A gateway's own 503 and a refused connection are still reported at once, because they describe the cluster or the endpoint.

**Test.** `TestRequestThroughOneEndpointIsRepeatedAfterALostResponse`.
