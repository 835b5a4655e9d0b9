//go:build thirdparty

package corpus

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// startPostgres returns the address and URL of a new server on the loopback interface.
func startPostgres(t *testing.T) (address, url string) {
	const nobody = 65534 // the server refuses to run as root
	directory, err := os.MkdirTemp("", "burst-postgres-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	require.NoError(t, os.Chown(directory, nobody, nobody))
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command("/usr/lib/postgresql/15/bin/"+name, append(arguments, "-D", directory)...)
		command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		return command
	}
	output, err := newCommand("initdb", "--no-sync", "--auth=trust", "--username=corpus").CombinedOutput()
	require.NoError(t, err, "%s", output)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	server := newCommand("postgres", "-h", "127.0.0.1", "-k", "", "-p", fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGINT)
		_ = server.Wait()
	})
	address = listener.Addr().String()
	url = "postgres://corpus@" + address + "/postgres?sslmode=disable"
	require.Eventually(t, func() bool {
		conn, err := pgx.Connect(t.Context(), url)
		return err == nil && conn.Close(t.Context()) == nil
	}, waitTimeout, 20*time.Millisecond)
	return address, url
}

func TestPgxpoolReplacesItsClosedConnectionBeforeTheFirstQuery(t *testing.T) {
	t.Parallel()
	address, url := startPostgres(t)
	f := golang.newFunction(t, "postgres")
	f.spec.AllowEgress, f.spec.Env["URL"] = []string{address}, url
	restore := f.takeSnapshot()
	time.Sleep(time.Second) // the pool checks a connection that has been idle for this long
	backendIDs := map[string]bool{}
	for range 40 {
		restored := restore()
		backendIDs[restored.call("0")] = true
		restored.Kill()
	}
	require.Len(t, backendIDs, 40)
}
