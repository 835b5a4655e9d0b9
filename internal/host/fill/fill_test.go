package fill

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
)

type fakeDelivery struct {
	*manifesttest.Snapshot
	fillCount int
}

func (d *fakeDelivery) Source(chunk.Hash) chunk.Source { return d.Store }

func (d *fakeDelivery) FillRoots(_ context.Context, _ chunk.Hash, hashes []chunk.Hash) error {
	if len(hashes) == d.DataChunkCount() {
		d.fillCount++
	}
	return nil
}

func TestOnlyHotVersionsThatFitAreFilled(t *testing.T) {
	// 10,000 chunks need 400 misses.
	directory := manifesttest.WriteFiles(t, map[string][]byte{"memory": bytes.Repeat([]byte{1}, 10_000*manifest.PageSize)})
	snapshot := manifesttest.BuildWithChunkSize(t, directory, manifest.PageSize)
	for name, test := range map[string]struct {
		rootCount, missCount int
		gap                  time.Duration
		cacheBytes           int64
		expected             int
	}{
		"hot version":             {rootCount: 16, missCount: 100, gap: time.Second, cacheBytes: 1 << 30, expected: 1},
		"few misses for its size": {rootCount: 16, missCount: 24, gap: time.Second, cacheBytes: 1 << 30},
		"occasional starts":       {rootCount: 16, missCount: 100, gap: time.Minute, cacheBytes: 1 << 30},
		"few starts on lone host": {rootCount: 1, missCount: 100, cacheBytes: 1 << 30},
		"small cache":             {rootCount: 16, missCount: 100, cacheBytes: 1 << 16},
	} {
		t.Run(name, func(t *testing.T) {
			delivery, now := &fakeDelivery{Snapshot: snapshot}, time.Now()
			filler := New(Config{GetRootCount: func() int { return test.rootCount }, CacheBytes: test.cacheBytes})
			filler.getTime = func() time.Time { return now }
			for round := range 2 {
				for range test.missCount {
					filler.CountMiss(snapshot.Hash)
					if len(filler.queue) > 0 {
						require.NoError(t, filler.fillVersion(t.Context(), delivery, <-filler.queue))
					}
					now = now.Add(test.gap)
				}
				require.Equal(t, (round+1)*test.expected, delivery.fillCount)
				filler.Reset()
			}
		})
	}
}
