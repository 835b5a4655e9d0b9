//go:build thirdparty

package corpus

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// pythonClients has the packages that setup.sh installs from conda-forge.
var pythonClients = func() *suite {
	cacheDirectory, err := os.UserCacheDir()
	prefix := filepath.Join(cacheDirectory, "burst-ci/python-libraries")
	options := bundle.Options{Runtime: bundle.RuntimePython, Handler: "six.handler", Interpreter: filepath.Join(prefix, "bin/python3")}
	return newSuite(options, func(directory string) error {
		return errors.Join(err, copyPaths(prefix+"/lib/python3.11/site-packages/.")(directory))
	})
}()

func startRedis(t testing.TB) (address string) {
	port := transporttest.ReservePort(t)
	address = "127.0.0.1:" + port
	server := exec.CommandContext(t.Context(), "redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--requirepass", "secret")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}, waitTimeout, 20*time.Millisecond)
	return address
}

// servers are PostgreSQL with SCRAM, Redis with a password, and an HTTPS server that answers "ok".
type servers struct {
	addresses []string
	variables map[string]string
	execute   func(sql string)
}

func startServers(t *testing.T) servers {
	postgresAddress, url := startPostgres(t)
	execute := func(sql string) {
		conn, err := pgx.Connect(t.Context(), url)
		require.NoError(t, err)
		_, err = conn.Exec(t.Context(), sql)
		require.NoError(t, errors.Join(err, conn.Close(t.Context())))
	}
	execute(`create role app superuser login password 'secret';
do $$ begin execute format('copy (values (%L), (%L)) to %L', 'host all app all scram-sha-256', 'host all all all trust', current_setting('hba_file')); end $$;
select pg_reload_conf()`)
	web := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok")) }))
	t.Cleanup(web.Close)
	redisAddress := startRedis(t)
	return servers{[]string{postgresAddress, redisAddress, web.Listener.Addr().String()}, map[string]string{
		"POSTGRES": "postgresql://app:secret@" + postgresAddress + "/postgres", "REDIS": "redis://:secret@" + redisAddress + "/1", "URL": web.URL,
		"AWS_ENDPOINT_URL": web.URL, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_EC2_METADATA_DISABLED": "true",
		"SSL_CERT_FILE": "certificate.pem", "REQUESTS_CA_BUNDLE": "certificate.pem", "NODE_EXTRA_CA_CERTS": "certificate.pem",
	}, execute}
}

func (s servers) connect(f *function) *function {
	f.spec.AllowEgress, f.spec.Env = s.addresses, s.variables
	return f
}

// newPythonFunction needs a source that defines query. Both initialization and the handler call it.
func (s servers) newPythonFunction(t *testing.T, source string) *function {
	return s.connect(pythonClients.newInlineFunction(t, ".py", `import os; POSTGRES, REDIS, URL = map(os.getenv, ("POSTGRES", "REDIS", "URL"))
`+source+`
loaded = [query() for _ in range(8)][-1]  # psycopg prepares a statement after five uses
def handler(event, context): return [loaded, query()]`))
}

func formatNodeClient(source string) string {
	// A connection stays pending while the bootstrap computes after the import, on starved cores for longer than node-redis's 5 s.
	return `const { POSTGRES, REDIS, URL } = process.env, REDIS_SOCKET = { connectTimeout: 120_000 };
const ready = (async () => {
` + source + `
return [await query(), query]; })();
exports.handler = () => ready.then(async ([loaded, query]) => [loaded, await query()]);`
}

func (s servers) newNodeFunction(t *testing.T, source string) *function {
	return s.connect(nodeLibraries.newInlineFunction(t, ".js", formatNodeClient(source)))
}

func requireWorkingClient(t *testing.T, selected deployment) {
	restored := selected.restore()
	for range 2 {
		require.JSONEq(t, `["ok", "ok"]`, restored.call("0"))
	}
}

