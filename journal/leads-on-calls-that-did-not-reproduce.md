# Leads on calls that did not reproduce

These were tried on two shared cores, at the code that followed [the new probe](repeating-the-wait.md). Nothing was changed for them.

| Lead | What was tried | Result |
| --- | --- | --- |
| A loop of 5 MB calls outlasts a timeout of 3 s by two minutes | One Python handler, with a small payload and with 5 MB | `Sandbox.Timeout` after 3.3 and 3.9 s. A call still counts only 50 ms of its transfer, so a handler that spends no time on its payloads would be later. |
| [An egress connection is reset](bugs/egress-reset-during-the-handshake.md) if `/proc/sys` is read-only | 100,000 connections in a mount namespace with such a `/proc/sys`, beside one busy process | No reset. The race was first seen on four cores, so this does not rule it out. |
| [A false `out of memory`](one-rerun-rule.md) | Five runs of `TestOutOfMemoryWhileGosCollectorWaitsForACPUIsProvisional` beside three busy processes | All passed, as did 60 later runs on four busy cores, in which at least 11 sandboxes ran out of memory and each exit was provisional. That is still too few to rule out a rate of 1 in 110. |
| Valid replays are refused after an upgrade | Only read | Both refusals need results that a release before cluster version 5 or 6 has expired or stored, without the time or the relation that would rule out a second charge. They name the remedy. |
