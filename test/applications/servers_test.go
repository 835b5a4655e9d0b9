//go:build thirdparty

package applications

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

// The applications named *_large_load read a catalog of this size during initialization.
const (
	catalogRecordCount = 3000
	catalogRecordBytes = 100_000
)

// servers are what the applications connect to. All listen on the loopback interface.
type servers struct {
	addresses []string
	// certificatePEM belongs to the HTTPS server and to PostgreSQL. Each package has it as ca.pem.
	certificatePEM []byte
	environment    map[string]string
}

func startServers(t *testing.T) *servers {
	web := startWebServer(t)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: web.Certificate().Raw})
	key, err := x509.MarshalPKCS8PrivateKey(web.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	postgresPort := startPostgres(t, certificatePEM, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	webAddress, redisAddress := web.Listener.Addr().String(), "127.0.0.1:"+startRedis(t)
	return &servers{
		addresses:      []string{webAddress, redisAddress, "127.0.0.1:" + postgresPort},
		certificatePEM: certificatePEM,
		environment: map[string]string{
			"DATABASE_URL": formatDatabaseURL(postgresPort), "PGHOST": "127.0.0.1", "PGPORT": postgresPort, "PGUSER": "shop", "PGPASSWORD": "password",
			"REDIS_URL": "redis://" + redisAddress, "SETTINGS_URL": web.URL + "/settings", "SENTRY_DSN": "https://key@" + webAddress + "/1",
			"AWS_ENDPOINT_URL": web.URL, "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
			"SSL_CERT_FILE": "ca.pem", "AWS_CA_BUNDLE": "ca.pem", "REQUESTS_CA_BUNDLE": "ca.pem", "NODE_EXTRA_CA_CERTS": "ca.pem",
		},
	}
}

// startWebServer mocks S3, a settings service, Sentry and Stripe. It returns the random IDs of their clients' requests.
func startWebServer(t *testing.T) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Idempotency-Key", request.Header.Get("Idempotency-Key"))
		w.Header()["x-amz-meta-invocation"] = request.Header.Values("Amz-Sdk-Invocation-Id")
		if request.URL.Path != "/shop/catalog" {
			fmt.Fprint(w, `{"currency": "eur"}`)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(catalogRecordCount*catalogRecordBytes))
		for index := range catalogRecordCount {
			_, _ = w.Write(bytes.Repeat(fmt.Appendf(nil, "%10d", index), catalogRecordBytes/10))
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func startProcess(t *testing.T, server *exec.Cmd) {
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		assert.NoError(t, server.Process.Signal(syscall.SIGINT))
		assert.NoError(t, server.Wait())
	})
}

func startRedis(t *testing.T) (port string) {
	const script = `for index = 1, ARGV[1] do redis.call("SET", "catalog:" .. index, string.rep(string.format("%10d", index), ARGV[2] / 10)) end
		return redis.call("SET", "show", "gala")`
	port = transporttest.ReservePort(t)
	startProcess(t, exec.Command("redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--dir", t.TempDir()))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		reply, _ := exec.Command("redis-cli", "-p", port, "EVAL", script, "0", strconv.Itoa(catalogRecordCount), strconv.Itoa(catalogRecordBytes)).Output()
		assert.Equal(collect, "OK\n", string(reply))
	}, waitTimeout, 50*time.Millisecond)
	return port
}

func formatDatabaseURL(port string) string {
	return "postgresql://shop:password@127.0.0.1:" + port + "/postgres"
}

// startPostgres uses TLS and SCRAM, as hosted databases do, because both make a client draw random bytes.
func startPostgres(t *testing.T, certificatePEM, keyPEM []byte) (port string) {
	const nobody = 65534 // the server refuses to run as root
	directory, err := os.MkdirTemp("", "burst-postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, os.Chown(directory, nobody, nobody))
	for name, content := range map[string][]byte{"password": []byte("password"), "server.crt": certificatePEM, "server.key": keyPEM} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		require.NoError(t, os.Chown(filepath.Join(directory, name), nobody, nobody))
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command("/usr/lib/postgresql/15/bin/"+name, append([]string{"-D", "data"}, arguments...)...)
		command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		return command
	}
	runCommand(t, newCommand("initdb", "--no-sync", "--auth=scram-sha-256", "--username=shop", "--pwfile=password", "--encoding=UTF8", "--locale=C"))
	port = transporttest.ReservePort(t)
	startProcess(t, newCommand("postgres", "-h", "127.0.0.1", "-k", "", "-p", port, "-F", "-N", "300", "-l", "--ssl_cert_file=../server.crt", "--ssl_key_file=../server.key"))
	var connection *pgx.Conn
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		connection, err = pgx.Connect(t.Context(), formatDatabaseURL(port))
		assert.NoError(collect, err)
	}, waitTimeout, 50*time.Millisecond)
	_, err = connection.Exec(t.Context(), fmt.Sprintf(`
		CREATE TABLE seats AS SELECT id, 40 + id %% 9 AS price FROM generate_series(1, 1000) id;
		CREATE TABLE catalog AS SELECT id, repeat(md5(id::text), %d) AS body FROM generate_series(1, %d) id`, catalogRecordBytes/32, catalogRecordCount))
	require.NoError(t, err)
	require.NoError(t, connection.Close(t.Context()))
	return port
}