var pythonIdleClients = map[string]string{
	"requests": `import requests; session = requests.Session()
def query(): return session.post(URL, files={"a": "b"}).text`,
	"httpx": `import httpx; client = httpx.Client()
def query(): return client.post(URL, files={"a": b"b"}).text`,
	"boto3": `import boto3; client = boto3.client("s3")
def query(): return client.get_object(Bucket="bucket", Key="key")["Body"].read().decode()`,
	"redis-py": `import redis; client = redis.from_url(REDIS); client.pipeline().set("key", "ok").execute()
def query(): return client.get("key").decode()`,
	"redis-py blocking pool": `import redis; client = redis.Redis(connection_pool=redis.BlockingConnectionPool.from_url(REDIS))
def query(): return client.echo("ok").decode()`,
	"redis-py single connection": `import redis; client = redis.Redis.from_url(REDIS, single_connection_client=True)
def query(): return client.echo("ok").decode()`,
	"redis-py with asyncio": `import asyncio, redis.asyncio; client, loop = redis.asyncio.from_url(REDIS), asyncio.new_event_loop()
def query(): return loop.run_until_complete(client.echo("ok")).decode()`,
	"psycopg": `import psycopg; connection = psycopg.connect(POSTGRES)
def query(): return connection.execute("select 'ok'").fetchone()[0]`,
	"psycopg setting": `import psycopg; connection = psycopg.connect(POSTGRES, autocommit=True); connection.execute("set search_path = ok")
def query(): return connection.execute("show search_path").fetchone()[0]`,
	"psycopg setting without its name": `import psycopg; connection = psycopg.connect(POSTGRES, autocommit=True)
connection.execute("set schema 'ok'; set session characteristics as transaction read only")
def query(): return connection.execute("select current_setting('search_path') where current_setting('transaction_read_only')::bool").fetchone()[0]`,
	"psycopg2": `import psycopg2; cursor = psycopg2.connect(POSTGRES).cursor()
def query(): cursor.execute("select 'ok'"); return cursor.fetchone()[0]`,
	"psycopg_pool": `import psycopg_pool; pool = psycopg_pool.ConnectionPool(POSTGRES, open=True)
def query():
    with pool.connection() as connection: return connection.execute("select 'ok'").fetchone()[0]`,
	"SQLAlchemy": `import sqlalchemy; engines = [sqlalchemy.create_engine(POSTGRES.replace(":", f"+{name}:", 1)) for name in ("psycopg", "psycopg2")]
def query():
    with engines[0].begin() as first, engines[1].begin() as second: return first.scalar(sqlalchemy.text("select 'o'")) + second.scalar(sqlalchemy.text("select 'k'"))`,
	"Django": `import django, urllib.parse; from django.conf import settings; from django.db import connection
settings.configure(DATABASES={"default": {
    "ENGINE": "django.db.backends.postgresql", "NAME": "postgres", "USER": "app", "PASSWORD": "secret", "HOST": "127.0.0.1", "PORT": urllib.parse.urlparse(POSTGRES).port}})
django.setup()
def query():
    with connection.cursor() as cursor: cursor.execute("select 'ok'"); return cursor.fetchone()[0]`,
}

var nodeIdleClients = map[string]string{
	"axios":  `const query = async () => (await require("axios").postForm(URL, { a: "b" })).data;`,
	"undici": `const pool = new (require("undici").Pool)(URL), query = async () => (await pool.request({ path: "/", method: "POST" })).body.text();`,
	"AWS SDK": `const client = new (require("@aws-sdk/client-s3").S3)({ maxAttempts: 1 });
const query = async () => (await client.getObject({ Bucket: "bucket", Key: "key" })).Body.transformToString();`,
	"pg.Client": `const client = new (require("pg").Client)(POSTGRES); await client.connect(); await client.query("set search_path = ok");
const query = async () => (await client.query("show search_path")).rows[0].search_path;`,
	"pg.Pool": `const pool = new (require("pg").Pool)({ connectionString: POSTGRES });
const query = async () => (await Promise.all([1, 2, 3].map(() => pool.query("select 'ok' as value"))))[2].rows[0].value;`,
	"pg.Pool that a copy ends": `const { Pool } = require("pg"); let pool;
const query = async () => (await pool?.end(), (await (pool = new Pool({ connectionString: POSTGRES })).query("select 'ok' as value")).rows[0].value);`,
	"Knex": `const knex = require("knex")({ client: "pg", connection: POSTGRES });
const query = async () => (await knex.transaction((transaction) => transaction.raw("select 'ok' as value"))).rows[0].value;`,
	"Sequelize": `const database = new (require("sequelize"))(POSTGRES);
const query = async () => (await database.transaction((transaction) => database.query("select 'ok' as value", { transaction })))[0][0].value;`,
	"ioredis": `const client = new (require("ioredis"))(REDIS); await client.multi().set("key", "ok").exec();
["ready", "close", "end"].forEach((name) => client.on(name, () => process.exit(1)));
const query = async () => client.status === "ready" && (await client.pipeline().get("key").exec())[0][1];`,
	"node-redis": `const client = await require("redis").createClient({ url: REDIS, socket: REDIS_SOCKET }).connect(); await client.set("key", "ok");
["ready", "end"].forEach((name) => client.on(name, () => process.exit(1)));
const query = () => client.get("key");`,
}

