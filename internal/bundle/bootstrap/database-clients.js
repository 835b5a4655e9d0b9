// Suspends the idle connections of pg, ioredis and node-redis, and reconnects them in a copy before its hooks.
//
// This works below pg.Pool, Knex and Sequelize, which keep their client objects. The function's listeners see neither
// step. A connection with session state stays open, as a barrier.
"use strict";

const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");

const postgresRules = require("./postgres.json");

const POSTGRES_HIDDEN_STATE = new RegExp(postgresRules.hidden_state_pattern.join(""), "i");
const POSTGRES_SETUP_QUERY = postgresRules.setup_query.join("");
const POSTGRES_TOKEN = new RegExp(postgresRules.token_pattern.join(""));
const POSTGRES_WORD = new RegExp(postgresRules.word_pattern.join(""), "g");
// The type and the length of a message with a statement, and the name of a prepared one.
const POSTGRES_STATEMENT_HEADER = /Q\0[^]{3}|P\0[^]{3}[^\0]{0,200}\0/g;
const POSTGRES_STARTUP = /^\0\0[^]{6}user\0/;
const REDIS_COMMAND = /\*\d+\r\n\$\d+\r\n(client\r\n\$\d+\r\n)?([\w-]+)\r\n(?:\$\d+\r\n([^\r]*))?/gi;
const REDIS_SESSION_COMMAND = /^(monitor|no-evict|no-touch|reply|[ps]?subscribe|tracking)$/;
// A client sends these before any long reply if they come from its options, and then repeats them when it reconnects.
const REDIS_HANDSHAKE_COMMAND = /^(auth|hello|readonly|select|setname)$/;
const MAX_HANDSHAKE_REPLY_BYTES = "+OK\r\n".length;
// After this the handler starts, and finds a Redis client that is not ready and queues its commands.
const RECONNECT_TIMEOUT_MS = 5000;

// For each socket: its protocol, the number of writes and the last one's text, and whether they have left state.
const traffic = new WeakMap();
// For each client: the query that has shown it to be idle, which holds until its socket's next write.
const probes = new WeakMap();
const pendingPings = new Map(); // by their argument
let pingCount = 0;

function recordRedisWrite(socket, record, text) {
  for (const [, , name, argument] of text.matchAll(REDIS_COMMAND)) {
    const command = name.toLowerCase();
    record.hasState ||= REDIS_SESSION_COMMAND.test(command) || (REDIS_HANDSHAKE_COMMAND.test(command) && socket.bytesRead > MAX_HANDSHAKE_REPLY_BYTES);
    if (REDIS_HANDSHAKE_COMMAND.test(command)) {
      (record.handshake ??= {})[command] = argument ?? "";
    }
    record.isInTransaction = /^(multi|watch)$/.test(command) || (record.isInTransaction && !/^(discard|exec)$/.test(command));
  }
  for (const [argument, probe] of pendingPings) {
    if (text.includes(argument)) {
      pendingPings.delete(argument);
      Object.assign(probe, { socket, writeCount: text.endsWith(`${argument}\r\n`) ? record.writeCount : -1 });
    }
  }
}

function recordPostgresWrite(record, text) {
  const statements = text.replace(POSTGRES_SETUP_QUERY, "").replace(POSTGRES_STATEMENT_HEADER, ";");
  record.hasState ||= POSTGRES_HIDDEN_STATE.test(statements);
  record.words ??= new Set();
  for (const [, command, name] of statements.toLowerCase().matchAll(POSTGRES_WORD)) {
    record.words.add(command ?? name);
  }
}

/** Looks for session state in the chunks that the function writes to socket. */
function recordWrite(socket, chunks) {
  const record = traffic.get(socket) ?? traffic.set(socket, { writeCount: 0 }).get(socket);
  if (record.protocol !== "other") {
    const text = chunks.map((chunk) => chunk.toString("latin1")).join("");
    record.protocol ??= POSTGRES_STARTUP.test(text) ? "postgres" : text.startsWith("*") ? "redis" : "other";
    record.writeCount++;
    if (record.protocol === "postgres") {
      recordPostgresWrite(record, text);
    } else if (record.protocol === "redis") {
      recordRedisWrite(socket, record, text);
    }
  }
}

