//go:build thirdparty

package corpus

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/knownfailure"
)

// Each source reads the password in the callback that its library documents for rotations.
func TestCopyUsesThePasswordCallback(t *testing.T) {
	t.Parallel()
	const pythonPrefix = `import urllib.request, urllib.parse
PORT = urllib.parse.urlparse(POSTGRES).port
def get_password():
    with urllib.request.urlopen(URL) as response: return response.read().decode()
`
	const sqlalchemySource = `import sqlalchemy; engine = sqlalchemy.create_engine(POSTGRES.replace(":", "+psycopg2:", 1))
sqlalchemy.event.listen(engine, "do_connect", lambda _dialect, _record, _arguments, parameters: parameters.update(password=get_password()))
`
	const nodePrefix = `const pg = require("pg"), password = async () => (await fetch(URL)).text();
const options = { host: "127.0.0.1", port: Number(new globalThis.URL(POSTGRES).port), user: "app", database: "postgres", password }, SQL = "select 'ok' as value";
`
	cases := []struct {
		name, python, node string
		mode               barrier.Mode
	}{
		{name: "SQLAlchemy", mode: barrier.Early, python: sqlalchemySource + `def query():
    with engine.connect() as connection: return connection.scalar(sqlalchemy.text("select 'ok'"))`},
		{name: "SQLAlchemy checked out", mode: barrier.Early, python: sqlalchemySource + `connection = engine.connect()
def query(): return connection.scalar(sqlalchemy.text("select 'ok'"))`},
		{name: "psycopg_pool", mode: barrier.Early, python: `import psycopg_pool; pool = psycopg_pool.ConnectionPool(POSTGRES, kwargs=lambda: {"password": get_password()}, open=True)
def query():
    with pool.connection() as first, pool.connection() as second: return first.execute("select 'o'").fetchone()[0] + second.execute("select 'k'").fetchone()[0]`},
		{name: "Django", mode: barrier.Early, python: `import django.conf; django.conf.settings.configure()
from django.db.backends.postgresql import base
class Wrapper(base.DatabaseWrapper):
    def get_connection_params(self): return {**super().get_connection_params(), "password": get_password()}
connection = Wrapper(django.db.connections.configure_settings({"default": {"NAME": "postgres", "USER": "app", "HOST": "127.0.0.1", "PORT": PORT}})["default"])
def query():
    with connection.cursor() as cursor: cursor.execute("select 'ok'"); return cursor.fetchone()[0]`},
		{name: "pg.Pool", mode: barrier.Early, node: `const pool = new pg.Pool({ ...options, min: 1 }), query = async () => (await pool.query(SQL)).rows[0].value;`},
		{name: "pg.Client", mode: barrier.Early, node: `const client = new pg.Client(options); await client.connect();
const query = async () => (await client.query(SQL)).rows[0].value;`},
		{name: "Knex", mode: barrier.Full, node: `const knex = require("knex")({ client: "pg", connection: options });
const query = async () => (await knex.raw(SQL)).rows[0].value;`},
		{name: "Sequelize", mode: barrier.Full, node: `const database = new (require("sequelize"))(POSTGRES, { hooks: { beforeConnect: async (config) => (config.password = await password()) } });
const query = async () => (await database.query(SQL))[0][0].value;`},
	}
	started := startServers(t)
	var password atomic.Value
	password.Store("secret")
	secrets := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, password.Load()) }))
	t.Cleanup(secrets.Close)
	started.addresses, started.variables["URL"] = append(started.addresses, secrets.Listener.Addr().String()), secrets.URL
	for index, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			var f *function
			if test.python != "" {
				f = started.newPythonFunction(t, pythonPrefix+test.python)
			} else {
				f = started.newNodeFunction(t, nodePrefix+test.node)
			}
			selected := f.deployAs(test.mode)
			password.Store(fmt.Sprint("rotated", index))
			started.execute(fmt.Sprintf("alter role app password '%s'", password.Load()))
			requireWorkingClient(t, selected)
		})
	}
}

