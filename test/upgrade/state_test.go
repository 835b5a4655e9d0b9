//go:build upgrade

package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

// outcomeSource returns or raises another value in every run, so an equal result proves that it was saved.
const outcomeSource = `
import os

def handler(event, context):
    value = os.urandom(event["bytes"] // 2).hex()
    print("value", value[:32])
    if event.get("raises"):
        raise ValueError(value)
    return value
`

// savedResult is a finished invocation as the released cluster returned it.
type savedResult struct {
	request    client.Request
	invocation *client.Invocation
}

// releasedState is what the released cluster acknowledged.
type releasedState struct {
	// previous and current hold the two versions of each example.
	previous, current []deployment
	versions          map[string][]api.Version
	results           []savedResult
	log               []byte
	// queue is nil for a release without queues.
	queue *pausedQueue
}

// unfinishedEvent holds its sandbox until after the backup and the cluster's stop.
var unfinishedEvent = workload.Event{Key: 7, HoldMs: 5000}

// checkCurrent runs new invocations, which read the whole state, and requires answers from d.
func (c *testCluster) checkCurrent(t *testing.T, d deployment) (results []savedResult) {
	t.Helper()
	for key := range uint64(4) {
		event := workload.Event{Key: key, ScanPages: stateMB << 8}
		request := d.newRequest(rand.Text(), event, 0)
		invocation := c.invoke(t, request)
		d.checkAnswer(t, request.ID, event, invocation)
		results = append(results, savedResult{request, invocation})
	}
	return results
}

func (c *testCluster) writeReleasedState(t *testing.T, released *build) releasedState {
	state := releasedState{versions: map[string][]api.Version{}}
	warmupPath := filepath.Join(t.TempDir(), "event.json")
	require.NoError(t, os.WriteFile(warmupPath, []byte("{}"), 0o644))
	for _, example := range releasedExamples {
		previous := c.deployExample(t, released, example, 1, "--warmup-event", warmupPath)
		state.results = append(state.results, c.checkCurrent(t, previous)...)
		latest := c.deployExample(t, released, example, 2, "--no-reuse", "--no-preseed")
		state.results = append(state.results, c.checkCurrent(t, latest)...)
		state.previous, state.current = append(state.previous, previous), append(state.current, latest)
	}

	packageDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(packageDirectory, "app.py"), []byte(outcomeSource), 0o644))
	for _, function := range []string{"outcome", "deleted"} {
		released.run(t, c.environment, "deploy", function, packageDirectory, "--runtime", "python", "--handler", "app.handler")
		events := append(slices.Repeat([]string{`{"bytes": 32}`}, 100), `{"bytes": 32, "raises": true}`, `{"bytes": 100000}`, `{"bytes": 2000000}`)
		for index, event := range events {
			request := client.Request{Function: function, ID: fmt.Sprint("id-", index), Event: []byte(event)}
			state.results = append(state.results, savedResult{request, c.invoke(t, request)})
		}
	}
	released.run(t, c.environment, "delete", "deleted")
	state.log = released.run(t, c.environment, "logs", "outcome", "id-0")
	require.Contains(t, string(state.log), "value")

	if released == firstOfVersion7 {
		state.queue = c.writePausedQueue(t, released)
	}
	for _, function := range decodeJSON[[]api.Version](t, released.run(t, c.environment, "functions", "--json")) {
		versions, err := c.client.ListVersions(newContext(t), function.Function)
		require.NoError(t, err)
		for index := range versions {
			if released == firstOfVersion7 {
				break
			}
			versions[index].SnapshotMode = api.SnapshotFull // no earlier release reports it, or has another
			if versions[index].Version == function.Version {
				versions[index].Percent = 100 // no earlier release reports it, or has a canary
			}
		}
		state.versions[function.Function] = versions
	}
	for _, d := range state.current {
		_, err := c.client.Enqueue(newContext(t), d.newRequest("unfinished", unfinishedEvent, 0))
		require.NoError(t, err)
	}
	return state
}

