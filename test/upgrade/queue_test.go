//go:build upgrade

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/localcluster"
)

const (
	queueFunction = "queued"
	queueAlias    = "next"
)

// pausedQueue describes a paused function whose queue has events for its current version and for a staged one.
type pausedQueue struct {
	entries  []queueEntry
	runtimes []api.Runtime
}

type queueEntry struct {
	request  client.Request
	event    workload.Event
	expected deployment
}

func (c *testCluster) writePausedQueue(t *testing.T, released *build) *pausedQueue {
	promoted, err := c.tryDeploy(t, released, queueFunction, examples.SeatHold, 1)
	require.NoError(t, err)
	staged, err := c.tryDeploy(t, released, queueFunction, examples.SeatHold, 2, "--no-promote")
	require.NoError(t, err)
	released.run(t, c.environment, "alias", "set", queueFunction, queueAlias, staged.Version.Version)
	released.run(t, c.environment, "pause", queueFunction)

	queue := &pausedQueue{}
	queue.runtimes, err = c.client.ListRuntimes(newContext(t))
	require.NoError(t, err)
	require.NotEmpty(t, queue.runtimes)
	for name, d := range map[string]deployment{queueFunction: promoted, queueFunction + ":" + queueAlias: staged} {
		// The large event is stored outside the Raft log.
		for _, eventBytes := range []int{0, 1 << 20} {
			event := workload.Event{Key: uint64(len(queue.entries))}
			request := d.newRequest(fmt.Sprint("queued-", event.Key), event, eventBytes)
			request.Function, request.IsQueued = name, true
			_, err := c.client.Enqueue(newContext(t), request)
			require.NoError(t, err)
			queue.entries = append(queue.entries, queueEntry{request, event, d})
		}
	}
	return queue
}

// checkPausedQueue only reads the invocations, because a submit would replace a lost one.
func (c *testCluster) checkPausedQueue(t *testing.T, queue *pausedQueue) {
	runtimes, err := c.client.ListRuntimes(newContext(t))
	require.NoError(t, err)
	require.Equal(t, queue.runtimes, runtimes)
	for _, entry := range queue.entries {
		invocation, err := c.readInvocation(newContext(t), client.Request{Function: queueFunction, ID: entry.request.ID})
		require.NoError(t, err)
		require.Empty(t, invocation.Version, "%s left the queue of a paused function", entry.request.ID)
	}
	current.run(t, c.environment, "resume", queueFunction)
	for _, entry := range queue.entries {
		ctx, invocation := newContext(t), &client.Invocation{}
		for !invocation.Completed && clock.Sleep(ctx, 20*time.Millisecond) {
			invocation, err = c.readInvocation(ctx, client.Request{Function: queueFunction, ID: entry.request.ID})
			require.NoError(t, err)
		}
		require.True(t, invocation.Completed, "%s has no result", entry.request.ID)
		entry.expected.checkAnswer(t, entry.request.ID, entry.event, invocation)
	}
}

// The shards' leaders may be of both releases after the first two restarts, and only of this one after the third.
func TestSerialQueueKeepsItsOrderDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	const eventCount = 24
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: previousVersion.getBinary(), Hosts: 1})
	require.NoError(t, err)
	c, directory := adoptCluster(t, cluster), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "app.py"), []byte("import time\ndef handler(event, context): return time.time_ns()"), 0o644))
	previousVersion.run(t, c.environment, "deploy", queueFunction, directory, "--runtime", api.RuntimePython, "--handler", "app.handler", "--max-concurrency", "1")
	stores := c.NodeNames(api.RoleStore)
	for storeIndex, store := range stores {
		require.NoError(t, c.Stop(t.Context(), store))
		require.NoError(t, c.RestartWithBinary(t.Context(), store, current.getBinary()))
		current.run(t, c.environment, "pause", queueFunction)
		var requests []client.Request
		for index := range eventCount {
			requests = append(requests, client.Request{Function: queueFunction, ID: fmt.Sprint(store, "-", index), Event: []byte("{}"), IsQueued: true})
			_, err := c.client.Enqueue(newContext(t), requests[index])
			require.NoError(t, err)
		}
		current.run(t, c.environment, "resume", queueFunction)
		var startTimes []int64
		for _, request := range requests {
			startTime, err := strconv.ParseInt(string(c.invoke(t, request).Body), 10, 64)
			require.NoError(t, err)
			startTimes = append(startTimes, startTime)
		}
		if storeIndex == len(stores)-1 { // A leader of the previous release overtakes a shard that takes a second to answer.
			require.IsIncreasing(t, startTimes)
		}
	}
}
