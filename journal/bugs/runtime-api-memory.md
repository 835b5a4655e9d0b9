# Incomplete Runtime API requests filled the host

Found by an independent tester (a model) of the guards. A function of 32 MB held 1.5 GiB in the host's process, with incomplete
bodies on 250 connections. Each connection buffered its own request.

**Fix.** A session reads one request over 8 KiB at a time, header or body, and the others wait in their sockets. A call's header is
limited to 16 KiB. `TestSessionReadsOneLargeRequestAtATime` fails without it. In the tester's case the host grows by 12 MiB.
