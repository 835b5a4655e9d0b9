//go:build thirdparty

package corpus

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

const psycopg2AttributeSource = `import psycopg2; connection = psycopg2.connect(POSTGRES); connection.isolation_level = "serializable"; connection.autocommit = True
def query(): connection.autocommit = False; connection.autocommit = True; connection.cursor().execute("select 1"); return "ok"`

// Each query uses the connection in a way that sends no statement through the driver's usual methods first.
func TestConnectionIsOpenBeforeTheHandlerUsesIt(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	runSources(t, map[string]string{
		"psycopg2 attribute": psycopg2AttributeSource,
		"psycopg2 cancel": `import psycopg2, threading; connection = psycopg2.connect(POSTGRES); connection.autocommit = True
def cancel_until(is_done):
    while not is_done.wait(0.05): connection.cancel()
def query():
    if "loaded" not in globals(): return "ok"
    is_done = threading.Event(); thread = threading.Thread(target=cancel_until, args=[is_done]); thread.start()
    try: connection.cursor().execute("select pg_sleep(30)")
    except psycopg2.extensions.QueryCanceledError: return "ok"
    finally: is_done.set(); thread.join()`,
		"psycopg process ID": `import psycopg; connection = psycopg.connect(POSTGRES, autocommit=True)
def query(): pid = connection.info.backend_pid; return connection.execute("select 'ok' where pg_backend_pid() = %s", [pid]).fetchone()[0]`,
		"psycopg2 process ID": `import psycopg2; cursor = psycopg2.connect(POSTGRES).cursor(); info = cursor.connection.info
def query(): cursor.execute("select 'ok' where pg_backend_pid() = %s", [info.backend_pid]); return cursor.fetchone()[0]`,
		"psycopg pgconn": `import psycopg; connection = psycopg.connect(POSTGRES)
def query(): return connection.pgconn.exec_(b"select 'ok'").get_value(0, 0).decode() if "loaded" in globals() else "ok"`,
		"socket of http.client": `import http.client; connection = http.client.HTTPSConnection(URL.removeprefix("https://"))
def query():
    global response
    if "loaded" in globals(): connection.sock.settimeout(60)
    connection.request("GET", "/"); response = connection.getresponse(); return response.read().decode()`,
	}, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newPythonFunction(t, source).deployAs(barrier.Full))
	})
	runSources(t, map[string]string{
		"setting in a pool": `const pool = new (require("pg").Pool)({ connectionString: POSTGRES, idleTimeoutMillis: 0 }); await pool.query("set search_path = ok");
const query = async () => (await pool.query("show search_path")).rows[0].search_path;`,
		"ioredis status": `const client = new (require("ioredis"))(REDIS, { enableOfflineQueue: false }); await require("node:events").once(client, "ready");
const query = async () => (await Promise.all([1, 2].map(() => client.status === "ready" && client.echo("ok"))))[1];`,
		"overdue timers": `const redis = new (require("ioredis"))(REDIS, { enableOfflineQueue: false }), pg = require("pg"); await require("node:events").once(redis, "ready");
const [used, ended] = [new pg.Client(POSTGRES), new pg.Client(POSTGRES)], { pid } = process; await used.connect(); await ended.connect();
let work = []; const timer = setInterval(() => pid !== process.pid && (clearInterval(timer), work = [used.query("select 1"), ended.end(), redis.ping()]), 1);
const query = async () => (await Promise.all(work), redis.echo("ok"));`,
	}, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newNodeFunction(t, source).deployAs(barrier.Full))
	})
}

func TestSandboxReconnectsAfterPostgresHasRefusedIt(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	server := started.newPythonFunction(t, pythonIdleClients["psycopg"]).withFile("server.py", `import json, main, wsgiref.simple_server
def application(_environment, start_response):
    start_response("200 OK", [("Content-Type", "application/json")])
    return [json.dumps(main.handler(None, None)).encode()]
wsgiref.simple_server.make_server("127.0.0.1", 8080, application).serve_forever()`)
	nodeServer := started.newNodeFunction(t, nodeIdleClients["pg.Client"]).withFile("server.js", `const { handler } = require("./main.js");
handler().then(() => require("node:http").createServer(async (_request, response) =>
  response.setHeader("Content-Type", "application/json").end(JSON.stringify(await handler().catch((error) => (console.error(error), (response.statusCode = 500)))))).listen(8080));`)
	for _, f := range []*function{
		server.withServerScript("server.py"), nodeServer.withServerScript("server.js"),
		started.newPythonFunction(t, pythonIdleClients["psycopg"]), started.newPythonFunction(t, pythonIdleClients["psycopg2"]),
		started.newPythonFunction(t, psycopg2AttributeSource), started.newNodeFunction(t, nodeIdleClients["pg.Client"]),
	} {
		selected := f.deployAs(barrier.Full)
		started.execute("alter role app nologin")
		restored := selected.restore()
		for range 2 {
			result := restored.invoke("0")
			require.NotEmpty(t, result.FunctionError)
			require.Contains(t, string(result.Body)+string(result.LogTail), "not permitted to log in")
		}
		started.execute("alter role app login")
		require.JSONEq(t, `["ok", "ok"]`, restored.call("0"))
		requireWorkingClient(t, selected)
	}
}