function isStateless(socket, protocol) {
  const record = traffic.get(socket);
  return record?.protocol === protocol && !record.hasState && !record.isInTransaction;
}

/** A client without a handshake gets no long reply, so each command must also follow from the options of the client. */
function isRedisStateless(socket, options) {
  const { auth, readonly, select = "0", setname } = traffic.get(socket)?.handshake ?? {};
  return (
    isStateless(socket, "redis") &&
    select === String(options.database ?? options.db ?? 0) &&
    (setname === undefined || setname === (options.connectionName ?? options.name)) &&
    (auth === undefined || Boolean(options.password ?? options.credentialsProvider)) &&
    (readonly === undefined || Boolean(options.readonly ?? options.readOnly))
  );
}

/** Removes the listeners of eventNames, and returns the function that adds them again. */
function hideListeners(emitter, eventNames) {
  const hidden = eventNames.flatMap((name) => emitter.rawListeners(name).map((listener) => [name, listener]));
  eventNames.forEach((name) => emitter.removeAllListeners(name));
  return () => hidden.splice(0).forEach(([name, listener]) => emitter.on(name, listener));
}

const getQueryQueue = (client) => client._queryQueue ?? client.queryQueue;

/** The function may tolerate a failure or replace the client, so only the waiting queries get error, and the next one reconnects. */
function deferPostgresReconnect(client, setupSQL, error) {
  client._errorAllQueries(error);
  const reconnect = suspendPostgres(client, setupSQL);
  client.processID = client.secretKey = null; // they may come to name another session
  client._pulseQueryQueue = () => {
    delete client._pulseQueryQueue;
    void reconnect();
  };
}

/** Resolves when the attempt has ended, or the function has ended the client. */
function reconnectPostgres(client, setupSQL) {
  const restoreListeners = hideListeners(client, ["connect"]);
  return new Promise((resolve) => {
    let isPending = true;
    const finish = (error) => {
      if (isPending && error && !client._ending) {
        deferPostgresReconnect(client, setupSQL, error);
      }
      isPending = false;
      resolve();
    };
    client._connecting = client._connected = client._connectionError = client._ended = false;
    client._connect((error) => error && finish(error));
    const queries = getQueryQueue(client).splice(0);
    client.query(setupSQL, finish);
    getQueryQueue(client).push(...queries);
  }).finally(restoreListeners);
}

/** Until the copy reconnects, queries wait in the client's queue, and a pool's overdue timer may end the client. */
function suspendPostgres(client, setupSQL) {
  const old = client.connection;
  old.removeAllListeners().on("error", () => {});
  old.stream.destroy();
  const options = { ssl: old.ssl, sslNegotiation: old.sslNegotiation, keepAlive: old._keepAlive, keepAliveInitialDelayMillis: old._keepAliveInitialDelayMillis };
  client.connection = new old.constructor(options);
  client.readyForQuery = false;
  const { end } = client;
  const hasOwnEnd = Object.hasOwn(client, "end");
  client.end = function (...args) {
    client._ended = true;
    client._errorAllQueries(new Error("Connection terminated"));
    process.nextTick(() => [client.connection, client].forEach((emitter) => emitter.emit("end")));
    return end.apply(this, args);
  };
  return async () => {
    void (hasOwnEnd ? (client.end = end) : delete client.end);
    if (!client._ending) {
      await reconnectPostgres(client, setupSQL);
    }
  };
}

function describePostgres(client) {
  const socket = client.connection.stream;
  if (socket.destroyed || !(client._connecting || client._connected)) {
    return undefined;
  }
  if (!client.readyForQuery || client._ending || getQueryQueue(client).length > 0) {
    return { socket, isBusy: true };
  }
  // A connection on another port comes from a stream of the function's own.
  if (!isStateless(socket, "postgres") || POSTGRES_TOKEN.test(client.password) || socket.remotePort !== client.port) {
    return { socket };
  }
  let probe = probes.get(client);
  if (probe?.writeCount === traffic.get(socket).writeCount) {
    return { socket, suspend: probe.status === "I" && probe.setupSQL ? () => suspendPostgres(client, probe.setupSQL) : undefined };
  }
  probes.set(client, (probe = {}));
  client.connection.prependOnceListener("readyForQuery", ({ status }) => Object.assign(probe, { status, writeCount: traffic.get(socket).writeCount }));
  const query = { text: POSTGRES_SETUP_QUERY, rowMode: "array", types: { getTypeParser: () => String } };
  client.query(query, (_error, result) => {
    const [setupSQL, words] = result?.at(-1).rows[0] ?? [];
    const mayHaveRunStoredCode = JSON.parse(words ?? "[]").some((word) => traffic.get(socket).words.has(word));
    probe.setupSQL = mayHaveRunStoredCode ? undefined : setupSQL;
  });
  return { socket, isBusy: true };
}

