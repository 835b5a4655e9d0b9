// Suspends the idle connections of pg, ioredis and node-redis, and reconnects them in a copy.
//
// This works below pg.Pool, Knex and Sequelize, which keep their client objects. The function's listeners see neither
// step. A connection with session state stays open, as a barrier.
"use strict";

const { setTimeout: sleep } = require("node:timers/promises");

const postgresRules = require("./postgres.json");

const POSTGRES_HIDDEN_STATE = new RegExp(postgresRules.hidden_state_pattern.join(""), "i");
const POSTGRES_SETUP_QUERY = postgresRules.setup_query.join("");
const POSTGRES_TOKEN = new RegExp(postgresRules.token_pattern.join(""));
const POSTGRES_STARTUP = /^\0\0[^]{6}user\0/;
const REDIS_COMMAND = /\*\d+\r\n\$\d+\r\n(client\r\n\$\d+\r\n)?([\w-]+)\r\n(?:\$\d+\r\n([^\r]*))?/gi;
const REDIS_SESSION_COMMAND = /^(monitor|no-evict|no-touch|reply|[ps]?subscribe|tracking)$/;
// A client sends these before any long reply if they come from its options, and then repeats them when it reconnects.
const REDIS_HANDSHAKE_COMMAND = /^(auth|hello|readonly|select|setname)$/;
const MAX_HANDSHAKE_REPLY_BYTES = "+OK\r\n".length;
// After this the handler starts, and its commands wait in the client's queue.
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

/** Looks for session state in the chunks that the function writes to socket. */
function recordWrite(socket, chunks) {
  const record = traffic.get(socket) ?? traffic.set(socket, { writeCount: 0 }).get(socket);
  if (record.protocol !== "other") {
    const text = chunks.map((chunk) => chunk.toString("latin1")).join("");
    record.protocol ??= POSTGRES_STARTUP.test(text) ? "postgres" : text.startsWith("*") ? "redis" : "other";
    record.writeCount++;
    record.hasState ||= record.protocol === "postgres" && POSTGRES_HIDDEN_STATE.test(text.replace(POSTGRES_SETUP_QUERY, ""));
    if (record.protocol === "redis") {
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

/** Calls the matching step before the first call of any of the methods that steps names. */
function runBeforeFirstCall(client, steps) {
  let isPending = true;
  for (const [name, step] of Object.entries(steps)) {
    const original = client[name];
    client[name] = function (...args) {
      if (isPending) {
        isPending = false;
        step();
      }
      return original.apply(this, args);
    };
  }
}

const getQueryQueue = (client) => client._queryQueue ?? client.queryQueue;

function suspendPostgres(client, setupSQL) {
  const old = client.connection;
  old.removeAllListeners().on("error", () => {});
  old.stream.destroy();
  const options = { ssl: old.ssl, sslNegotiation: old.sslNegotiation, keepAlive: old._keepAlive, keepAliveInitialDelayMillis: old._keepAliveInitialDelayMillis };
  client.connection = new old.constructor(options);
  runBeforeFirstCall(client, {
    _pulseQueryQueue() {
      delete client._pulseQueryQueue;
      client._connecting = client._connected = client._connectionError = client._ended = client.readyForQuery = false;
      const restoreListeners = hideListeners(client, ["connect"]);
      client._connect((error) => {
        process.nextTick(restoreListeners);
        if (error) {
          client._errorAllQueries(error);
          suspendPostgres(client, setupSQL); // the next query tries again, as the next fresh process would
        }
      });
      const queries = getQueryQueue(client).splice(0);
      client.query(setupSQL, (error) => error && client._errorAllQueries(error));
      getQueryQueue(client).push(...queries);
    },
    end() {
      client._ended = true;
      process.nextTick(() => [client.connection, client].forEach((emitter) => emitter.emit("end")));
    },
  });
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
  client.query(query, (_error, result) => (probe.setupSQL = result?.at(-1).rows[0]?.[0]));
  return { socket, isBusy: true };
}

/** The status stays "ready". The first command finds the client as the option lazyConnect leaves it. */
function suspendIORedis(client) {
  ["close", "error", "timeout"].forEach((name) => client.stream.removeAllListeners(name));
  client.stream.destroy();
  runBeforeFirstCall(client, {
    sendCommand() {
      const { enableOfflineQueue } = client.options;
      const restoreListeners = hideListeners(client, ["connecting", "connect", "ready"]);
      [client.status, client.options.enableOfflineQueue] = ["wait", true];
      const finish = () => {
        restoreListeners();
        client.options.enableOfflineQueue = enableOfflineQueue;
      };
      client.connect().then(finish, finish); // after a failure, the client's own retries apply
    },
    disconnect: () => (client.status = "wait"),
  });
}

function describeIORedis(client) {
  const socket = client.stream;
  if (!["connecting", "connect", "ready"].includes(client.status)) {
    return undefined;
  }
  const isBusy = client.status !== "ready" || client.commandQueue.length > 0;
  return { socket, isBusy, suspend: !isBusy && isRedisStateless(socket, client.options) ? () => suspendIORedis(client) : undefined };
}

/** The client's fields are private, so a copy reconnects it at its start. */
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
 * and isBusy while a reply is due. If it has suspend, that closes the socket, and may return a step for each copy.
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
