package origin_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/wire"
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

type listerWithRemovedStores struct {
	storeList
	removedStores []*wire.Store
}

func (l listerWithRemovedStores) ListRemovedStores() []*wire.Store { return l.removedStores }

func requireOutage(t *testing.T, err error) {
	t.Helper()
	require.Error(t, err)
	require.NotErrorIs(t, err, chunk.ErrNotFound)
}

func TestMissEndsAnOutageOnlyIfEveryStoreReportsIt(t *testing.T) {
	t.Parallel()
	holders, others := origintest.StartCluster(t, origintest.Config{}), origintest.StartCluster(t, origintest.Config{})
	chunks, absentHash := chunktest.GenerateSet(1, 1, 100), chunktest.GenerateSet(2, 1, 100).Hashes[0]
	holders.Upload(chunks)
	holders.WaitFullyReplicated()
	listers := []origin.StoreLister{storeList(slices.Concat(others.Stores(), holders.Stores())), listerWithRemovedStores{others.Stores(), holders.Stores()}}
	for _, lister := range listers {
		require.ErrorIs(t, origin.CheckReadable(t.Context(), holders.Client, lister, absentHash), chunk.ErrNotFound)
	}
	for index, node := range holders.Nodes {
		node.Stop()
		for _, lister := range listers {
			err := origin.CheckReadable(t.Context(), holders.Client, lister, chunks.Hashes[0])
			require.Equal(t, index == len(holders.Nodes)-1, err != nil, "with %d stopped holders: %v", index+1, err)
			require.NotErrorIs(t, err, chunk.ErrNotFound)
		}
	}
}
