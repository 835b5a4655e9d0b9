# Another process took the closed port of a mock bucket

`TestEmptyStoreStartsWhileTheBucketDoesNotAnswer` failed once while a second test run shared the machine. It closes its mock server and expects "connection refused" for several seconds, but its connections were
accepted and closed. Some other listener on 127.0.0.1 must have been given that port. Which one was not determined.

The mock now listens on a random loopback address, as the test clusters do. The assertions are unchanged. Other tests that close a port on 127.0.0.1 and use it again were left as they are.
