# A rerun got an answer that the first run had never read

**Found by** reading, while [the receipts](retry-after-an-unread-answer.md) were redesigned.

**Symptom.** An SDK's timeout expires with the answer in its socket, as after a busy event loop. The handler releases the seat over the network, and the host is lost. The rerun gets the answer at once, and confirms the order.

**Cause.** The series of identical calls took such an answer back, but the journal did not. It recorded neither the closure nor the write.

**Fix.** The first output after an answer that took 0.1 s asks the answer's receipt, at the cost of one `poll`. An unread answer becomes a closure. A rerun that closes a call whose answer is recorded now restarts once and then diverges, also without a probe.

**Test.** `TestRerunWithholdsAnAnswerThatTheFirstRunHasNotRead`.
