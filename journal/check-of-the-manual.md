# The manual's contradictions at 21284de, checked again

A model compared the pages, `--help` and `api/openapi.yaml` by reading. It did not run the manual's procedures.

| Subject | Outcome |
| --- | --- |
| `Invoke`'s retries; a full store; what `--max-concurrency` counts; updates without a build; the default rollback; the start latency; `--no-preseed`; netlink in a handler; nodes' ports; the dashboard's token; out of memory; the default of `--slots`; the flags of `restore`; the scope of the OpenAPI file; nginx | The texts had been corrected. |
| The collector and log floods | These are separate mechanisms. |
| Generators seeded from the clock | A known issue. |
| A third send by the origin, and the limits of its bound | The guarantees still omit it. It needs the loss of every copy. |
| A 503 as a refusal | The API texts say unknown. The performance page still calls it a refusal. |
| Events above 256 KiB | The alert's entry names the exemption. The verifier's rule does not. |

Since 21284de the guarantees had gained one limit that excused a bug: the stores' own verification did not count as origin reads. It is now a known issue. They also say that a cold burst was shown only on 100 hosts.
The older limits were not tested again, and none was removed.

## Weakened checks

- `burst bench merge` gave every outside crash a rerun goal of 3 s. It is 300 ms again without `--silent-crash`: `TestOnlyASilentOutsideCrashMayDelayARerunByASecond`.
- `TestBrokenHostTakesItselfOutAndCostsNoAttempt` still retries a 503 under the same ID. Any late decision is a 503, so failing on one asserts speed. Its checks of attempts and of the status are unchanged.
