package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/payload"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestStalledPayloadWriteMovesGroupsOnlyToAFasterStore(t *testing.T) {
	const never = 1000
	for name, test := range map[string]struct {
		// The peer's write is pending from startTick, and succeeds at endTick. The leader's is pending throughout.
		lastWriteTicks, startTick, endTick, expectedTick int
	}{
		"fast peer":                   {0, 1, 2, diskStallTicks},
		"idle peer":                   {0, never, never, never},
		"stalled peer":                {1, 5, never, never},
		"peer that starts late":       {0, 45, never, never},
		"slow peer that ends earlier": {0, 1, 60, 241},
		"peer that has recovered":     {500, 1, 2, diskStallTicks},
	} {
		e := &engine{}
		other, otherStall := &peer{engine: e, heartbeat: &wire.PeerHeartbeat{}}, payloadStall{lastWriteTicks: test.lastWriteTicks}
		var ownWrites, otherWrites payload.WriteCounts
		ownWrites.Pending.Store(1)
		tick := 1
		for ; tick < never; tick++ {
			switch tick {
			case test.startTick:
				otherWrites.Pending.Store(1)
			case test.endTick:
				otherWrites.Pending.Store(0)
				otherWrites.Succeeded.Add(1)
			}
			e.payloadStall.tick(&ownWrites)
			otherStall.tick(&otherWrites)
			if other.heartbeat.PayloadWriteTicks = int64(otherStall.getWriteTicks()); other.canRelieveStall() {
				break
			}
		}
		require.Equal(t, test.expectedTick, tick, name)
	}
}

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
