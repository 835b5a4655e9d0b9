package exchange

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// simulatedPath is a first-in, first-out link that a window keeps as full as it may.
type simulatedPath struct {
	bytesPerSecond float64
	base           time.Duration
	// Each delivery is noticed up to maxProcessorDelay late.
	maxProcessorDelay time.Duration
	// meanJitter is a random delay that no window causes, like that of a tunnel on a busy machine.
	meanJitter        time.Duration
	isUrgent          bool
	random            *rand.Rand
	now, linkFreeTime time.Time
	messages          []simulatedMessage
	usedBytes         int
}

type simulatedMessage struct {
	byteCount   int
	arrivalTime time.Time
	sample      transport.RoundTrip
}

// run returns the share of the link that was used and the mean queue delay.
func (p *simulatedPath) run(w *window, duration time.Duration) (utilization float64, meanDelay time.Duration) {
	var deliveredBytes, messageCount int
	for endTime := p.now.Add(duration); p.now.Before(endTime); messageCount++ {
		for p.usedBytes < w.limitBytes {
			byteCount, delay := w.getBatchBytes(), max(p.linkFreeTime.Sub(p.now), 0)
			p.linkFreeTime = p.now.Add(delay + time.Duration(float64(byteCount)/p.bytesPerSecond*float64(time.Second)))
			jitter := time.Duration(p.random.ExpFloat64() * float64(p.meanJitter))
			sample := transport.RoundTrip{SendTime: p.now, Base: p.base, QueueDelay: delay + jitter}
			p.messages = append(p.messages, simulatedMessage{byteCount, p.linkFreeTime.Add(p.base + jitter), sample})
			p.usedBytes += byteCount
		}
		w.round.isLimiting, w.round.isUrgent = true, p.isUrgent
		next := p.messages[0]
		if next.arrivalTime.After(p.now) {
			p.now = next.arrivalTime.Add(time.Duration(p.random.Int64N(int64(p.maxProcessorDelay) + 1)))
		}
		w.observeDelivery(p.now, next.byteCount, next.sample)
		p.messages, p.usedBytes = p.messages[1:], p.usedBytes-next.byteCount
		deliveredBytes, meanDelay = deliveredBytes+next.byteCount, meanDelay+next.sample.QueueDelay
	}
	return float64(deliveredBytes) / p.bytesPerSecond / duration.Seconds(), meanDelay / time.Duration(messageCount)
}

func drawPath(t *rapid.T) *simulatedPath {
	return &simulatedPath{
		bytesPerSecond: rapid.Float64Range(12e6, 125e6).Draw(t, "bytesPerSecond"),
		base:           time.Duration(rapid.IntRange(50, 10_000).Draw(t, "baseMicroseconds")) * time.Microsecond,
		random:         rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)),
		now:            time.Unix(1, 0),
	}
}

func TestWindowFillsALinkWithAShortQueue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		path, w := drawPath(t), newWindow()
		// The second rate is that of a link which other traffic has begun to share.
		for _, bytesPerSecond := range []float64{path.bytesPerSecond, max(path.bytesPerSecond/4, 12e6)} {
			path.bytesPerSecond = bytesPerSecond
			path.run(&w, 2*peakRateHalfLife)
			utilization, meanDelay := path.run(&w, time.Second)
			require.Greater(t, utilization, 0.95)
			require.Less(t, meanDelay, 2*targetDelay)
		}
	})
}

func TestBusyProcessorDoesNotCollapseTheWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		path, w := drawPath(t), newWindow()
		path.maxProcessorDelay = 20 * time.Millisecond
		path.run(&w, time.Second)
		utilization, meanDelay := path.run(&w, 3*time.Second)
		require.Greater(t, utilization, 0.6)
		require.Less(t, meanDelay, 3*targetDelay)
	})
}

func TestJitterDoesNotCollapseTheWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		path, w := drawPath(t), newWindow()
		path.bytesPerSecond, path.meanJitter = 125e6, 5*time.Millisecond
		path.run(&w, 4*peakRateHalfLife)
		utilization, _ := path.run(&w, 3*time.Second)
		require.Greater(t, utilization*path.bytesPerSecond, 15e6)
	})
}

func TestUrgentChunksKeepTheirRateUnderJitterThatStopsFills(t *testing.T) {
	const seedCount = 20
	measureUtilization := func(isUrgent bool) (mean float64) {
		for seed := range uint64(seedCount) {
			w, path := newWindow(), simulatedPath{
				bytesPerSecond: 125e6, base: 2 * time.Millisecond, meanJitter: 10 * time.Millisecond, isUrgent: isUrgent,
				random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1, 0),
			}
			utilization, _ := path.run(&w, 2*time.Second)
			mean += utilization / seedCount
		}
		return mean
	}
	require.Greater(t, measureUtilization(true), 0.4)
	require.Less(t, measureUtilization(false), 0.1)
}

