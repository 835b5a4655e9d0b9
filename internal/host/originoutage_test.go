package host

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/runs"
	"github.com/burst-runtime/burst/internal/wire"
)

// passingSelfTest ends the outage, as a self-test that takes long may see it end.
type passingSelfTest struct {
	runs.SelfTest
	outage *error
}

func (p passingSelfTest) Test(context.Context, *wire.Version) error {
	*p.outage = nil
	return nil
}

func TestFailedStartDuringAnOriginOutageIsNotTheVersionsFault(t *testing.T) {
	outage := errors.New("the bucket answers 503")
	test := &outageTest{SelfTest: passingSelfTest{outage: &outage}, checkOrigin: func(context.Context, chunk.Hash) error { return outage }}
	test.getLastFailedChunk = func(chunk.Hash) (chunk.Hash, bool) { return chunk.Hash{}, false }
	version := &wire.Version{Manifest: make([]byte, chunk.HashSize)}
	require.ErrorContains(t, test.Test(t.Context(), version), "503")

	outage = errors.New("the bucket answers 500")
	require.ErrorContains(t, test.checkVersion(t.Context(), version), "500")
	require.Error(t, test.Test(t.Context(), version))
	require.NoError(t, test.checkVersion(t.Context(), &wire.Version{Manifest: bytes.Repeat([]byte{1}, chunk.HashSize)}))

	outage = nil
	require.NoError(t, test.checkVersion(t.Context(), version))
	require.NoError(t, test.Test(t.Context(), version))
}

func TestStartThatFailedOnAnUnavailableChunkWaitsForIt(t *testing.T) {
	outage, unavailable := errors.New("the bucket answers 503"), chunk.Hash{7}
	test := &outageTest{
		SelfTest:           passingSelfTest{outage: new(error)},
		getLastFailedChunk: func(chunk.Hash) (chunk.Hash, bool) { return unavailable, true },
		checkOrigin: func(_ context.Context, hash chunk.Hash) error {
			return map[chunk.Hash]error{unavailable: outage}[hash]
		},
	}
	version := &wire.Version{Manifest: make([]byte, chunk.HashSize)}
	require.ErrorContains(t, test.Test(t.Context(), version), "503")
	require.ErrorContains(t, test.checkVersion(t.Context(), version), "503")

	outage = nil
	require.NoError(t, test.checkVersion(t.Context(), version))
	require.NoError(t, test.Test(t.Context(), version))
}

func TestWaitForOriginEndsWithTheOutageOrItsContext(t *testing.T) {
	for _, test := range []struct {
		hasFailedChunk, hasAwaitedChunk bool
		outage, timeout, expectedWait   time.Duration
	}{
		{true, false, time.Minute, time.Hour, time.Minute},
		{true, false, time.Hour, time.Minute, time.Minute},
		{true, false, 0, time.Hour, 0},
		{false, false, time.Minute, time.Hour, 0},
		{false, true, time.Minute, time.Hour, time.Minute},
		{false, true, 0, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			waiter := &outageTest{
				getLastFailedChunk: func(chunk.Hash) (chunk.Hash, bool) { return chunk.Hash{7}, test.hasFailedChunk },
				getAwaitedChunk:    func(chunk.Hash) (chunk.Hash, bool) { return chunk.Hash{8}, test.hasAwaitedChunk },
				checkOrigin: func(context.Context, chunk.Hash) error {
					if time.Since(startedAt) < test.outage {
						return errors.New("the bucket answers 503")
					}
					return nil
				},
			}
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			hasWaited := waiter.waitForOrigin(ctx, &wire.Version{Manifest: make([]byte, chunk.HashSize)})
			require.Equal(t, test.expectedWait > 0, hasWaited, "%+v", test)
			require.Equal(t, test.expectedWait, time.Since(startedAt), "%+v", test)
		})
	}
}

func TestWaitsForALostChunkShareTheirChecksAndUseAnAttempt(t *testing.T) {
	const waiterCount, checkDuration = 8, time.Second
	for _, lossDuration := range []time.Duration{lostChunkTimeout / 2, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			var checkCount atomic.Int64
			test := &outageTest{
				getLastFailedChunk: func(chunk.Hash) (chunk.Hash, bool) { return chunk.Hash{7}, true },
				getAwaitedChunk:    func(chunk.Hash) (chunk.Hash, bool) { return chunk.Hash{}, false },
				checkOrigin: func(context.Context, chunk.Hash) error {
					checkCount.Add(1)
					if time.Sleep(checkDuration); time.Since(startedAt) < lossDuration {
						return chunk.ErrNotFound
					}
					return nil
				},
			}
			var waiters sync.WaitGroup
			for range waiterCount {
				waiters.Go(func() {
					assert.False(t, test.waitForOrigin(t.Context(), &wire.Version{Manifest: make([]byte, chunk.HashSize)}))
				})
			}
			waiters.Wait()
			expectedWait, period := min(lossDuration, lostChunkTimeout), checkDuration+originPollInterval
			require.WithinRange(t, time.Now(), startedAt.Add(expectedWait), startedAt.Add(expectedWait+period))
			require.LessOrEqual(t, checkCount.Load(), int64(expectedWait/period)+2)
		})
	}
}
