# A function was ended for socket buffers that it did not have

**Found by** `burst verify` in CI, before the release. One of 2,106 invocations of a function with a few small connections saved "the buffers of its sockets exceed the limit of 1030 MB".

**Cause.** The kernel reports a send queue as the difference of two sequence numbers, which it reads without the socket's lock. While a socket connects, or when an
acknowledgement comes between the reads, that can be any 32-bit number, and one such socket exceeded the limit.

**Fix.** A connecting socket counts as empty, and any other queue as 8 MiB at most. `TestTornQueueLengthCountsAsOneBufferAtMost` shows the rule.

**Reproduced** afterwards. Three threads made about 180,000 short connections in one network in 15 s, while it was measured in a loop against that limit. Without the fix,
4 of 617 measurements exceeded it, and with it 0 of 584. All 27 impossible queue lengths that a second dump saw in the two runs belonged to sockets in `SYN_SENT`. None came from an acknowledgement.

**Cost.** A socket with a larger buffer, on a machine whose `wmem_max` or `rmem_max` is above 4 MiB, is undercounted.

In the same run, SeaweedFS accepted no write for a minute. Its log was not kept. The likely cause is that another test's connection took one of its ports on 127.0.0.1, so it now has a loopback address of its own.
