package origin_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// timingOutStore answers as a call to a silent store ends, without the wait.
type timingOutStore struct {
	wire.UnimplementedOriginServer
	callCount atomic.Int64
}

func (s *timingOutStore) ReadReplica(context.Context, *wire.HashList) (*wire.ChunkBatch, error) {
	s.callCount.Add(1)
	return nil, status.Error(codes.DeadlineExceeded, "no answer")
}

func TestSilentStoreCostsABackupOneTimeout(t *testing.T) {
	t.Parallel()
	cluster := origintest.StartCluster(t, origintest.Config{})
	chunks := chunktest.GenerateSet(1, 100, 100)
	cluster.Upload(chunks)
	cluster.WaitFullyReplicated()
	silent, endpoint := new(timingOutStore), transporttest.NewEndpoint(t, "silent")
	endpoint.SetClusterID(cluster.ID)
	wire.RegisterOriginServer(endpoint, silent)
	transporttest.Start(t, endpoint.Serve)

	source := origin.NewReplicaSource(cluster.Client, storeList{cluster.Stores()[0], {Name: endpoint.Name(), Address: endpoint.Address()}})
	for index, hash := range chunks.Hashes {
		stored, err := source.Get(t.Context(), hash)
		require.NoError(t, err)
		require.Equal(t, chunks.Stored[index], stored)
	}
	require.EqualValues(t, 1, silent.callCount.Load())
}
