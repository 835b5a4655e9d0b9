//go:build upgrade

package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/clock"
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
