# A generator that was seeded after 1,024 other calls repeated in every copy

The native draw was [a known issue](more-generators-in-copies.md). A developer (a model) found the same mistake in `srand` and in Go's `NewSource`.

**Symptom.** The deploy passed, and copies drew the same values from a native generator after 1,024 calls of `getrandom`, from `srand(time)` after 1,024 constant
seeds, and from a Go source after 1,024 others. A helper that creates a source for each random string is enough for the last. That deploy also took 40 s, because each
recorded source whose memory an unobserved one had reused was replayed to the limit.

**Cause.** Each breakpoint was removed after 1,024 hits to bound the deploy's time, and nothing recorded that.

**Fix.** The breakpoints of those functions stay for 200,000 hits, and a process that reaches that fails the deploy, so no call is missed silently.
`--accept-shared-random initialization` accepts it. Go's sources get the limit of 25,000 that Java's generators have, and the total of their replays keeps its old bound.
Ruby still gets only 1,024 seeds supplied, because with 200,000 a constant Bignum would match one in about 60 deploys.

| Other option | Why not |
| --- | --- |
| No limit | A hit took 135 µs, so a million draws would end in a timeout that names no cause and cannot be accepted. With the limit they take 20 s. |
| Refuse at 1,024 | It would hit any program that makes many keys. |

**Tests.** `TestDeployFindsANativeGeneratorAfterManyDrawsByNativeCode` is now an ordinary test. It fails without the fix, as do `TestCopiesRenewAClockSeedAfterManyCallsOfSrand`,
`TestGoCopiesRenewASourceAfterManyOthers` and `TestProcessThatExhaustsABreakpointOfTheCLibraryIsRefused`. `TestGoDeployRefusesMoreSourcesThanACopyCanRenew` covers the other limit.

**Cost.** A deploy with 100,000 native draws took 14.7, 15.7 and 15.8 s in place of 2.4, 1.9 and 2.5 s, alternately on 4 shared cores at a load average of up to 150.
The two refusals are new. A copy of a Go program fills 5 KB for each variable source that is not collected yet, which were at most 1,024 before.

## Left

A direct system call or a read of `/dev/urandom` passes no breakpoint, and system calls are traced only for the first 10,000
(`TestDeployFindsADirectDrawAfterManySystemCalls` and `TestDeployFindsADeviceReadAfterManySystemCalls`, expected failures).

**Attempt, not kept.** Without that limit the draw is found, but an initialization with 200,000 system calls took 19.4, 32.8 and 19.3 s in place of 2.6, 2.0 and 2.5 s. Any program that
reads many files makes that many, so neither the timeout at about a million nor a refusal at a limit is acceptable. `SECCOMP_RET_TRACE` would stop only at `getrandom`. It needs a second
filter in a sandbox that may install none, and it sees no read of a device. It was not built.

The limits on opened files and on Go's other draws are unchanged, and the manual now lists them. No fix was tried for those.
