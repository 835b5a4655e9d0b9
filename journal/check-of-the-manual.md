# Checks of the manual and of changed tests

Models that wrote none of the fixes made these checks at de440bd.

## The manual's contradictions at 21284de

| Subject | Outcome |
| --- | --- |
| `Invoke`'s retries; a full store; what `--max-concurrency` counts; updates without a build; the default rollback; the start latency; `--no-preseed`; netlink in a handler; nodes' ports; the dashboard's token; out of memory; the default of `--slots`; the flags of `restore`; the scope of the OpenAPI file; nginx | The texts had been corrected. |
| The collector and log floods | These are separate mechanisms. |
| Generators seeded from the clock | A known issue. |
| A third send by the origin | The guarantees said "twice at most". They now have the rule of `origin/budget.go`: a further send needs the loss of every copy. |
| A 503 as a refusal | The performance page now calls it unknown, as the others do. |
| Events above 256 KiB | The verifier's rule has no exemption, because its largest event has 15 kB. |

## Limits that are weaker than the brief

One was removed: a gateway that is cut off from the other nodes decides in time. Under `burst cluster isolate`, 40 of 40 submits got their 503 within 44 ms at the client.

| Limits that remain | Why |
| --- | --- |
| Late decisions on saturated machines, and the second that HTTP/1.1 submits may wait; 503 for a known ID; origin reads with small caches or S3's verification; a first store that is rolled back with its flags | Each describes a known issue. |
| 503s of others beside a payload of several MB; a cold burst on more than 100 hosts | Measured misses that are not known issues. They were not measured again. |
| Unknown outcomes, repeated side effects, expiry, six attempts, one fault at a time, `--trust-disk`, a restore that forgets later results, the 256 KiB exemption, a shared kernel | No fix has changed them. They were only read. |

## Procedures

The code blocks of the checkout, settings, failures and function URL pages ran unchanged on a local cluster, with mock services under the pages' host names. Only nginx's two upstream addresses were replaced,
and a shell function stood in for `uuidgen`. All behaved as described. With a host killed among 30 parallel orders, each was charged under one key.
The procedures of the operations page were not run, apart from growth from one store and a store's drain.

One sentence of the API page was false: under `burst cluster isolate`, a gateway without a lease held each read for its whole `wait` and a second, because [its check](bugs/cut-off-gateway-held-reads.md) covered only reads that cannot be sent.

## Tests that changed after 8b4118d

| Test | Finding | Change |
| --- | --- | --- |
| Four expected failures of call IDs became tests of the new IDs | Assertions about the earlier IDs, which chains from before an upgrade still use, were lost. | `calls/legacy_test.go` has them again. |
| `TestRepeatsOfAFailedCalleeChargeOnce` | It allowed any number of charges under one ID. Its witness counted requests, so reruns after pauses could use up both failures. | Charges are bounded by the saved attempt, and the witness fails until the first repeat has a result. |
| `TestCommandsOfAReleaseHaveTheSameEffectHere` | Any error counted as the refusal of a rollback. It required attempt 2, which a pause of the host raises. | It checks the message, and tells a retry from a rerun by its delay. |
| `TestNodesOfDifferentReleasesRefuseEachOther` | It did not cover the latest change of protocol. | It runs with 8b4118d too. |
| `TestBrokenHostTakesItselfOutAndCostsNoAttempt` | It retries a 503 under the same ID. Any late decision is a 503, so failing on one asserts speed. Its checks of attempts and of the status are unchanged. | None |
| `burst bench merge` | It gave every outside crash a rerun goal of 3 s. | 300 ms again without `--silent-crash`: `TestOnlyASilentOutsideCrashMayDelayARerunByASecond` |

The others are as strict as before, or their mechanism is gone.

## Cases whose set-up the fixes had invalidated

Only the set-up of each independent tester's script was changed.

| Case | New set-up | Outcome |
| --- | --- | --- |
| The drain of a full store hangs | It waits for the status to name the store, since no write blocks any more. | The drain returns, and 10 of 10 new IDs run. |
| A drain returns before the chunks are copied (two scripts) | The first store is restarted with the new `--stores`. | The version is complete on the new stores. |
| A grown cluster forks on an old disk | Likewise, and hosts first list only that store. | With current flags it answers nothing alone. With its old flags too, it answers 404 for 40 saved IDs until the others return: the known issue. |
| A retry repeats, or a rerun permutes, identical parallel calls (three scripts) | The payloads have an index, and one caller has a shorter timeout. | No call succeeded twice, and no order was charged twice. |