func TestIdleClientsKeepAFullSnapshot(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	runSources(t, pythonIdleClients, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newPythonFunction(t, source).deployAs(barrier.Full))
	})
	runSources(t, nodeIdleClients, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newNodeFunction(t, source).deployAs(barrier.Full))
	})
	runSources(t, map[string]string{"bundle": "--minify=false", "minified bundle": "--minify=true"}, func(t *testing.T, option string) {
		source := "const queries = [];"
		for _, name := range []string{"AWS SDK", "pg.Client", "pg.Pool", "ioredis", "node-redis"} {
			source += "{" + nodeIdleClients[name] + " queries.push(query); }"
		}
		source += "const query = async () => [...new Set(await Promise.all(queries.map((run) => run())))].join();"
		requireWorkingClient(t, started.connect(node.newInlineFunction(t, ".js", buildBundle(t, formatNodeClient(source), option))).deployAs(barrier.Full))
	})
}

func buildBundle(t *testing.T, source, option string) string {
	command := exec.Command("node_modules/.bin/esbuild", "--bundle", "--platform=node", "--external:@node-rs/xxhash", option)
	command.Dir, command.Stdin, command.Stderr = "testdata/nodejs_libraries", strings.NewReader(source), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	return string(output)
}

func TestSessionStateIsCreatedInEachSandbox(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	started.execute("create table workers (id serial)")
	pythonSources := map[string]string{
		"psycopg2 write": `import psycopg2; cursor = psycopg2.connect(POSTGRES).cursor(); cursor.execute("select txid_current()")
def query(): cursor.execute("select 'ok' where txid_current_if_assigned() is not null"); return cursor.fetchone()[0]`,
		"psycopg2 setting in a parameter": `import psycopg2; connection = psycopg2.connect(POSTGRES); connection.autocommit = True; cursor = connection.cursor()
cursor.execute("set %s = %s", (psycopg2.extensions.AsIs("app.tenant"), "ok"))
def query(): cursor.execute("show app.tenant"); return cursor.fetchone()[0]`,
		"redis-py subscription": `import redis; client = redis.from_url(REDIS); subscriber = client.pubsub(); subscriber.subscribe("python"); subscriber.get_message(timeout=60)
def query(): client.publish("python", "ok"); return subscriber.get_message(timeout=60)["data"].decode()`,
		"redis-py SELECT in a pipeline": `import redis; client = redis.from_url(REDIS); client.pipeline().select(3).set("selected", "ok").execute()
def query(): return client.get("selected").decode()`,
		"redis-py SELECT with asyncio": `import asyncio, redis.asyncio; client, run = redis.asyncio.from_url(REDIS), asyncio.new_event_loop().run_until_complete
run(client.select(5)); run(client.set("selected", "ok"))
def query(): return run(client.get("selected")).decode()`,
		"redis-py SELECT": `import redis; client = redis.from_url(REDIS); client.select(2); client.set("selected", "ok")
def query(): return client.get("selected").decode()`,
	}
	nodeSources := map[string]string{
		"ioredis subscription": `const client = new (require("ioredis"))(REDIS), subscriber = client.duplicate(); await subscriber.subscribe("node");
const query = async () => (await Promise.all([require("node:events").once(subscriber, "message"), client.publish("node", "ok")]))[0][1];`,
		"node-redis SELECT without a handshake": `const client = await require("redis").createClient({ url: REDIS.slice(0, -2), RESP: 2, disableClientInfo: true, socket: REDIS_SOCKET }).connect();
await client.sendCommand(["SELECT", "4"]); await client.set("selected", "ok");
const query = () => client.get("selected");`,
		"node-redis SETNAME": `const client = await require("redis").createClient({ url: REDIS, socket: REDIS_SOCKET }).connect(); await client.clientSetName("ok");
const query = () => client.clientGetName();`,
	}
	for name, statements := range map[string][2]string{
		"temporary table":         {"create temp table seats as select 'ok' as value", "select value from seats"},
		"custom setting":          {"set app.tenant = 'ok'", "select current_setting('app.tenant') as value"},
		"lastval":                 {"insert into workers default values", "select 'ok' as value where lastval() > 0"},
		"setting after a comment": {"set /* tenant */ app.tenant = 'ok'", "select current_setting('app.tenant') as value"},
		"LISTEN":                  {"listen ok", "select pg_listening_channels() as value"},
		"advisory lock":           {"select pg_advisory_lock_shared(1)", "select 'ok' as value from pg_locks where pid = pg_backend_pid() and locktype = 'advisory'"},
		"transaction":             {"begin isolation level repeatable read", "select 'ok' as value where current_setting('transaction_isolation') = 'repeatable read'"},
	} {
		pythonSources["psycopg "+name] = fmt.Sprintf(`import psycopg; connection = psycopg.connect(POSTGRES, autocommit=True); connection.execute(%q)
def query(): return connection.execute(%q).fetchone()[0]`, statements[0], statements[1])
		nodeSources["pg "+name] = fmt.Sprintf(`const client = new (require("pg").Client)(POSTGRES); await client.connect(); await client.query(%q);
const query = async () => (await client.query(%q)).rows[0].value;`, statements[0], statements[1])
	}
	runSources(t, pythonSources, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newPythonFunction(t, source).deployAs(barrier.Early))
	})
	runSources(t, nodeSources, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newNodeFunction(t, source).deployAs(barrier.Early))
	})
}