func TestCopyOpensNoPostgresSessionThatItsHandlerDoesNotUse(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	var deployments []deployment
	for _, name := range []string{"psycopg", "psycopg2", "psycopg_pool", "SQLAlchemy"} {
		source := pythonIdleClients[name] + "\nvalue = query(); query = lambda: value"
		deployments = append(deployments, started.newPythonFunction(t, source).deployAs(barrier.Full))
	}
	for _, name := range []string{"pg.Client", "pg.Pool", "Sequelize"} {
		source := "const value = await (async () => {" + nodeIdleClients[name] + "\nreturn query(); })(), query = () => value;"
		deployments = append(deployments, started.newNodeFunction(t, source).deployAs(barrier.Full))
	}
	started.execute("create table marks as select now() as restored_at")
	for _, selected := range deployments {
		requireWorkingClient(t, selected)
		started.execute("do $$ begin assert not exists (select from pg_stat_activity, marks where usename = 'app' and backend_start > restored_at); end $$")
	}
}

// psycopg 3 gives libpq the address that it has resolved, and a copy reconnects to that without a lookup.
func TestReopenedConnectionFollowsItsNameToANewAddress(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	_, port, _ := strings.Cut(started.addresses[0], ":")
	const name = "moving.example.com"
	oldServer, err := net.Listen("tcp", "127.0.0.2:"+port)
	require.NoError(t, err)
	defer oldServer.Close()
	forwardConnections(oldServer, "tcp", started.addresses[0])
	addressesByName.Store(name+".", [4]byte{127, 0, 0, 2})
	started.variables["POSTGRES"] = strings.Replace(started.variables["POSTGRES"], "127.0.0.1", name, 1)

	var deployments []deployment
	for _, allowedHost := range []string{name, "*.example.com"} {
		started.addresses = []string{allowedHost + ":" + port}
		deployments = append(deployments, started.newPythonFunction(t, pythonIdleClients["psycopg"]).deployAs(barrier.Full))
	}
	require.NoError(t, oldServer.Close())
	addressesByName.Delete(name + ".")
	for _, selected := range deployments {
		requireWorkingClient(t, selected)
	}
}

// A callback's result is sent only when the event loop is empty.
func TestUnreferencedConnectionKeepsNoCopyRunning(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	runSources(t, map[string]string{
		"pg.Pool": `const pool = new (require("pg").Pool)({ connectionString: process.env.POSTGRES, allowExitOnIdle: true, idleTimeoutMillis: 0 });
const use = () => pool.query("select 1"), ready = Promise.all([use(), use()]);`,
		"pg.Client": `const client = new (require("pg").Client)(process.env.POSTGRES), use = () => client.query("select 1"), ready = client.connect().then(() => client.unref());`,
		"ioredis":   `const client = new (require("ioredis"))(process.env.REDIS), use = () => client.ping(), ready = use().then(() => client.stream.unref());`,
		"node-redis": `const client = require("redis").createClient({ url: process.env.REDIS, socket: { connectTimeout: 120_000 } });
const use = () => client.ping(), ready = client.connect().then(() => client.unref());`,
	}, func(t *testing.T, source string) {
		f := started.connect(nodeLibraries.newInlineFunction(t, ".js", source+`
exports.handler = (_event, _context, callback) => {
  const timer = setInterval(() => {}, 1000);
  ready.then(use).then(() => callback(null, "ok"), callback).finally(() => clearInterval(timer));
};`))
		require.JSONEq(t, `"ok"`, f.deployAs(barrier.Full).restore().call("0"))
	})
}

func TestHandlerRunsWhileRedisIsDown(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	var deployments []deployment
	for _, source := range []string{
		`const socket = { reconnectStrategy: (count) => (count < 3 ? 1 : new Error("no further retry")) };
const client = await require("redis").createClient({ url: REDIS, socket }).on("error", () => {}).connect(), query = () => (client.isReady ? client.echo("ok") : "ok");`,
		`const client = new (require("ioredis"))(REDIS, { retryStrategy: () => null }).on("error", () => {}); await client.ping();
const query = () => (client.status === "ready" ? client.echo("ok") : "ok");`,
	} {
		deployments = append(deployments, started.newNodeFunction(t, source).deployAs(barrier.Full))
	}
	_, port, _ := strings.Cut(started.addresses[1], ":")
	require.NoError(t, runCommand("redis-cli", "-p", port, "-a", "secret", "shutdown", "nosave"))
	for _, selected := range deployments {
		requireWorkingClient(t, selected)
	}
}

