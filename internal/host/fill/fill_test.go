package fill_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/host/fill"
)

type fakeDelivery struct {
	*manifesttest.Snapshot
	fillCount atomic.Int32
}

func (d *fakeDelivery) Source(chunk.Hash) chunk.Source { return d.Store }

func (d *fakeDelivery) FillRoots(_ context.Context, _ chunk.Hash, hashes []chunk.Hash) error {
	if len(hashes) == d.DataChunkCount() {
		d.fillCount.Add(1)
	}
	return nil
}

func TestOnlyHotVersionsThatFitAreFilled(t *testing.T) {
	snapshot := manifesttest.Build(t, manifesttest.WriteFiles(t, map[string][]byte{"memory": manifesttest.GenerateBytes(1, 1<<20)}))
	for name, test := range map[string]struct {
		rootCount, missCount int
		gap                  time.Duration
		cacheBytes           int64
		expected             int32
	}{
		"hot version":             {rootCount: 16, missCount: 100, gap: time.Second, cacheBytes: 1 << 30, expected: 1},
		"occasional starts":       {rootCount: 16, missCount: 100, gap: time.Minute, cacheBytes: 1 << 30},
		"few starts on lone host": {rootCount: 1, missCount: 100, cacheBytes: 1 << 30},
		"small cache":             {rootCount: 16, missCount: 100, cacheBytes: 1 << 16},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				delivery := &fakeDelivery{Snapshot: snapshot}
				filler := fill.New(fill.Config{GetRootCount: func() int { return test.rootCount }, CacheBytes: test.cacheBytes, Logger: slog.Default()})
				go filler.Run(t.Context(), delivery)
				for round := range int32(2) {
					for range test.missCount {
						filler.CountMiss(snapshot.Hash)
						time.Sleep(test.gap)
					}
					synctest.Wait()
					require.Equal(t, (round+1)*test.expected, delivery.fillCount.Load())
					filler.Reset()
				}
			})
		})
	}
}