// Each source defines draw, whose results must differ between copies.
func TestListedDrawsKeepAFullSnapshot(t *testing.T) {
	t.Parallel()
	check := func(t *testing.T, f *function) {
		requireDifferentAnswers(t, f.withServer(func(http.ResponseWriter, *http.Request) {}).deployAs(barrier.Full))
	}
	runSources(t, map[string]string{
		"standard library": `import multiprocessing, tempfile; tempfile.mkdtemp(); draw = tempfile.mkdtemp`,
		"imports":          `import fastapi, faker, numpy.random, pymongo; draw = faker.Faker().uuid4`,
		"bson":             `import bson; draw = lambda: str(bson.ObjectId())[8:]`,
		"Sentry": `import os, sentry_sdk; sentry_sdk.init(os.environ["URL"].replace("//", "//key@") + "/1", traces_sample_rate=1)
draw = lambda: sentry_sdk.get_traceparent()[:32]; draw()`,
		"OpenTelemetry": `from opentelemetry.sdk.trace import TracerProvider; tracer = TracerProvider().get_tracer("main"); tracer.start_span("load").end()
draw = lambda: tracer.start_span("request").context.trace_id`,
		"OpenTelemetry resource": `from opentelemetry.sdk.trace import TracerProvider; tracer = TracerProvider().get_tracer("main")
draw = lambda: tracer.start_span("request").resource.attributes["service.instance.id"]`,
	}, func(t *testing.T, source string) {
		check(t, pythonClients.newInlineFunction(t, ".py", source+"\ndef handler(event, context): return draw()"))
	})
	runSources(t, map[string]string{
		"Node.js imports": `["express", "jsonwebtoken", "lodash", "nanoid3", "ulid"].forEach(require); require("pino")().info("started"); const draw = require("uuid").v4;`,
		"Node.js bson":    `const versions = ["bson4", "bson6"].map(require), draw = () => versions.map(({ ObjectId }) => new ObjectId().toHexString().slice(8));`,
		"Node.js bson 7":  `const { ObjectId } = require("bson"), draw = () => new ObjectId().toHexString().slice(8);`,
		"Node.js Sentry": `const Sentry = require("@sentry/node"); Sentry.init({ dsn: process.env.URL.replace("//", "//key@") + "/1", tracesSampleRate: 1 });
const draw = () => Sentry.getCurrentScope().getPropagationContext().traceId;`,
		"Node.js OpenTelemetry": `const tracer = new (require("@opentelemetry/sdk-trace-base").BasicTracerProvider)().getTracer("main"); tracer.startSpan("load").end();
const draw = () => tracer.startSpan("request").spanContext().traceId;`,
	}, func(t *testing.T, source string) {
		check(t, nodeLibraries.newInlineFunction(t, ".js", source+"\nexports.handler = async () => draw();"))
	})
}

