package origin_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
)

func TestWorkStartsOnlyIfAStoreAnswers(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	callCount := 0
	countCall := func(context.Context) error {
		callCount++
		return nil
	}
	withoutRequests, withoutReplies := cluster.NewPath(), cluster.NewPath()
	withoutRequests.Requests.SetClosed(true)
	withoutReplies.Replies.SetClosed(true)
	for _, path := range []*origintest.Path{withoutRequests, withoutReplies} {
		require.ErrorIs(t, origin.RunWhileReachable(t.Context(), cluster.Client, path, countCall), origin.ErrUnreachable)
	}
	require.Zero(t, callCount)
	withoutRequests.Requests.SetClosed(false) // Stop waits for handshakes in progress.
	withoutReplies.Replies.SetClosed(false)

	cluster.Nodes[0].Stop()
	cluster.Nodes[1].Endpoint.SetIsolated(true)
	require.NoError(t, origin.RunWhileReachable(t.Context(), cluster.Client, cluster, countCall))
	require.Equal(t, 1, callCount)
}

func TestWorkIsCancelledWhenAllStoresStopAnswering(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	path := cluster.NewPath()
	ctx, cancel := context.WithTimeout(t.Context(), origintest.WaitTimeout)
	defer cancel()
	err := origin.RunWhileReachable(ctx, cluster.Client, path, func(ctx context.Context) error {
		path.Replies.SetClosed(true)
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, err, origin.ErrUnreachable)
	require.NoError(t, ctx.Err())
}
