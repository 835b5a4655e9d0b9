# A timer that expires as its call is sent goes unrecorded

**Open. Found by** an independent tester (a model): on starved cores, 1 of 30 cold first runs released its seat, and its rerun confirmed the order.

**Cause.** A write counts as a timer's only once its call has been in the host for 0.1 s. A cold SDK can take the whole timer to send the call, so the release comes within that time, or before the call.

This probably also explains [the slower-query script's wrong orders](slower-query-hid-a-faster-one.md) on overloaded cores: in most first runs there, the release preceded the payment's start.

**What was tried.** The 0.1 s counted from the last reply or answer, and such a write before the call was recorded with the call. The simulated confirmations of a visible release fell from 829 to 168 in 40,000, and that script had none in 42 orders with three clusters on two cores.
But the last poll of a loop looks the same, and [reruns that polled less released paid seats](../control-runs.md#why-it-was-undone), with no overload at all. The rule was undone.

**Test.** `TestTimerThatExpiresAsItsCallIsSentIsReplayed`, an expected failure.
