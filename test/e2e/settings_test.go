package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const settingsSource = `
import os, socket
AT_INIT = {name: value for name, value in os.environ.items() if name.startswith("APP_")}
def handler(event, context):
    return {**AT_INIT, "memory": str(context.memory_limit_in_mb), "data": open("link").read(), "hosts": open("/etc/hosts").read()}
`

func TestUpdateKeepsSettingsAndCommandsShowChanges(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Hosts: 2})
	directory := writeFiles(t, map[string]string{"app.py": settingsSource, "data/value": "packaged"})
	require.NoError(t, os.Symlink("data/value", filepath.Join(directory, "link")))
	files := writeFiles(t, map[string]string{
		"first.env": "\ufeffAPP_KEY=\"first $secret\"\r\nexport APP_OLD='retired'\r\n", "second.env": "APP_KEY=second-secret", "event.json": "{}",
	})
	run := func(arguments ...string) string {
		output := runCommand(t, cluster.newCommand(t, arguments...))
		for _, secret := range []string{"first $secret", "second-secret", "retired"} {
			require.NotContains(t, output, secret)
		}
		return output
	}
	readState := func() map[string]string {
		return decodeJSON[map[string]string](t, string(cluster.invoke(t, "pay", "", "{}").Body))
	}
	readConfig := func() api.FunctionConfig {
		versions, err := cluster.client.ListVersions(t.Context(), "pay")
		require.NoError(t, err)
		return versions[0].Config
	}
	deploy := []string{"deploy", "pay", directory, "--runtime", "python", "--handler", "app.handler"}
	run(append(deploy, "--env-file", files+"/first.env", "--env", "APP_MODE=live", "--memory", "300", "--timeout", "7s", "--max-concurrency", "5",
		"--allow-egress", "payments.test:443", "--no-reuse", "--url", "token", "--warmup-event", files+"/event.json")...)
	expectedConfig, firstState := readConfig(), readState()
	require.Equal(t, "first $secret", firstState["APP_KEY"])
	require.NoError(t, os.RemoveAll(directory))

	output := run("update", "pay", "--env-file", files+"/second.env", "--unset-env", "APP_OLD", "--timeout", "9s")
	require.Contains(t, output, "Settings that change:\n  changed timeout_ms: 7000 -> 9000\n  changed env.APP_KEY\n  removed env.APP_OLD\n")
	require.NotContains(t, output, "warmup_events")
	expectedConfig.TimeoutMs = 9000
	require.Equal(t, expectedConfig, readConfig())
	require.Equal(t, map[string]string{"APP_KEY": "second-secret", "APP_MODE": "live", "memory": "300", "data": "packaged", "hosts": firstState["hosts"]}, readState())

	const rollbackDiff = "changed env.APP_KEY\n  added   env.APP_OLD\n"
	require.Contains(t, run("rollback", "pay", "--dry-run"), rollbackDiff)
	require.Equal(t, expectedConfig, readConfig())
	require.Contains(t, run("rollback", "pay"), rollbackDiff)
	require.Equal(t, firstState, readState())

	run("update", "pay", "--allow-egress", "", "--max-concurrency", "0", "--no-reuse=false", "--url", "off", "--warmup-event", "")
	require.Equal(t, api.FunctionConfig{Runtime: "python", Handler: "app.handler", MemoryMB: 300, TimeoutMs: 7000}, readConfig())
	require.NotContains(t, readState()["hosts"], "payments.test")

	var updates sync.WaitGroup
	updateErrors := make([]error, 3)
	for index := range updateErrors {
		updates.Go(func() {
			_, updateErrors[index] = cluster.client.Update(newContext(t), "pay", api.UpdateRequest{Env: map[string]string{fmt.Sprint("APP_", index): "set"}})
		})
	}
	updates.Wait()
	require.Contains(t, updateErrors, nil)
	state := readState()
	for index, err := range updateErrors {
		if err != nil {
			requireProblemStatus(t, http.StatusConflict, err)
		}
		require.Equal(t, err == nil, state[fmt.Sprint("APP_", index)] == "set", "update %d returned %v", index, err)
	}

	for arguments, expected := range map[string]string{
		"update pay": "no setting is named", "update missing --memory 200": "does not exist", "update pay --memory 1": "must be between",
		"update pay --unset-env APP_TYPO": "does not have it", "update pay --handler app.missing": "HandlerNotFound",
	} {
		failure, err := cluster.newCommand(t, strings.Fields(arguments)...).CombinedOutput()
		assert.Error(t, err, arguments)
		assert.Contains(t, string(failure), expected)
	}
	require.Equal(t, state, readState())

	deploy[2] = writeFiles(t, map[string]string{"app.py": settingsSource})
	diff := decodeJSON[struct{ Settings api.SettingsDiff }](t, run(append(deploy, "--json")...)).Settings
	require.Contains(t, diff.Changes, api.SettingChange{Name: "env.APP_KEY", Change: api.SettingRemoved})
	require.Contains(t, diff.Changes, api.SettingChange{Name: "memory_mb", Change: api.SettingChanged, From: []byte("300"), To: []byte("1024")})
}

func requireProblemStatus(t *testing.T, expected int, err error) {
	t.Helper()
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, expected, problem.Status, problem.Detail)
}
