//go:build thirdparty

// Package applications deploys ordinary applications on real libraries and servers, and compares the answers of their
// sandboxes with that of a plain process. Run setup.sh first. With -v, the test prints each mode and start time.
package applications

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const (
	waitTimeout  = 5 * time.Minute
	sandboxCount = 5
	// event is a request to a function URL.
	event = `{"version": "2.0", "rawPath": "/seats/7", "rawQueryString": "", "headers": {"host": "shop.example"},
		"requestContext": {"stage": "$default", "http": {"method": "GET", "path": "/seats/7", "sourceIp": "192.0.2.1"}}}`
)

// fallbackModes has the applications whose mode is not full.
var fallbackModes = map[string]string{
	"golang/sql_pq":            api.SnapshotExec,
	"python/asyncpg_aiohttp":   api.SnapshotEarly,
	"python/cryptography_keys": api.SnapshotExec,
	"nodejs/drizzle_postgres":  api.SnapshotEarly,
	"nodejs/faker_chance":      api.SnapshotEarly,
}

// answer is what every application returns, possibly as the body of an HTTP response.
type answer struct {
	// Equal is the same in every fresh process, and each element of Unique is different.
	Equal  any
	Unique []any
	Body   string
}

func decodeAnswer(t *testing.T, result []byte) (decoded answer) {
	require.NoError(t, json.Unmarshal(result, &decoded), "%s", result)
	if decoded.Body != "" {
		return decodeAnswer(t, []byte(decoded.Body))
	}
	require.NotNil(t, decoded.Equal, "%s", result)
	return decoded
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func startCluster(t *testing.T) *client.Client {
	binary := filepath.Join(t.TempDir(), "burst")
	runCommand(t, exec.Command("go", "build", "-o", binary, "../../cmd/burst"))
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: binary, Hosts: 3})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Down()) })
	gateways, err := cluster.NewClient()
	require.NoError(t, err)
	t.Cleanup(gateways.Close)
	return gateways
}

func listApplications(t *testing.T) (names []string) {
	for _, pattern := range []string{"python/*.py", "nodejs/*.mjs", "golang/*/main.go"} {
		paths, err := filepath.Glob("testdata/" + pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths, pattern)
		_, suffix, _ := strings.Cut(pattern, "*")
		for _, sourcePath := range paths {
			names = append(names, strings.TrimSuffix(strings.TrimPrefix(sourcePath, "testdata/"), suffix))
		}
	}
	return names
}

func TestApplicationsAnswerAsFreshProcesses(t *testing.T) {
	servers, cluster := startServers(t), startCluster(t)
	semaphore := make(chan struct{}, min(max(3, runtime.NumCPU()/2), 8))
	for _, name := range listApplications(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			semaphore <- struct{}{}
			defer func() { <-semaphore }()
			deployment := client.Deployment{Function: strings.ReplaceAll(name, "/", "-"), Path: t.TempDir()}
			deployment.Handler, deployment.NoReuse, deployment.TimeoutMs = "app.handler", true, 60_000
			deployment.Env, deployment.AllowEgress = servers.environment, slices.Clone(servers.addresses)
			if strings.HasSuffix(name, "_large_load") {
				deployment.MemoryMB = 2048
			}
			require.NoError(t, os.WriteFile(deployment.Path+"/ca.pem", servers.certificatePEM, 0o644))
			expected := decodeAnswer(t, packagers[path.Dir(name)](t, path.Base(name), &deployment))
			if *useImages {
				convertToImage(t, &deployment)
			}

			version, err := cluster.Deploy(newContext(t), deployment)
			require.NoError(t, err)
			assert.Equal(t, cmp.Or(fallbackModes[name], api.SnapshotFull), version.SnapshotMode, "barriers: %+v", version.Report.Barriers)
			start, response := compareSandboxes(t, cluster, deployment.Function, expected)
			t.Logf("| %s | %s | %d | %d |", name, version.SnapshotMode, start.Milliseconds(), response.Milliseconds())
		})
	}
}

// compareSandboxes returns the median times from the request to the handler's entry and to the response.
func compareSandboxes(t *testing.T, cluster *client.Client, function string, expected answer) (start, response time.Duration) {
	answers := []answer{expected}
	var starts, responses []time.Duration
	for range sandboxCount {
		began := time.Now()
		invocation, err := cluster.Invoke(newContext(t), client.Request{Function: function, Event: []byte(event)})
		require.NoError(t, err)
		starts, responses = append(starts, invocation.StartLatency), append(responses, time.Since(began))
		require.Empty(t, invocation.FunctionError, "%s", invocation.Body)
		actual := decodeAnswer(t, invocation.Body)
		require.Equal(t, expected.Equal, actual.Equal)
		require.Len(t, actual.Unique, len(expected.Unique))
		for _, earlier := range answers {
			for index, value := range actual.Unique {
				require.NotEqual(t, earlier.Unique[index], value, "unique value %d", index)
			}
		}
		answers = append(answers, actual)
	}
	slices.Sort(starts)
	slices.Sort(responses)
	return starts[sandboxCount/2], responses[sandboxCount/2]
}