/** Leaves the client as the option lazyConnect does. After a failure, its status tells so, and its own retries apply. */
function suspendIORedis(client) {
  ["close", "error", "timeout"].forEach((name) => client.stream.removeAllListeners(name));
  client.stream.destroy();
  const { enableOfflineQueue } = client.options;
  const restoreListeners = hideListeners(client, ["connecting", "connect", "ready"]);
  [client.status, client.options.enableOfflineQueue] = ["wait", true];
  return async () => {
    // The command of an overdue timer may have begun to connect.
    const isConnecting = ["connecting", "connect"].includes(client.status);
    const attempt = client.status === "wait" ? client.connect() : isConnecting && once(client, "ready");
    await Promise.race([attempt, sleep(RECONNECT_TIMEOUT_MS, undefined, { ref: false })]).catch(() => {});
    await new Promise(process.nextTick); // the client emits each status at the next tick
    restoreListeners();
    client.options.enableOfflineQueue = enableOfflineQueue;
  };
}

function describeIORedis(client) {
  const socket = client.stream;
  if (!["connecting", "connect", "ready"].includes(client.status)) {
    return undefined;
  }
  const isBusy = client.status !== "ready" || client.commandQueue.length > 0;
  return { socket, isBusy, suspend: !isBusy && isRedisStateless(socket, client.options) ? () => suspendIORedis(client) : undefined };
}

function suspendNodeRedis(client) {
  const restoreListeners = hideListeners(client, ["connect", "ready", "end"]);
  const closed = client.destroy ? client.destroy() : client.disconnect();
  return async () => {
    await closed;
    await Promise.race([client.connect(), sleep(RECONNECT_TIMEOUT_MS, undefined, { ref: false })]);
    restoreListeners();
  };
}

/** Replies arrive in order, so the client is idle if a PING is its last command and has its reply. */
function describeNodeRedis(client) {
  let probe = probes.get(client);
  if (!client.isOpen || !client.isReady || client.isPubSubActive || probe?.hasFailed) {
    return undefined;
  }
  if (probe === undefined || (probe.hasReply && probe.writeCount !== traffic.get(probe.socket)?.writeCount)) {
    const argument = `burst-${++pingCount}-idle`;
    probes.set(client, (probe = {}));
    pendingPings.set(argument, probe);
    Promise.resolve(client.sendCommand(["PING", argument])).then(
      (reply) => Object.assign(probe, { hasReply: true, hasFailed: String(reply) !== argument }),
      () => (probe.hasFailed = true),
    );
  }
  const { socket, hasReply } = probe;
  return { socket, isBusy: !hasReply, suspend: hasReply && isRedisStateless(socket, client.options ?? {}) ? () => suspendNodeRedis(client) : undefined };
}

/**
 * Returns undefined unless client, any event emitter, is a known client with a connection. The result has its socket,
 * and isBusy while a reply is due. If it has suspend, that closes the socket, and returns the step that reconnects in a copy.
 */
function describeSession(client) {
  const hasFields = (...names) => names.every((name) => name in client);
  if (hasFields("connectionParameters", "connection", "_pulseQueryQueue", "_errorAllQueries", "_connect")) {
    return describePostgres(client);
  }
  if (hasFields("commandQueue", "offlineQueue", "connector", "sendCommand")) {
    return describeIORedis(client);
  }
  return hasFields("isOpen", "isReady", "isPubSubActive", "sendCommand", "SELECT") ? describeNodeRedis(client) : undefined;
}

module.exports = { describeSession, recordWrite };
