package origin_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/delivery/origin/origintest"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// fakeHostCache answers with corrupt bytes for a chunk that it lacks.
type fakeHostCache struct {
	wire.UnimplementedHostCacheServer
	chunks map[chunk.Hash][]byte
}

func (c fakeHostCache) ReadCachedChunk(_ context.Context, request *wire.HashList) (*wire.ChunkBatch, error) {
	stored, found := c.chunks[chunk.Hash(request.Hashes)]
	if !found {
		stored = []byte("corrupt")
	}
	return &wire.ChunkBatch{Hashes: request.Hashes, Stored: [][]byte{stored}}, nil
}

func startHostCache(t *testing.T, chunks map[chunk.Hash][]byte) *wire.Member {
	endpoint := transporttest.NewEndpoint(t, "host")
	wire.RegisterHostCacheServer(endpoint, fakeHostCache{chunks: chunks})
	transporttest.Start(t, endpoint.Serve)
	return &wire.Member{Address: endpoint.Address()}
}

func TestLostVersionIsRepairedFromAHostsCache(t *testing.T) {
	for _, backend := range []string{"disk", "bucket"} {
		t.Run(backend, func(t *testing.T) {
			var hosts atomic.Pointer[[]*wire.Member]
			hosts.Store(&[]*wire.Member{startHostCache(t, nil)})
			bucket := origintest.StartMemoryBucket(t)
			config := origintest.Config{BucketScrubInterval: pollInterval, ListHosts: func() []*wire.Member { return *hosts.Load() }}
			if backend == "bucket" {
				config.URL = bucket.GetURL("prefix")
			}
			cluster := origintest.StartCluster(t, config)
			cluster.WaitFullyReplicated()
			live, hashes := buildVersion(t, cluster, 1)
			cluster.SetRoots(listRoots(live))
			cluster.WaitFullyReplicated()
			readVersion := func() map[chunk.Hash][]byte {
				chunks := map[chunk.Hash][]byte{}
				for _, hash := range hashes {
					stored, err := origin.NewReplicaSource(cluster.Client, cluster).Get(t.Context(), hash)
					require.NoError(t, err)
					chunks[hash] = stored
				}
				return chunks
			}
			expected := readVersion()

			for _, key := range bucket.ListKeys(chunkKeyPrefix) {
				bucket.SetObject(key, nil)
			}
			for index, node := range cluster.Nodes {
				node.Stop()
				cluster.Wipe(index)
			}
			for index := range cluster.Nodes {
				cluster.Restart(index)
			}
			waitForProblem(t, cluster, "are missing")
			hosts.Store(&[]*wire.Member{(*hosts.Load())[0], startHostCache(t, expected)})
			cluster.WaitFullyReplicated()
			require.Equal(t, expected, readVersion())
		})
	}
}
