//go:build thirdparty

package corpus

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// startPostgres returns the address and URL of a new server on the loopback interface.
func startPostgres(t *testing.T) (address, url string) {
	const nobody = 65534 // the server refuses to run as root
	directory, err := os.MkdirTemp("", "burst-postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	require.NoError(t, os.Chown(directory, nobody, nobody))
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command("/usr/lib/postgresql/15/bin/"+name, append(arguments, "-D", directory+"/data")...)
		command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		return command
	}
	passwordFile := directory + "/password"
	require.NoError(t, os.WriteFile(passwordFile, []byte("secret"), 0o644))
	output, err := newCommand("initdb", "--no-sync", "--auth=scram-sha-256", "--username=corpus", "--pwfile", passwordFile).CombinedOutput()
	require.NoError(t, err, "%s", output)

	port := transporttest.ReservePort(t)
	address = "127.0.0.1:" + port
	server := newCommand("postgres", "-h", "127.0.0.1", "-k", "", "-p", port)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGINT)
		_ = server.Wait()
	})
	url = "postgres://corpus:secret@" + address + "/postgres?sslmode=disable"
	require.Eventually(t, func() bool {
		conn, err := pgx.Connect(t.Context(), url)
		return err == nil && conn.Close(t.Context()) == nil
	}, waitTimeout, 20*time.Millisecond)
	return address, url
}

// startRedisProxy returns the address of a new server. Redis listens on a Unix socket, so it needs no free port.
func startRedisProxy(t *testing.T, config *tls.Config) (address string) {
	directory, err := os.MkdirTemp("", "burst-redis-") // the name of a test is too long for a socket
	require.NoError(t, err)
	path := filepath.Join(directory, "socket")
	server := exec.Command("redis-server", "--port", "0", "--unixsocket", path, "--save", "", "--hz", "100")
	require.NoError(t, server.Start())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() {
		listener.Close()
		_ = server.Process.Kill()
		_ = server.Wait()
		os.RemoveAll(directory)
	})
	require.Eventually(t, func() bool { return exec.Command("redis-cli", "-s", path, "ping").Run() == nil }, waitTimeout, 20*time.Millisecond)
	if config != nil {
		forwardConnections(tls.NewListener(listener, config), "unix", path)
	} else {
		forwardConnections(listener, "unix", path)
	}
	return listener.Addr().String()
}

// forwardConnections relays the connections of listener to address, until listener is closed.
func forwardConnections(listener net.Listener, network, address string) {
	relay := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if backend, err := net.Dial(network, address); err == nil {
				go relay(client, backend)
				go relay(backend, client)
			}
		}
	}()
}

// newReplyServer answers /stream with a body that never ends.
func newReplyServer(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, err := io.WriteString(w, "reply")
		for block := make([]byte, 64<<10); err == nil && r.URL.Path == "/stream"; {
			_, err = w.Write(block)
		}
	}))
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server
}

func TestOnlyIdleConnectionsOfGoPoolsKeepAFullSnapshot(t *testing.T) {
	t.Parallel()
	clients := newGoSuite("go_clients", "-ldflags=-s -w")
	http1, https1, http2 := newReplyServer(t), newReplyServer(t), newReplyServer(t)
	http2.EnableHTTP2 = true
	http1.Start()
	https1.StartTLS()
	http2.StartTLS()
	postgresAddress, postgres := startPostgres(t)
	redis, redisTLS := "redis://"+startRedisProxy(t, nil), "rediss://"+startRedisProxy(t, https1.TLS)
	database, err := pgx.Connect(t.Context(), postgres)
	require.NoError(t, err)
	_, err = database.Exec(t.Context(), "create view choose_tenant as select set_config('app.tenant', 'first', false)")
	require.NoError(t, errors.Join(err, database.Close(t.Context())))
	const connection = "connection"
	for name, client := range map[string]struct{ handler, url, cause string }{
		"pgxpool":                      {"pgxpool", postgres, ""},
		"database/sql with pgx":        {"sql_pgx", postgres, ""},
		"database/sql with pq":         {"sql_pq", postgres, connection},
		"go-redis":                     {"redis", redis + "?pool_size=8", ""},
		"go-redis with TLS":            {"redis", redisTLS + "?pool_size=2", connection},
		"HTTP/1":                       {"http", http1.URL, ""},
		"HTTP/1 with TLS":              {"http", https1.URL, ""},
		"HTTP/2":                       {"http", http2.URL, ""},
		"spare dial of HTTP/1":         {"http_spare_dial", https1.URL, ""},
		"spare dial of HTTP/2":         {"http_spare_dial", http2.URL, ""},
		"S3 with HTTP/1":               {"s3", https1.URL, ""},
		"S3 with HTTP/2":               {"s3", http2.URL, ""},
		"large TLS pool of go-redis":   {"redis", redisTLS + "?pool_size=8&min_idle_conns=4", connection},
		"hook of pgxpool":              {"pgxpool_hook", postgres, ""},
		"database of go-redis":         {"redis", redis + "?db=3", ""},
		"setting in pgxpool":           {"pgxpool_setting", postgres, `main\.go:\d+.*connection`},
		"named statement":              {"pgxpool_named_statement", postgres, `main\.go:\d+.*connection`},
		"setting in database/sql":      {"sql_setting", postgres, connection},
		"prepared INSERT":              {"sql_prepared_insert", postgres, ""},
		"setting of a view":            {"sql_view", postgres, ""},
		"lastval":                      {"sql_lastval", postgres, `main\.go:\d+.*connection`},
		"setting of a stored function": {"pgxpool_stored_function", postgres, `main\.go:\d+.*connection`},
		"SELECT of go-redis":           {"redis_select", redis, connection},
		"SELECT of go-redis with TLS":  {"redis_select", redisTLS, connection},
		"pgx without a pool":           {"pgx_connection", postgres, `pgconn.* from main\.\S+ \(main\.go:\d+\).*connection`},
		"acquired from pgxpool":        {"pgxpool_acquired", postgres, connection},
		"transaction":                  {"sql_transaction", postgres, connection},
		"subscription":                 {"redis_subscription", redis, connection},
		"unread body of HTTP/1":        {"http_unread_body", http1.URL, connection},
		"unread body of HTTP/2":        {"http_unread_body", http2.URL, connection},
		"unknown client":               {"socket", redis, `main\.go:\d+.*connection`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := clients.newFunction(t, client.handler)
			_, address, _ := strings.Cut(client.url, "//")
			address, _, _ = strings.Cut(address, "?")
			if client.url == postgres {
				address = postgresAddress
			}
			f.spec.AllowEgress, f.spec.Env["URL"], f.spec.Env["SSL_CERT_FILE"] = []string{address}, client.url, "certificate.pem"
			selected, sandboxCount := deployWithCause(t, f, client.cause), 20
			if client.cause != "" {
				sandboxCount = 2
			}
			for range sandboxCount { // the first one starts at once
				restored := selected.restore()
				require.Equal(t, `"reply"`, restored.call("0"))
				restored.Kill()
			}
		})
	}
}
