# An outside signal that sigwait took was blamed on the function

Listed as a limit in this journal, and reproduced by an independent tester (a model). The supervisor sees a signal at its delivery,
and `sigwait` takes it without one, so the exit after an operator's SIGTERM was saved.

**Fix.** If the snapshot's main thread blocks SIGHUP, SIGINT, SIGQUIT or SIGTERM, the copy's idle leader does not. The kernel offers
the signal to the leader first, and the supervisor sees its sender. It then blocks the signal there, which makes the kernel queue it
again for the other threads. `TestSignalThatSigwaitTakesKeepsItsSender` fails without it, and the tester's case passes.

**Left.** A signal that is first blocked after the snapshot (`TestOutsideSignalIsSeenIfTheHandlerBlocksIt`), one that the function
has sent itself before, and a signalfd reader that is faster than the leader. A leader that took these signals in every copy would
delay each `kill` that a process sends itself.
