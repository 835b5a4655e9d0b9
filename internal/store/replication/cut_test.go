package replication_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/storeadmin"
)

// hookedBuffer calls beforeWrite for each write.
type hookedBuffer struct {
	bytes.Buffer
	beforeWrite func()
}

func (b *hookedBuffer) Write(data []byte) (int, error) {
	b.beforeWrite()
	return b.Buffer.Write(data)
}

// Each round writes its number to one shard after another, so at every instant the numbers fall by at most one along the shards.
func TestBackupHasAllShardsAtOneInstant(t *testing.T) {
	t.Parallel()
	const roundKey = 2
	c := startCluster(t, replicationtest.Config{}, nil)
	incompressible := make([]byte, 600<<10)
	_, _ = rand.Read(incompressible)
	c.writeAll(1, incompressible)
	c.writeAll(roundKey, make([]byte, 8))
	shardCount := uint32(c.routes.ShardCount())

	ctx, cancel := context.WithCancel(t.Context())
	roundEnds := make(chan struct{})
	var writing sync.WaitGroup
	writing.Go(func() {
		for round := uint64(1); ctx.Err() == nil; round++ {
			for shard := range shardCount {
				_, err := c.execute(testTimeout, shard+1, operationWrite, roundKey, binary.BigEndian.AppendUint64(nil, round))
				assert.NoError(t, err)
			}
			select {
			case roundEnds <- struct{}{}:
			default:
			}
		}
	})
	backup := &hookedBuffer{beforeWrite: func() { <-roundEnds }}
	err := storeadmin.Backup(t.Context(), c.routes, backup)
	cancel()
	writing.Wait()
	require.NoError(t, err)

	c.restartAll(func(index int) { c.restoreDisk(index, backup.Bytes()) })
	c.reconnect()
	var rounds []uint64
	for shard := range shardCount {
		value, err := c.execute(testTimeout, shard+1, operationRead, roundKey, nil)
		require.NoError(t, err)
		rounds = append(rounds, binary.BigEndian.Uint64(value))
	}
	for index := 1; index < len(rounds); index++ {
		require.LessOrEqual(t, rounds[index], rounds[index-1], "rounds %v", rounds)
	}
	require.LessOrEqual(t, rounds[0]-rounds[len(rounds)-1], uint64(1), "rounds %v", rounds)
}

func TestBackupStartsAgainAfterALeaderDies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, replicationtest.Config{}, nil)
	incompressible := make([]byte, 600<<10)
	_, _ = rand.Read(incompressible)
	c.writeAll(1, incompressible)
	_, leaderIndex := c.waitForGroup(uint32(c.routes.ShardCount()))
	backup := &hookedBuffer{beforeWrite: sync.OnceFunc(func() { c.Kill(leaderIndex) })}
	require.NoError(t, storeadmin.Backup(t.Context(), c.routes, backup))

	c.Restart(leaderIndex)
	c.restartAll(func(index int) { c.restoreDisk(index, backup.Bytes()) })
	c.reconnect()
	c.requireAll(1, incompressible)
}