func TestUrgentChunksFillALinkWithAShortQueue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		path, w := drawPath(t), newWindow()
		path.isUrgent = true
		path.run(&w, time.Second)
		utilization, meanDelay := path.run(&w, time.Second)
		require.Greater(t, utilization, 0.95)
		require.Less(t, meanDelay, 3*targetDelay)
	})
}

func TestBothWindowsTellUrgentRoundsFromFills(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		openRound := window{limitBytes: initialWindowBytes, round: round{startTime: time.Now().Add(time.Hour)}}
		receiver := receiveWindow{window: openRound}
		receiver.observeReplies(time.Now(), []*wire.ChunkReply{{Stored: []byte{1}}}, isUrgent, transport.RoundTrip{})
		require.Equal(t, isUrgent, receiver.round.isUrgent)

		sender := sendWindow{window: openRound}
		reservation := sender.acquire(new(atomicPriority))
		sender.commit(reservation, 1, isUrgent)
		sender.acknowledge(transport.RoundTrip{SendTime: reservation.sendTime})
		require.Equal(t, isUrgent, sender.round.isUrgent)
	}
}

func TestLaterAcknowledgementReleasesADeadReadersMessage(t *testing.T) {
	w := sendWindow{window: newWindow()}
	w.roundTrip = time.Hour // No reservation expires.
	var reservations [2]*sendReservation
	for index := range reservations {
		reservations[index] = w.acquire(new(atomicPriority))
		require.True(t, w.commit(reservations[index], initialWindowBytes/2, false))
	}
	w.acknowledge(transport.RoundTrip{SendTime: reservations[1].sendTime})
	usedBytes, _ := w.sumReservationsLocked(time.Now())
	require.Zero(t, usedBytes)
}

func TestSendWindowOutlivesUnacknowledgedMessages(t *testing.T) {
	w := sendWindow{window: newWindow()}
	startTime := time.Now()
	for range 3 {
		reservation := w.acquire(new(atomicPriority))
		w.commit(reservation, initialWindowBytes, false)
	}
	require.GreaterOrEqual(t, time.Since(startTime), 2*minReservationDuration)
}

func TestSlowReadersDoNotStopManyOthers(t *testing.T) {
	const messageBytes = minWindowBytes / batchesPerWindow
	for readerCount, expectedBytes := range map[int]int{maxFewWaiterCount: minWindowBytes, 2000: maxWindowBytes} {
		w, priority := sendWindow{window: window{limitBytes: minWindowBytes, roundTrip: time.Hour}}, new(atomicPriority)
		granted := make(chan *sendReservation, readerCount)
		w.mu.Lock()
		for range readerCount {
			w.waiters = append(w.waiters, sendWaiter{priority, granted})
		}
		w.admitLocked(time.Now()) // No reader acknowledges.
		w.timer.Stop()
		w.mu.Unlock()
		require.Len(t, granted, expectedBytes/messageBytes)
	}
}

// queueFlow queues count bulk requests at a peer that never connects.
func queueFlow(client *Client, query Query, count int) *Peer {
	peer := &Peer{client: client}
	peer.fault, peer.bulk = lane{peer: peer}, lane{peer: peer, isBulk: true}
	for index := range count {
		query.Hash, query.IsBulk = chunk.Hash{byte(index), byte(index >> 8)}, true
		peer.Send(query)
	}
	return peer
}

func TestReceiveWindowIsSharedByFlowsAndOrdersThemByUrgency(t *testing.T) {
	client, now := NewClient(ClientConfig{Congestion: new(Congestion), Listener: make(recorder)}), time.Now()
	release := func(now time.Time, peers ...*Peer) (counts []int) {
		client.mu.Lock()
		defer client.mu.Unlock()
		client.window.releaseBatches(now)
		for _, peer := range peers {
			counts = append(counts, peer.bulk.releasedCount)
		}
		return counts
	}
	fill := queueFlow(client, Query{Flow: 1, Level: 2, Priority: PriorityBackground}, 1000)
	windowCount := release(now, fill)[0]
	require.InDelta(t, initialWindowBytes, windowCount*initialChunkBytes, initialWindowBytes/2)

	otherFill, relay := queueFlow(client, Query{Flow: 2, Level: 2, Priority: PriorityBackground}, 1000), queueFlow(client, Query{Level: 1, Priority: PriorityBackground}, 2)
	workingSet := queueFlow(client, Query{Flow: 3, Level: 2}, 10)
	require.Equal(t, []int{windowCount, 0, 2, 10}, release(now, fill, otherFill, relay, workingSet))
	require.Equal(t, []int{windowCount, windowCount}, release(now.Add(minReservationDuration), fill, otherFill), "fills take turns, a window at a time")
}
