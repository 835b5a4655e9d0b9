package exchange

import (
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	initialChunkBytes = 8 << 10
	// minChunkBytes keeps a run of tiny chunks from releasing a large number of requests for ordinary ones.
	minChunkBytes = 4 << 10
	// chunkSizeMemory is the number of recent chunks whose mean size is expected of the next.
	chunkSizeMemory = 64
	// Searches for versions without demand gather for searchLingerDelay. They ask the same servers, and so share their messages.
	// Their replies are mostly misses, which take no room in the window.
	searchLingerDelay = 100 * time.Millisecond
)

// receiveWindow releases a client's bulk requests, a batch for one server at a time, as fast as the
// client's link carries the replies. Client.mu guards it.
//
// A server that lacks a chunk requests it at a lower level, so a request waits only for those of its own
// and lower levels. Otherwise two hosts could fill their windows with requests that wait for each other.
// Likewise it waits for none that goes after it by its Priority.
type receiveWindow struct {
	window
	meanChunkBytes float64
	// flows take turns, and so do the servers of a flow.
	flows        []*flow
	reservations []*receiveReservation // oldest first
	timer        *time.Timer
}

// flow holds queued requests that are sent in order.
type flow struct {
	flowKey
	notBefore time.Time
	peers     []*Peer
	queues    map[*Peer][]*openQuery
}

type flowKey struct {
	id          uint64
	level       uint32
	priority    Priority
	isLingering bool
}

// receiveReservation is the share of the window of one batch.
type receiveReservation struct {
	startTime time.Time
	flowKey
	openCount int
}

func (w *receiveWindow) enqueue(peer *Peer, query *openQuery) {
	key := flowKey{id: query.Flow, level: query.Level, priority: query.Priority}
	if query.IsSearch && query.Priority == PriorityBackground {
		key.id, key.isLingering = 0, true
	}
	index := slices.IndexFunc(w.flows, func(queued *flow) bool { return queued.flowKey == key })
	if index < 0 {
		index = 0
		w.flows = slices.Insert(w.flows, 0, &flow{flowKey: key, queues: map[*Peer][]*openQuery{}})
		if key.isLingering {
			w.flows[0].notBefore = time.Now().Add(searchLingerDelay)
		}
	}
	target := w.flows[index]
	if target.queues[peer] == nil {
		target.peers = append(target.peers, peer)
	}
	target.queues[peer] = append(target.queues[peer], query)
}

// releaseBatches passes queued requests to their connections while there is room. It returns how long
// until an expiring reservation may make more, or zero if no request is left.
func (w *receiveWindow) releaseBatches(now time.Time) time.Duration {
	reservationDuration := w.getReservationDuration()
	w.reservations = slices.DeleteFunc(w.reservations, func(reservation *receiveReservation) bool {
		return reservation.openCount == 0 || now.Sub(reservation.startTime) >= reservationDuration
	})
	for len(w.flows) > 0 {
		index := slices.IndexFunc(w.flows, func(queued *flow) bool {
			return !now.Before(queued.notBefore) && (queued.isLingering || w.hasRoom(queued.flowKey))
		})
		if index < 0 {
			return w.getReleaseDelay(now)
		}
		next := w.flows[index]
		w.releaseBatch(next, now)
		if w.flows = slices.Delete(w.flows, index, index+1); len(next.peers) > 0 {
			w.flows = append(w.flows, next)
		}
	}
	return 0
}

// getReleaseDelay is called when no flow can be released.
func (w *receiveWindow) getReleaseDelay(now time.Time) time.Duration {
	delay := time.Duration(math.MaxInt64)
	for _, queued := range w.flows {
		dueTime := queued.notBefore
		if !now.Before(dueTime) {
			w.round.isLimiting, dueTime = true, w.reservations[0].startTime.Add(w.getReservationDuration())
		}
		delay = min(delay, dueTime.Sub(now))
	}
	return delay
}

func (w *receiveWindow) estimateChunkBytes() int { return max(int(w.meanChunkBytes), minChunkBytes) }

func (w *receiveWindow) hasRoom(key flowKey) bool {
	openCount := 0
	for _, reservation := range w.reservations {
		if reservation.level <= key.level && reservation.priority <= key.priority {
			openCount += reservation.openCount
		}
	}
	return openCount*w.estimateChunkBytes() < w.limitBytes
}

func (w *receiveWindow) releaseBatch(from *flow, now time.Time) {
	peer := from.peers[0]
	queue, reservation := from.queues[peer], &receiveReservation{startTime: now, flowKey: from.flowKey}
	batchBytes := w.getBatchBytes()
	if from.priority != PriorityAwaited {
		batchBytes = w.getFillBatchBytes(from.priority)
	}
	// A remainder of up to half a batch is not worth a message of its own.
	count := batchBytes/w.estimateChunkBytes() + 1
	if len(queue) <= count+count/2 || from.isLingering {
		count = len(queue)
	}
	for _, query := range queue[:count] {
		if peer.bulk.queries[query.Hash] == query {
			query.reservation = reservation
			reservation.openCount++
			peer.bulk.releaseLocked(query)
		}
	}
	if reservation.openCount > 0 && !from.isLingering && peer.loadHealth() == Healthy {
		w.reservations = append(w.reservations, reservation)
	}
	if from.peers = from.peers[1:]; count < len(queue) {
		from.peers, from.queues[peer] = append(from.peers, peer), queue[count:]
	} else {
		delete(from.queues, peer)
	}
}

func (w *receiveWindow) observeReplies(now time.Time, replies []*wire.ChunkReply, isUrgent bool, sample transport.RoundTrip) {
	byteCount := 0
	for _, reply := range replies {
		if len(reply.Stored) > 0 {
			byteCount += len(reply.Stored)
			w.meanChunkBytes += (float64(len(reply.Stored)) - w.meanChunkBytes) / chunkSizeMemory
		}
	}
	if byteCount > 0 {
		w.round.isUrgent = w.round.isUrgent || isUrgent
		w.observeDelivery(now, byteCount, sample)
	}
}