func TestUnlistedDrawsOfLibrariesDifferInEachSandbox(t *testing.T) {
	t.Parallel()
	runSources(t, map[string]string{
		"Faker":        `import faker; value = faker.Faker().uuid4()`,
		"ObjectId":     `import bson; value = str(bson.ObjectId())[8:]`,
		"NumPy":        `import numpy; value = numpy.random.rand()`,
		"default_rng":  `import numpy; value = numpy.random.default_rng().random()`,
		"spawn":        `import numpy; value = numpy.random.default_rng().spawn(1)[0].random()`,
		"jumped":       `import numpy; value = numpy.random.PCG64().jumped().random_raw()`,
		"getstate":     `import random; value = random.getstate()[1][1]`,
		"get_state":    `import numpy; value = int(numpy.random.get_state()[1][1])`,
		"SeedSequence": `import numpy; value = numpy.random.SeedSequence().entropy`,
	}, func(t *testing.T, source string) {
		requireDifferentAnswers(t, pythonClients.newInlineFunction(t, ".py", source+"\ndef handler(event, context): return value").deployAs(barrier.Early))
	})
	runSources(t, map[string]string{
		"Node.js Faker":    `const { faker } = require("@faker-js/faker"); exports.handler = async () => faker.string.uuid();`,
		"Chance":           `const chance = require("chance")(); exports.handler = async () => chance.guid();`,
		"uid after NestJS": `require("@nestjs/common").Injectable()(class {}); const value = require("uid").uid(); exports.handler = async () => value;`,
		"nanoid":           `const value = require("nanoid3").nanoid(); exports.handler = async () => value;`,
		"uuid":             `const value = require("uuid").v4(); exports.handler = async () => value;`,
	}, func(t *testing.T, source string) {
		requireDifferentAnswers(t, nodeLibraries.newInlineFunction(t, ".js", source).deployAs(barrier.Early))
	})
}

// A reading of the monotonic clock is no barrier, so copies share it exactly if it precedes the snapshot.
func TestEarlySnapshotFollowsTheImportsOfCommonLibraries(t *testing.T) {
	t.Parallel()
	for _, f := range []*function{pythonClients.newInlineFunction(t, ".py", `
import boto3, django.db.models, fastapi, httpx, logging, numpy.random, opentelemetry.sdk.trace, psycopg, psycopg2, psycopg_pool, pymongo, redis, requests
import sentry_sdk, sqlalchemy.orm, time, uuid
numpy.random.seed(42)
imported_at, value = time.monotonic_ns(), uuid.uuid4()
logging.warning("imported")
def handler(event, context): return imported_at`), nodeLibraries.newInlineFunction(t, ".js", `
["@aws-sdk/client-s3", "@sentry/node", "axios", "express", "ioredis", "knex", "lodash", "pg", "redis", "sequelize", "undici"].forEach((name) => require(name));
console.log("imported");
const importedAt = String(process.hrtime.bigint()), value = Math.random();
exports.handler = async () => importedAt;`)} {
		selected := f.deployAs(barrier.Early)
		assert.Equal(t, selected.restore().call("0"), selected.restore().call("0"), "%+v", selected.SnapshotInfo)
	}
}
