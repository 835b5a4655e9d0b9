// The library call sites that are no barrier. docs/randomness.md lists them.
//
// A string is the start of a path below node_modules. A regular expression matches the source around a call, with @@
// at its position, and so works in a minified bundle.
"use strict";

/** A draw in a listed path is harmless only if the call names such a function, and is thus no callback. */
const DRAWING_NAME = /random|uu?id|^v4/i;

/** Their caller decides whether a draw is harmless. */
const DRAW_HELPERS = ["uuid/", "uid/", "@nestjs/common/utils/", "@smithy/uuid/", /\(\)=>crypto\.@@randomUUID\(\):\(\)=>/, /\{return [\w$]+\.@@getRandomValues\(Buffer\.alloc\([\w$]+\)\)\}/];

/** Copies may share these draws, or pools.js replaces them in each copy. */
const HARMLESS_DRAWS = [
  // The counter of bson's ObjectId.
  /\bindex\s*=\s*Math\.floor\((?:16777215\s*\*\s*)?Math\.@@random\(\)(?:\s*\*\s*(?:0xffffff|0x1000000|1677721[56])|(?<=16777215.{0,20}))\)/,
  // The keys of NestJS's metadata, modules and providers.
  "@nestjs/common/",
  "@nestjs/core/",
  "@nestjs/typeorm/",
  // The names in Fastify's tree of plugin load times.
  "avvio/lib/time-tree.js",
  // The name of a client in node-redis's metrics, which need only be unique within the process.
  "@redis/client/dist/lib/client/identity.js",
  /randomBytes\)@@\(4\)[^]*generateClientId/,
];

/** These draws belong to one request or span, which has ended by a full snapshot. An early one precedes them. */
const PER_REQUEST_DRAWS = [
  // amz-sdk-invocation-id, idempotency tokens and the jitter of retries.
  "@smithy/",
  /\.headers\[[\w$.]+\]=[^;]{0,20}@@[^]*`attempt=\$\{/,
  "@aws-sdk/client-",
  "@aws-sdk/core/",
  "@aws-sdk/middleware-retry/",
  // Multipart boundaries.
  "axios/",
  "form-data/",
  "undici/",
  // SCRAM nonces.
  "pg/lib/",
  /@@randomBytes\(18\)\.toString\("base64"\)[^]*clientNonce/,
  // The IDs of queries and transactions.
  "knex/",
  "sequelize/lib/dialects/abstract/query.js",
  "sequelize/lib/dialects/abstract/query-generator/transaction.js",
  // The IDs of spans and events. Each copy replaces the trace ID of Sentry's scopes.
  "@opentelemetry/sdk-trace",
  "@sentry/",
];

/** These fill a pool that only they can read, for the IDs of requests. pools.js renews it. */
const PRIVATE_POOLS = ["next/dist/compiled/next-server/"];

/** These read the clock or the process ID while they load, and put neither in a request or a seed, nor compute a later time from it. */
const HARMLESS_CLOCK_IMPORTS = ["lodash/", "pino/pino.js"];

module.exports = { DRAW_HELPERS, DRAWING_NAME, HARMLESS_CLOCK_IMPORTS, HARMLESS_DRAWS, PER_REQUEST_DRAWS, PRIVATE_POOLS };