// readInvocation repeats a read after a 503, which an election or a busy machine can cause.
func (c *testCluster) readInvocation(ctx context.Context, request client.Request) (*client.Invocation, error) {
	for {
		invocation, err := c.client.Get(ctx, request.Function, request.ID, 0)
		if problem, ok := errors.AsType[*api.Problem](err); !ok || problem.Status != http.StatusServiceUnavailable {
			return invocation, err
		}
	}
}

// checkResults reads each result and retries its request.
func (c *testCluster) checkResults(t *testing.T, results []savedResult) {
	t.Helper()
	for _, result := range results {
		expected := result.invocation
		read, err := c.readInvocation(newContext(t), result.request)
		require.NoError(t, err, "read %s/%s", result.request.Function, result.request.ID)
		for _, actual := range []*client.Invocation{read, c.invoke(t, result.request)} {
			require.Equal(t,
				[]any{expected.Version, expected.FunctionError, expected.Host, expected.Attempt, expected.Body},
				[]any{actual.Version, actual.FunctionError, actual.Host, actual.Attempt, actual.Body})
		}
	}
}

func (c *testCluster) checkReleasedState(t *testing.T, released *build, state releasedState) {
	c.checkResults(t, state.results)
	require.Equal(t, string(state.log), string(current.run(t, c.environment, "logs", "outcome", "id-0")))

	functions, err := c.client.ListFunctions(newContext(t))
	require.NoError(t, err)
	require.Len(t, functions, len(state.versions))
	for function, expected := range state.versions {
		actual, err := c.client.ListVersions(newContext(t), function)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	if state.queue != nil {
		c.checkPausedQueue(t, state.queue)
	}

	for index, example := range releasedExamples {
		d := state.current[index]
		c.checkCurrent(t, d)
		d.checkAnswer(t, "unfinished", unfinishedEvent, c.invoke(t, d.newRequest("unfinished", unfinishedEvent, 0)))
		commandLine := released
		if released == firstRelease { // Its rollback has no change ID.
			_, err := released.execute(t.Context(), c.environment, "rollback", d.Function)
			require.ErrorContains(t, err, "needs Burst-Change-Id")
			commandLine = current
		}
		commandLine.run(t, c.environment, "rollback", d.Function)
		c.checkCurrent(t, state.previous[index])
		// The released command line still deploys, and new versions share chunks with old ones.
		c.checkCurrent(t, c.deployExample(t, released, example, 3))
		c.checkCurrent(t, c.deployExample(t, current, example, 1))
	}
}

func TestReleasedDirectoryAndBackupOpenIntact(t *testing.T) {
	runForReleases(t, checkDirectoryAndBackup, firstRelease, secondRelease, thirdRelease, lastRelease, firstOfVersion7)
}

func checkDirectoryAndBackup(t *testing.T, released *build) {
	t.Parallel()
	c := released.startCluster(t, t.TempDir(), "--hosts", "2")
	state := c.writeReleasedState(t, released)
	backupPath := filepath.Join(t.TempDir(), "cluster.backup")
	released.run(t, c.environment, "backup", backupPath)
	released.run(t, nil, "cluster", "down", "--dir", c.Directory())

	t.Run("directory", func(t *testing.T) {
		current.startCluster(t, c.Directory()).checkReleasedState(t, released, state)
	})
	t.Run("backup", func(t *testing.T) {
		c.restoreBackup(t, backupPath)
		current.startCluster(t, c.Directory()).checkReleasedState(t, released, state)
	})
}

// restoreBackup replaces the data of every node of a stopped cluster.
func (c *testCluster) restoreBackup(t *testing.T, backupPath string) {
	for _, node := range c.ListNodes() {
		require.NoError(t, c.Wipe(t.Context(), node.Name))
		if node.HasRole(api.RoleStore) {
			stores := node.Command[slices.Index(node.Command, "--stores")+1]
			current.run(t, nil, "restore", backupPath, "--name", node.Name, "--data-dir", c.DataDirectory(node.Name), "--stores", stores)
		}
	}
}
