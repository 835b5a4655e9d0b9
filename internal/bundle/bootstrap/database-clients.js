// Closes the idle connections of pg, ioredis and node-redis, if a new one is known to be equivalent. Any other stays open, as a barrier.
//
// Knex and Sequelize, which hide their clients of pg, discard them. Any other keeps its type parsers, and reconnects at its first query.
// Redis's clients show their status without a command, so they reconnect before a copy's hooks.
"use strict";

const { once } = require("node:events");
const { clearTimeout, setTimeout } = require("node:timers");

const { hasUnknownVersion, mayHaveSource } = require("./loaded-code.js");
const postgresRules = require("./postgres.json");

const POSTGRES_HIDDEN_STATE = new RegExp(postgresRules.hidden_state_pattern.join(""), "i");
const POSTGRES_SETTING_NAME = new RegExp(postgresRules.setting_pattern.join(""), "g");
const POSTGRES_SETUP_QUERY = postgresRules.setup_query.join("");
const POSTGRES_TOKEN = new RegExp(postgresRules.token_pattern.join(""));
const POSTGRES_WORD = new RegExp(postgresRules.word_pattern.join(""), "g");
// The type and the length of a message with a statement, and the name of a prepared one.
const POSTGRES_STATEMENT_HEADER = /Q\0[^]{3}|P\0[^]{3}[^\0]{0,200}\0/g;
const POSTGRES_STARTUP = /^\0\0[^]{6}user\0/;
const POSTGRES_SETTING = /(^|;|\*\/|\n)\s*(re)?set\b|\bset_config\b/i;
const SEQUELIZE_HANDSHAKE = /^;(SET (standard_conforming_strings|client_min_messages|TIME ZONE)\b[^;]*;)+\0$/;
const PROCESS_ID_WITHOUT_KEY = /\bprocessID\b(?<!secretKey[^]{0,200})(?![^]{0,200}secretKey)/;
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
// The clients of pg whose password was a function, which the login replaces by its result.
const passwordCallbackClients = new WeakSet();
const pendingPings = new Map(); // by their argument
let pingCount = 0;

const hasFields = (object, ...names) => names.every((name) => name in object);
const isPostgresClient = (client) => hasFields(client, "connectionParameters", "connection", "_pulseQueryQueue", "_errorAllQueries", "_connect");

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
  record.hasOwnSetting ||= POSTGRES_SETTING.test(statements) && (record.hasQueried || !SEQUELIZE_HANDSHAKE.test(statements));
  record.hasQueried ||= statements.startsWith(";");
  record.settingNames ??= new Set();
  for (const [, name] of statements.toLowerCase().matchAll(POSTGRES_SETTING_NAME)) {
    record.settingNames.add(name);
  }
  record.words ??= new Set();
  for (const [, command, name] of statements.toLowerCase().matchAll(POSTGRES_WORD)) {
    record.words.add(command ?? name);
  }
}

