# The UDP relay dropped bursts

Found by an independent tester (a model) of functions. Of 2,000 small datagrams, as few as 707 arrived. Loopback never slows a
sender down, and the relay's socket had the default receive buffer.

**Fix.** A sandbox's allowed addresses share 16 MiB of receive buffer, which the kernel doubles. A larger burst can still be
dropped, as UDP allows. `TestBurstOfDatagramsIsForwarded` fails without it, and the tester's case delivers 2,000 five times.
**Cost.** Up to 32 MiB for a sandbox, while its relay is behind.