func TestCopyOpensNoRedisConnectionThatItsHandlerDoesNotUse(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	_, port, _ := strings.Cut(started.addresses[1], ":")
	getNextClientID := func() (id int) {
		output, err := exec.Command("redis-cli", "-p", port, "-a", "secret", "client", "id").Output()
		require.NoError(t, err)
		return decodeJSON[int](t, string(output))
	}
	selected := started.newNodeFunction(t, `const value = await new (require("ioredis"))(REDIS).echo("ok"), query = () => value;`).deployAs(barrier.Full)
	firstID := getNextClientID()
	requireWorkingClient(t, selected)
	connectionCount := getNextClientID() - firstID - 1
	knownfailure.Expect(t, "a copy waits for a silent Redis server", func(t require.TestingT) { require.Zero(t, connectionCount) })
}

func TestConnectionWithoutAKnownEquivalentIsABarrier(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	const readTenant = "\ndef query(): return connection.execute('show app.tenant').fetchone()[0]"
	runSources(t, map[string]string{
		"pgconn": `import psycopg; connection = psycopg.connect(POSTGRES, autocommit=True); connection.pgconn.exec_(b"set app.tenant = ok")` + readTenant,
		"several hosts": `import psycopg; connection = psycopg.connect(POSTGRES, host="127.0.0.1,127.0.0.1", autocommit=True)
def query(): return connection.execute("select 'ok'").fetchone()[0]`,
		"prefer-standby": `import psycopg; connection = psycopg.connect(POSTGRES, target_session_attrs="prefer-standby", autocommit=True)
def query(): return connection.execute("select 'ok'").fetchone()[0]`,
		"unknown version": `import psycopg2; psycopg2.__version__ = "3.0.0"` + "\n" + pythonIdleClients["psycopg2"],
		"ClientCursor":    `import psycopg; connection = psycopg.connect(POSTGRES, autocommit=True, cursor_factory=psycopg.ClientCursor); connection.execute("set app.tenant = ok")` + readTenant,
		// As in psycopg 3.1, the cursor does not call the method of its base class.
		"cursor that converts its statements": `import psycopg
class Cursor(psycopg.Cursor):
    def _convert_query(self, statement, parameters=None): converted = self._query_cls(self._tx); converted.convert(statement, parameters); return converted
connection = psycopg.connect(POSTGRES, autocommit=True, cursor_factory=Cursor); connection.execute("set app.tenant = ok")` + readTenant,
		"socket of http.client": `import http.client; connection = http.client.HTTPSConnection(URL.removeprefix("https://")); connection.connect(); connection.sock.settimeout(77)
def query(): global response; connection.request("GET", "/"); response = connection.getresponse(); return connection.sock.gettimeout() == 77 and response.read().decode()`,
	}, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newPythonFunction(t, source).deployAs(barrier.Early))
	})
	const connectClient = `const client = new (require("pg").Client)(POSTGRES); await client.connect();`
	runSources(t, map[string]string{
		"named statement": connectClient + `await client.query({ name: "read", text: "select 'ok' as value" });
const query = async () => (await client.query({ name: "read" })).rows[0].value;`,
		"seed": connectClient + `await client.query("set seed = 0.5"); const { rows: [expected] } = await client.query("select random()"); await client.query("set seed = 0.5");
let answer; const query = () => globalThis.isLoaded ? (answer ??= client.query("select random()").then(({ rows }) => rows[0].random === expected.random && "ok")) : (globalThis.isLoaded = "ok");`,
		"session_authorization": connectClient + `await client.query("set session_authorization = corpus");
const query = async () => (await client.query("select 'ok' as value where session_user = 'corpus'")).rows[0].value;`,
		"process ID": connectClient + `const query = async () => (await client.query("select 'ok' as value where pg_backend_pid() = $1", [client.processID])).rows[0].value;`,
		// By default these pools close a connection after 10 s without use, which leaves a slow machine's snapshot no barrier.
		"pg.Pool process ID": `const pool = new (require("pg").Pool)({ connectionString: POSTGRES, idleTimeoutMillis: 0 });
const query = () => pool.connect().then((client) => client.query("select 'ok' as value where pg_backend_pid() = $1", [client.processID]).then(({ rows }) => (client.release(), rows[0].value)));`,
		"setting in Sequelize": `const database = new (require("sequelize"))(POSTGRES, { pool: { idle: 3_600_000 } }); await database.query("SET TIME ZONE 'Asia/Tokyo';");
const query = async () => (await database.query("select 'ok' as value where current_setting('TimeZone') = 'Asia/Tokyo'"))[0][0].value;`,
	}, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newNodeFunction(t, source).deployAs(barrier.Early))
	})
}

