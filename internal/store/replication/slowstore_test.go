package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestWorseDiskIsNoticedSooner(t *testing.T) {
	const usualTime, never = 1400 * time.Microsecond, time.Minute
	for name, test := range map[string]struct{ syncTime, duration, minDelay, maxDelay time.Duration }{
		"stall":        {never, never, 80 * time.Millisecond, 160 * time.Millisecond},
		"40 ms":        {40 * time.Millisecond, never, 0, 300 * time.Millisecond},
		"7 ms":         {7 * time.Millisecond, never, time.Second, 2 * time.Second},
		"3 ms":         {3 * time.Millisecond, never, never, never},
		"a slow flush": {15 * time.Millisecond, 250 * time.Millisecond, never, never},
	} {
		e := &engine{config: Config{FailureTimeout: 7 * tickInterval}, delays: delayMeter{write: usualTime}, pendingWriteCount: 1}
		other := &peer{engine: e, heartbeat: &wire.PeerHeartbeat{DelayNs: int64(usualTime)}}
		var elapsed, writeStart time.Duration
		for ; elapsed < never && !other.isMuchFaster(); elapsed += tickInterval {
			syncTime := usualTime
			if elapsed < test.duration {
				syncTime = test.syncTime
			}
			if elapsed-writeStart >= syncTime {
				writeStart = elapsed
				e.finishWrites(nil, syncTime)
			}
			e.tickDelays()
		}
		require.GreaterOrEqual(t, elapsed, test.minDelay, name)
		require.LessOrEqual(t, elapsed, test.maxDelay, name)
	}
}
