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

func TestLoadedStoreHandsOverToTheFastestVoter(t *testing.T) {
	for name, test := range map[string]struct {
		delaysMs                     [3]float64
		expectedLoaded, expectedIdle []uint64
	}{
		"equal stores":        {[3]float64{3, 2.5, 2}, nil, nil},
		"one slow store":      {[3]float64{6, 1, 1.5}, []uint64{1, 2}, []uint64{1, 2}},
		"a little slower":     {[3]float64{4, 1.6, 1.6}, []uint64{1, 2}, nil},
		"two slow stores":     {[3]float64{6, 6, 1}, []uint64{2}, nil},
		"three unlike stores": {[3]float64{12, 4, 1}, []uint64{2}, []uint64{1, 2}},
	} {
		getDelay := func(index uint64) time.Duration {
			return time.Duration(test.delaysMs[index] * float64(time.Millisecond))
		}
		e := &engine{config: Config{FailureTimeout: 7 * tickInterval}, delays: delayMeter{loop: getDelay(0)}, peers: map[uint64]*peer{}}
		for _, id := range []uint64{1, 2} {
			e.peers[id] = &peer{engine: e, heartbeat: &wire.PeerHeartbeat{DelayNs: int64(getDelay(id))}}
		}
		require.Equal(t, test.expectedIdle, e.listFasterVoters([]uint64{0, 1, 2}, replicaCount), name)
		e.rounds.commandRate = loadedCommandRate
		require.Equal(t, test.expectedLoaded, e.listFasterVoters([]uint64{0, 1, 2}, replicaCount), name)
		e.peers[1].holdDown.extend(0)
		e.peers[2].holdDown.extend(0)
		require.Equal(t, test.expectedIdle, e.listFasterVoters([]uint64{0, 1, 2}, replicaCount), name)
	}
}

func TestHoldDownDoublesWithEachRelapse(t *testing.T) {
	var h holdDown
	tick := 0
	for _, step := range []struct{ quietTicks, expectedTicks int }{
		{0, minHoldDownTicks}, {0, 2 * minHoldDownTicks}, {100, 4 * minHoldDownTicks}, {0, maxHoldDownTicks}, {0, maxHoldDownTicks}, {maxHoldDownTicks, minHoldDownTicks},
	} {
		tick += step.quietTicks
		h.extend(tick)
		tick++
		h.extend(tick)
		tick += step.expectedTicks
		require.True(t, h.isActive(tick-1), "%+v", step)
		require.False(t, h.isActive(tick), "%+v", step)
	}
}

func TestPausesOfPeersDoNotCountAgainstAStore(t *testing.T) {
	for loopDelay, isCounted := range map[time.Duration]bool{0: true, 20 * time.Millisecond: false} {
		e := &engine{config: Config{FailureTimeout: 7 * tickInterval}, peers: map[uint64]*peer{}, metrics: newMetrics(nil)}
		e.peers[1], e.peers[2], e.rounds.commandRate = &peer{engine: e}, &peer{engine: e}, loadedCommandRate
		e.peers[1].resetDetector()
		e.peers[2].resetDetector()
		for e.tickCount = 10; e.tickCount < delayTicks; e.tickCount++ {
			for _, p := range e.peers {
				p.detector.ObserveMessage(e.getTickTime())
				p.heartbeat = &wire.PeerHeartbeat{AcknowledgedTick: int64(e.tickCount - timelyAcknowledgementTicks - 1), DelayNs: int64(loopDelay), LoopDelayNs: int64(loopDelay)}
			}
			e.tickDelays()
		}
		require.Equal(t, isCounted, e.delays.link > 0)
		e.peers[1].heartbeat.DelayNs = 0
		require.Equal(t, !isCounted, e.peers[1].isSlower(), "a slow peer gets no group back at once")
		e.tickCount += minHoldDownTicks
		require.False(t, e.peers[1].isSlower())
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
		e := &engine{config: Config{FailureTimeout: 7 * tickInterval}, delays: delayMeter{write: usualTime}, pendingWriteCount: 1, metrics: newMetrics(nil)}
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
