package origin

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

type fixedStores []*wire.Store

func (s fixedStores) Stores() []*wire.Store { return s }

// Each case starts uploadConcurrency calls at once, in simulated time. All begin at store-0, the only one not known to be slow.
func TestUploadIsRepeatedForAFaultyStoreButNotForASlowOrigin(t *testing.T) {
	for name, test := range map[string]struct {
		firstStoreDuration, otherStoreDuration time.Duration
		isFirstStoreSilent                     bool
		maxDuration                            time.Duration
		// maxRepeatedDuration bounds the sum over all attempts at the other stores.
		maxRepeatedDuration time.Duration
	}{
		"fast origin":                     {time.Second, time.Second, false, time.Second, 0},
		"slow origin":                     {time.Minute, time.Minute, false, time.Minute, maxHedgedBatchCount * time.Minute},
		"reachable store that hangs":      {time.Hour, time.Second, false, 10 * time.Second, uploadConcurrency * time.Second},
		"silent store beside slow origin": {time.Hour, time.Minute, true, 64 * time.Second, uploadConcurrency*time.Minute + maxHedgedBatchCount*64*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var stores fixedStores
				for index := range 5 {
					stores = append(stores, &wire.Store{Name: fmt.Sprintf("store-%d", index)})
				}
				uploader := NewUploader(nil, stores)
				for _, store := range stores[1:] {
					uploader.slowStores.Store(store.Name, struct{}{})
				}
				uploader.probeStore = func(ctx context.Context, store *wire.Store) error {
					if store != stores[0] || !test.isFirstStoreSilent {
						return nil
					}
					return sleepUnlessCancelled(ctx, statusTimeout, ErrUnreachable)
				}
				var repeatedNanoseconds atomic.Int64
				var calls sync.WaitGroup
				startTime := time.Now()
				for range uploadConcurrency {
					calls.Go(func() {
						_, err := callAnyStore(t.Context(), uploader, func(ctx context.Context, store *wire.Store, _ []string) (*wire.Empty, error) {
							if store == stores[0] {
								return &wire.Empty{}, sleepUnlessCancelled(ctx, test.firstStoreDuration, nil)
							}
							attemptTime := time.Now()
							defer func() { repeatedNanoseconds.Add(int64(time.Since(attemptTime))) }()
							return &wire.Empty{}, sleepUnlessCancelled(ctx, test.otherStoreDuration, nil)
						})
						assert.NoError(t, err)
					})
				}
				calls.Wait()
				require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
				synctest.Wait()
				require.LessOrEqual(t, time.Duration(repeatedNanoseconds.Load()), test.maxRepeatedDuration)
				require.Empty(t, uploader.hedgeSlots)
			})
		})
	}
}

// sleepUnlessCancelled returns result after duration, or the error of ctx.
func sleepUnlessCancelled(ctx context.Context, duration time.Duration, result error) error {
	select {
	case <-time.After(duration):
		return result
	case <-ctx.Done():
		return ctx.Err()
	}
}