// Behind a pooler, a session has the settings of its earlier clients. Here a view makes one in the same way, without a statement that names it.
func TestCopyRepeatsNoSettingThatItsStatementsDoNotName(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	started.execute("create view other_client as select set_config('default_transaction_read_only', 'on', false)")
	const querySQL = "select 'ok' as value where current_setting('default_transaction_read_only') = 'off'"
	deployments := []deployment{
		started.newPythonFunction(t, `import psycopg; connection = psycopg.connect(POSTGRES, autocommit=True); connection.execute("set work_mem = 100; table other_client")
def query(): return connection.execute("`+querySQL+`").fetchone()[0] if "loaded" in globals() else "ok"`).deploy(),
		started.newNodeFunction(t, `const client = new (require("pg").Client)(POSTGRES); await client.connect(); await client.query("set work_mem = 100; table other_client");
let callCount = 0; const query = async () => (callCount++ ? (await client.query("`+querySQL+`")).rows[0].value : "ok");`).deploy(),
	}
	started.execute("create or replace view other_client as select '' as set_config")
	for _, selected := range deployments {
		requireWorkingClient(t, selected)
	}
}

// Initialization leaves each driver's implicit transaction open. A standby refuses one that asks for writes.
func TestRepeatedTransactionHasOnlyTheAccessModeThatItsDriverAskedFor(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	deploy := func(options string) deployment {
		return started.newPythonFunction(t, `import psycopg, psycopg2
first, second = psycopg.connect(POSTGRES), psycopg2.connect(POSTGRES)`+options+`
def query():
    cursors = first.cursor(), second.cursor()
    for cursor in cursors: cursor.execute("show transaction_read_only")
    return "".join(cursor.fetchone()[0] for cursor in cursors)`).deployAs(barrier.Full)
	}
	plain, readOnly := deploy(""), deploy("; first.read_only = second.readonly = True")
	require.JSONEq(t, `["onon", "onon"]`, readOnly.restore().call("0"))
	started.execute("alter role app set default_transaction_read_only = on")
	require.JSONEq(t, `["offoff", "onon"]`, plain.restore().call("0"))
}

// Each source changes the pool's only connection object, which the server cannot show.
func TestPooledConnectionKeepsItsAdapters(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	const adapterPrefix = `import psycopg.adapt
class Loader(psycopg.adapt.Loader):
    def load(self, data): return "ok"
`
	for name, source := range map[string]string{
		"psycopg_pool": adapterPrefix + `import psycopg_pool; pool = psycopg_pool.ConnectionPool(POSTGRES, min_size=1, open=True)
with pool.connection() as connection: connection.adapters.register_loader("point", Loader)
def query():
    pool.wait()
    with pool.connection() as connection: return connection.execute("select point(1, 2)").fetchone()[0]`,
		"SQLAlchemy": adapterPrefix + `import sqlalchemy; engine = sqlalchemy.create_engine(POSTGRES.replace(":", "+psycopg:", 1))
with engine.connect() as connection: connection.connection.driver_connection.adapters.register_loader("point", Loader)
def query():
    with engine.connect() as connection: return connection.scalar(sqlalchemy.text("select point(1, 2)"))`,
	} {
		t.Run(name, func(t *testing.T) {
			requireWorkingClient(t, started.newPythonFunction(t, source).deployAs(barrier.Full))
		})
	}
	t.Run("pg.Pool", func(t *testing.T) {
		requireWorkingClient(t, started.newNodeFunction(t, `const pg = require("pg"), pool = new pg.Pool({ connectionString: POSTGRES, min: 1, max: 1 });
const client = await pool.connect(); client.setTypeParser(pg.types.builtins.INT8, () => "ok"); client.release();
const query = async () => (await pool.query("select 1::int8 as value")).rows[0].value;`).deployAs(barrier.Full))
	})
}