// Each query sets a timer whose exception ends the wait for a server that has accepted the connection and sends nothing.
func TestSignalInterruptsTheReconnectOfPsycopg(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	address := "127.0.0.1:" + transporttest.ReservePort(t)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	forwardConnections(listener, "tcp", started.addresses[0])
	started.addresses, started.variables["POSTGRES"] = []string{address}, strings.Replace(started.variables["POSTGRES"], started.addresses[0], address, 1)
	selected := started.newPythonFunction(t, `import psycopg, signal
held, closing, limited = (psycopg.connect(POSTGRES, autocommit=True, **options) for options in ({}, {}, {"connect_timeout": 5}))
def interrupt(*_): raise TimeoutError
def get_error(action, seconds):
    signal.signal(signal.SIGALRM, interrupt)
    try: signal.setitimer(signal.ITIMER_REAL, seconds); action()
    except (TimeoutError, psycopg.OperationalError) as error: return type(error).__name__
def use_and_close():
    with closing: closing.execute("select 1")
def query():
    if "loaded" not in globals(): return "ok"
    return [get_error(lambda: held.execute("select 1"), 0.1) for _ in range(2)] + [get_error(use_and_close, 0.1), get_error(lambda: limited.execute("select 1"), 0)]`).deployAs(barrier.Full)
	require.NoError(t, listener.Close())
	silentServer, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer silentServer.Close()
	require.JSONEq(t, `["ok", ["TimeoutError", "TimeoutError", "TimeoutError", "OperationalError"]]`, selected.restore().call("0"))
}

func TestFunctionMayHandleARefusedPostgresConnection(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	started.execute("create role rotated login")
	functions := []*function{
		started.newPythonFunction(t, pythonIdleClients["SQLAlchemy"]+`
read = query
def query():
    try: return read()
    except sqlalchemy.exc.OperationalError: return "ok"`),
		started.newPythonFunction(t, `import psycopg2, snapshot_restore_py; connection = psycopg2.connect(POSTGRES)
@snapshot_restore_py.register_after_restore
def replace(): global connection; connection.close(); connection = psycopg2.connect(POSTGRES, user="rotated")
def query(): cursor = connection.cursor(); cursor.execute("select 'ok'"); return cursor.fetchone()[0]`),
		started.newNodeFunction(t, `const pool = new (require("pg").Pool)({ connectionString: POSTGRES, idleTimeoutMillis: 0 });
const query = () => pool.query("select 1").then(() => "ok", (error) => error.code === "28000" && "ok");`),
		started.newNodeFunction(t, `const { Client } = require("pg"); let client = new Client(POSTGRES); await client.connect();
require("snapshot-restore").registerAfterRestore(async () => { await client.end(); await (client = new Client(POSTGRES.replace("app:", "rotated:"))).connect(); });
const query = async () => (await client.query("select 'ok' as value")).rows[0].value;`),
	}
	for _, f := range functions {
		selected := f.deployAs(barrier.Full)
		started.execute("alter role app nologin")
		requireWorkingClient(t, selected)
		started.execute("alter role app login")
	}
}

func TestStoredCodeIsSessionState(t *testing.T) {
	t.Parallel()
	started := startServers(t)
	started.execute(`create function use_tenant(name text) returns text language sql return set_config('app.tenant', name, false);
create procedure "Choose Tenant"() language plpgsql as $$ begin execute format('SET %s = ok', 'app.tenant'); end $$;
create function choose_on_write() returns trigger language plpgsql as $$ begin perform use_tenant('ok'); return new; end $$;
create table visits (name text); create trigger choose before insert on visits for each row execute function choose_on_write()`)
	const read = "select current_setting('app.tenant') as value"
	runSources(t, map[string]string{
		"SQL-standard body": "select public.Use_Tenant ('ok')",
		"EXECUTE":           `call "Choose Tenant"()`,
		"trigger":           "insert into visits select 'a'",
		"DO":                "do $$ begin execute 'se' || 't app.tenant = ok'; end $$",
	}, func(t *testing.T, statement string) {
		requireWorkingClient(t, started.newPythonFunction(t, fmt.Sprintf(`import psycopg2; connection = psycopg2.connect(POSTGRES); connection.autocommit = True
cursor = connection.cursor(); cursor.execute(%q)
def query(): cursor.execute(%q); return cursor.fetchone()[0]`, statement, read)).deployAs(barrier.Early))
		requireWorkingClient(t, started.newNodeFunction(t, fmt.Sprintf(`const client = new (require("pg").Client)(POSTGRES); await client.connect(); await client.query(%q);
const query = async () => (await client.query(%q)).rows[0].value;`, statement, read)).deployAs(barrier.Early))
	})
	runSources(t, map[string]string{"no call": pythonIdleClients["SQLAlchemy"]}, func(t *testing.T, source string) {
		requireWorkingClient(t, started.newPythonFunction(t, source).deployAs(barrier.Full))
	})
}

func TestReopenedConnectionDoesNotPassForTheWorkOfAHook(t *testing.T) {
	t.Parallel()
	requireWorkingClient(t, startServers(t).newPythonFunction(t, `import psycopg, snapshot_restore_py; snapshot_restore_py.register_after_restore(print)
idle, listener = psycopg.connect(POSTGRES), psycopg.connect(POSTGRES, autocommit=True); listener.execute("listen ok")
def query(): return listener.execute("select pg_listening_channels()").fetchone()[0]`).deployAs(barrier.Early))
}
