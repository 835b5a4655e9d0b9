# Refusing random state that a copy cannot renew

## Problem

Renewal worked from a list of libraries, and everything else got a warning. Java's `DRBG` and `SHA1PRNG` gave one value
in 100 copies while the deploy called `SecureRandom` safe. So did `google/uuid` with its pool and Sentry 10's trace ID,
and PGlite's UUIDs were reported to repeat. The list will never be complete, so unknown state has to fail the deploy,
and ordinary applications must still pass.

## What counts as state

| Rule | Verdict |
| --- | --- |
| Any draw | 13 of the 24 ordinary applications below would fail: session secrets, `core-js`'s property names, hash seeds. |
| Bytes that were drawn and not yet read | The exact definition of a pool, but it needs watchpoints. There are four of 8 bytes, and all are in use. Not built. |
| Function names such as `seed` or `rng` | `uuid` draws each ID in `rng()`, `seedDatabase` is no generator, and minifiers remove the names. Not built. |
| The size of a draw (adopted) | Keys have at most 64 bytes. The pools seen have 256 to 4,096. Random test data has a megabyte or more, often in pieces, so the limit is on a call site's total. |
| A generator's constructor next to a draw (adopted) | Python sees the seeding. Go inlines `NewPCG` and `NewChaCha8`, which the line table still shows. |
| Native draws of exactly 32 bytes (adopted) | The seed of ChaCha and xoshiro256. `pydantic-core`, `cryptography` and a static OpenSSL draw other sizes. mimalloc is exempt from a reading of its design; no program with it, and none in Rust with `ThreadRng`, was run. |

A generator in Python or JavaScript with a seed of 16 or 32 bytes looks like a key, and still only gets the warning.

## False alarms

Each application created its clients and did one operation that needs no server.

| Programs | Count | With a warning | Refused |
| --- | --- | --- | --- |
| Node.js 20: Express with sessions, Fastify, AWS SDK 2 and 3, pg with Knex and Sequelize, mysql2, ioredis, Mongoose, three loggers, axios with undici, nodemailer and Stripe, core-js with lodash, GraphQL and React, JWT with bcrypt, Sentry, OpenTelemetry | 14 | 6 | 0 |
| Python 3.12: Flask, Django, FastAPI, boto3, SQLAlchemy with psycopg2, requests with httpx, aiohttp and Stripe, redis with PyMongo, pandas, cryptography, Sentry | 10 | 7 | 0 |
| PGlite | 1 | | 1, rightly: Emscripten's `/dev/urandom` has a pool of 1,024 bytes |
| `test/corpus`, whose harness now requires the count for every snapshot | all | | 5 call sites in 3 programs |

Four of those five are random tables of 256 to 5,000 bytes, in the two tests that were written to look like pools. The
fifth is `node-forge`, which seeds its generator with 1,024 bytes but does so again for each value. One more went away:
Java's `NativePRNG` reads 256 bytes from an open `/dev/urandom`, but mixes them with a generator that is now renewed.

## Renewing more

**Java.** An agent needs `java.instrument`, which `jlink` images lack. `securerandom.drbg.config=pr_and_reseed` covers only
`DRBG`. Replaying a seed, as for Go's sources, fails because the seeder also hashes the system's properties. HotSpot exports
its own layout for debuggers, so the deploy lists the classes, scans the heap for instances, and has each copy overwrite
their byte arrays. No field offsets are needed, whose encoding changes between releases. The scan also finds dead objects,
whose references may point at anything, so an instance needs two arrays of its algorithm's lengths. It works on Java 17 and 25.

**Go's `bufio.Reader`.** A reader passes a large request through, so the draw alone does not show whose buffer it fills. The
first check looked for the slice header followed by one matching field. A goroutine's stack passed it in 40 of 100 deploys,
and the caller's array was then overwritten in copies. With every field checked, the last byte read included, it was 0 of 100.

**A wrong guess.** Two pools were neither renewed nor refused. The cause was not in the detection: an RSA key had used up the
breakpoint's 1,024 hits. Go's byte draws now get 16,384.

**Sentry's trace ID** is one UUID in a default scope, not a pool, so no rule sees it. It is renewed by name. Version 11 draws
one for each invocation anyway.
