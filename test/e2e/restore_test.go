package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// restoreBackup replaces the state of every node, and returns the output of the last restore.
func (c *testCluster) restoreBackup(t *testing.T, path string, flags ...string) string {
	output := c.restoreDisks(t, path, flags...)
	_, err := localcluster.Up(newContext(t), localcluster.Options{Directory: c.Directory(), Binary: binaryPath})
	require.NoError(t, err)
	return output
}

// restoreDisks leaves the nodes stopped.
func (c *testCluster) restoreDisks(t *testing.T, path string, flags ...string) (output string) {
	require.NoError(t, c.Down())
	for _, node := range c.ListNodes() {
		require.NoError(t, c.Wipe(t.Context(), node.Name))
		if node.HasRole(api.RoleStore) {
			nodeFlags := node.Command[2:]
			output = runCommand(t, c.newCommand(t, slices.Concat([]string{"restore", path, "--log-level", "warn"}, nodeFlags, flags)...))
		}
	}
	return output
}

func TestRestoreReopensOnlyTheNamedAccess(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1, CombineRoles: true})
	closedURL, keptURL := c.deployWeb(t, "closed", api.URLPublic)[0], c.deployWeb(t, "kept", api.URLToken)[0]
	runCommand(t, c.newCommand(t, "update", "closed", "--env", "A=1"))
	createToken := func() api.Token {
		return decodeJSON[api.Token](t, runCommand(t, c.newCommand(t, "token", "create", "--function", "kept", "--scope", api.ScopeInvoke, "--json")))
	}
	revokedToken, keptToken := createToken(), createToken()
	expectStatus := func(expected int, url string, token api.Token) {
		t.Helper()
		urlRequest{http.MethodGet, url + "/", "", newHeader("Authorization", "Bearer "+token.Secret)}.expect(t, expected)
	}
	path := filepath.Join(t.TempDir(), "cluster.backup")
	runCommand(t, c.newCommand(t, "backup", path))
	runCommand(t, c.newCommand(t, "token", "revoke", fmt.Sprint(revokedToken.ID)))

	output := c.restoreBackup(t, path)
	expectStatus(http.StatusNotFound, closedURL, keptToken)
	require.Regexp(t, `removed +url/closed +public`, output)
	require.Regexp(t, fmt.Sprintf(`removed +token/%v +invoke on kept`, revokedToken.ID), output)
	require.Empty(t, decodeJSON[[]api.Token](t, runCommand(t, c.newCommand(t, "token", "list", "--json"))))

	c.restoreBackup(t, path, "--keep-access", fmt.Sprintf("url/kept,token/%v", keptToken.ID))
	expectStatus(http.StatusOK, keptURL, keptToken)
	expectStatus(http.StatusUnauthorized, keptURL, revokedToken)
	runCommand(t, c.newCommand(t, "rollback", "closed"))
	expectStatus(http.StatusNotFound, closedURL, keptToken)

	misspelled, _ := c.newCommand(t, "restore", path, "--name", "a", "--stores", "a=127.0.0.1:1", "--data-dir", t.TempDir(), "--keep-access", "url/kep").CombinedOutput()
	require.Contains(t, string(misspelled), `cannot keep "url/kep"`)
}

func TestIncompleteBackupKeepsTheEarlierFileAndCanBeRestored(t *testing.T) {
	c := startCluster(t, localcluster.Options{Stores: 1, Hosts: 1, CombineRoles: true})
	c.deployPython(t, "repeat", "def handler(event, context): return 'x' * event")
	c.invoke(t, "repeat", "large", "400000")
	small := c.invoke(t, "repeat", "small", "4")
	path := filepath.Join(t.TempDir(), "cluster.backup")
	runCommand(t, c.newCommand(t, "backup", path))
	earlier, err := os.ReadFile(path)
	require.NoError(t, err)
	payloadPaths, err := filepath.Glob(filepath.Join(c.DataDirectory("core-0"), "raft", "payloads", "*", "*"))
	require.NoError(t, err)
	require.Len(t, payloadPaths, 1)
	require.NoError(t, os.Remove(payloadPaths[0]))

	output, err := c.newCommand(t, "backup", path).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "lacks 1 large")
	kept, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, earlier, kept)

	c.restoreDisks(t, path+".incomplete")
	require.NoError(t, c.Restart(t.Context(), "core-0")) // Without a host, only the saved result can answer.
	require.Equal(t, small.Body, c.invoke(t, "repeat", "small", "4").Body)
}