/** Looks for session state in the chunks that the function writes to socket. */
function recordWrite(socket, chunks, listEmitters) {
  const record = traffic.get(socket) ?? traffic.set(socket, { writeCount: 0 }).get(socket);
  if (record.protocol !== "other") {
    const text = chunks.map((chunk) => chunk.toString("latin1")).join("");
    record.protocol ??= POSTGRES_STARTUP.test(text) ? "postgres" : text.startsWith("*") ? "redis" : "other";
    record.writeCount++;
    if (record.protocol === "postgres") {
      const startingClients = record.writeCount === 1 ? listEmitters().filter(isPostgresClient) : [];
      startingClients.filter(({ password }) => typeof password === "function").forEach((client) => passwordCallbackClients.add(client));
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

const isReferenced = ({ _handle: handle }) => (handle._parent ?? handle).hasRef();

/** After a failure, only the waiting queries get the error, and the next one tries again. */
function reconnectPostgres(client, session) {
  const restoreListeners = hideListeners(client, ["connect"]);
  let isPending = true;
  const finish = (error) => {
    if (isPending && error && !client._ending) {
      client._errorAllQueries(error);
      suspendPostgres(client, session)();
    }
    isPending = false;
    restoreListeners();
  };
  client._connecting = client._connected = client._connectionError = client._ended = false;
  client._connect((error) => error && finish(error));
  const queries = getQueryQueue(client).splice(0);
  client.query(session.setupSQL, finish);
  getQueryQueue(client).push(...queries);
}

/** Queries wait in the client's queue until a copy has called the result. From then on, the first one reconnects. */
function suspendPostgres(client, session) {
  const old = client.connection;
  old.removeAllListeners().on("error", () => {});
  old.stream.destroy();
  const options = { ssl: old.ssl, sslNegotiation: old.sslNegotiation, keepAlive: old._keepAlive, keepAliveInitialDelayMillis: old._keepAliveInitialDelayMillis };
  client.connection = new old.constructor(options);
  if (!session.isReferenced) {
    client.connection.stream.unref();
  }
  client.readyForQuery = false;
  client.processID = client.secretKey = null; // they may come to name another session
  const { end } = client;
  const hasOwnEnd = Object.hasOwn(client, "end");
  const restoreMethods = () => {
    void (hasOwnEnd ? (client.end = end) : delete client.end);
    delete client._pulseQueryQueue;
  };
  client.end = function (...args) {
    restoreMethods();
    client._ended = true;
    client._errorAllQueries(new Error("Connection terminated"));
    process.nextTick(() => [client.connection, client].forEach((emitter) => emitter.emit("end")));
    return end.apply(this, args);
  };
  const reconnect = () => {
    restoreMethods();
    reconnectPostgres(client, session);
  };
  return () => {
    if (!client._ending) {
      client._pulseQueryQueue = reconnect;
      void (getQueryQueue(client).length > 0 && reconnect());
    }
  };
}

/** Returns the function that takes client out of the pool of Knex in which it is idle, if there is one. */
function findPoolRemoval(client, emitters) {
  const isItem = (item) => item?.resource === client;
  const knexPool = emitters.find((owner) => hasFields(owner, "acquireRawConnection") && owner.pool?.free?.some(isItem))?.pool;
  return knexPool?._destroy && (() => ((knexPool.free = knexPool.free.filter((item) => !isItem(item))), knexPool._destroy(client)));
}

/** pg's own code, which a bundle includes, names processID only beside secretKey. */
function isProcessIdReader(source, url) {
  const includesDriver = /\/node_modules\/pg(-protocol)?\//.test(url) || source.includes("_pulseQueryQueue");
  return includesDriver ? PROCESS_ID_WITHOUT_KEY.test(source) : /\bprocessID\b/.test(source);
}

let mayReadProcessId;

/** Returns the function that closes client, whose session has no state but the settings of setupSQL, or undefined for a barrier. */
function planPostgresSuspension(client, setupSQL, emitters) {
  const socket = client.connection.stream;
  const suspend = () => suspendPostgres(client, { setupSQL, isReferenced: isReferenced(socket) });
  const remove = findPoolRemoval(client, emitters);
  // The pool of Sequelize is out of reach, but discards a client with the mark _invalid at its checkout.
  const isOfSequelize = client.listeners("error").some((listener) => String(listener).includes("._invalid"));
  if (remove || isOfSequelize) {
    // Nothing tells whether the pool would repeat a setting of the function's.
    const isReplaceable = setupSQL === "select 1" || (isOfSequelize && !traffic.get(socket).hasOwnSetting);
    return isReplaceable ? (remove ? () => (suspend(), void remove()) : () => ((client._invalid = true), suspend())) : undefined;
  }
  // Knex may have a callback too. processID has no value before the first query, and a getter cannot wait for one.
  const mayHaveCallback = passwordCallbackClients.has(client) || "__knexUid" in client;
  return mayHaveCallback || (mayReadProcessId ??= mayHaveSource(isProcessIdReader)) ? undefined : suspend;
}

function describePostgres(client, emitters) {
  const socket = client.connection.stream;
  if (socket.destroyed || !(client._connecting || client._connected)) {
    return undefined;
  }
  if (!client.readyForQuery || client._ending || getQueryQueue(client).length > 0) {
    return { socket, isBusy: true };
  }
  // A connection on another port comes from a stream of the function's own.
  if (!isStateless(socket, "postgres") || POSTGRES_TOKEN.test(client.password) || socket.remotePort !== client.port || hasUnknownVersion("pg", [8])) {
    return { socket };
  }
  let probe = probes.get(client);
  if (probe?.writeCount === traffic.get(socket).writeCount) {
    return { socket, suspend: probe.status === "I" && probe.setupSQL ? planPostgresSuspension(client, probe.setupSQL, emitters) : undefined };
  }
  probes.set(client, (probe = {}));
  client.connection.prependOnceListener("readyForQuery", ({ status }) => Object.assign(probe, { status, writeCount: traffic.get(socket).writeCount }));
  const query = { text: POSTGRES_SETUP_QUERY, rowMode: "array", types: { getTypeParser: () => String } };
  client.query(query, (_error, result) => {
    const [setupSQL, words, settingNames] = result?.at(-1).rows[0] ?? [];
    const mayHaveRunStoredCode = JSON.parse(words ?? "[]").some((word) => traffic.get(socket).words.has(word));
    const hasUnnamedSetting = JSON.parse(settingNames ?? "[]").some((names) => !names.some((name) => traffic.get(socket).settingNames.has(name)));
    probe.setupSQL = mayHaveRunStoredCode || hasUnnamedSetting ? undefined : setupSQL;
  });
  return { socket, isBusy: true };
}

/** Resolves when client is ready or has failed once, or after RECONNECT_TIMEOUT_MS. It then goes on with its own retries. */
async function waitForFirstAttempt(client, attempt, failureEvent) {
  let onFailure, timer;
  await new Promise((resolve) => {
    client.on(failureEvent, (onFailure = resolve));
    timer = setTimeout(resolve, RECONNECT_TIMEOUT_MS);
    Promise.resolve(attempt).then(resolve, resolve);
  });
  client.off(failureEvent, onFailure);
  clearTimeout(timer);
}

/** Leaves the client as the option lazyConnect does. After a failure, its status tells so, and its own retries apply. */
function suspendIORedis(client) {
  const wasReferenced = isReferenced(client.stream);
  ["close", "error", "timeout"].forEach((name) => client.stream.removeAllListeners(name));
  client.stream.destroy();
  const { enableOfflineQueue } = client.options;
  const restoreListeners = hideListeners(client, ["connecting", "connect", "ready"]);
  [client.status, client.options.enableOfflineQueue] = ["wait", true];
  if (!wasReferenced) {
    client.once("connect", () => client.stream.unref());
  }
  return async () => {
    // The command of an overdue timer may have begun to connect.
    const isConnecting = ["connecting", "connect"].includes(client.status);
    await waitForFirstAttempt(client, client.status === "wait" ? client.connect() : isConnecting && once(client, "ready"), "close");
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
  const isReplaceable = !isBusy && isRedisStateless(socket, client.options) && !hasUnknownVersion("ioredis", [4, 5, 6]);
  return { socket, isBusy, suspend: isReplaceable ? () => suspendIORedis(client) : undefined };
}

function suspendNodeRedis(client) {
  const restoreListeners = hideListeners(client, ["connect", "ready", "end"]);
  const closed = client.destroy ? client.destroy() : client.disconnect();
  return async () => {
    await closed;
    await waitForFirstAttempt(client, client.connect(), "error");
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
  const isReplaceable = hasReply && isRedisStateless(socket, client.options ?? {}) && !hasUnknownVersion("@redis/client", [1, 5, 6]);
  return { socket, isBusy: !hasReply, suspend: isReplaceable ? () => suspendNodeRedis(client) : undefined };
}

/**
 * Returns undefined unless client, one of emitters, is a known client with a connection. The result has its socket, and isBusy
 * while a reply is due. If it has suspend, that closes the socket, and may return a step for each copy.
 */
function describeSession(client, emitters) {
  if (isPostgresClient(client)) {
    return describePostgres(client, emitters);
  }
  if (hasFields(client, "commandQueue", "offlineQueue", "connector", "sendCommand")) {
    return describeIORedis(client);
  }
  return hasFields(client, "isOpen", "isReady", "isPubSubActive", "sendCommand", "SELECT") ? describeNodeRedis(client) : undefined;
}

module.exports = { describeSession, recordWrite };
