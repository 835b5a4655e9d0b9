package exchange

import (
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxInlineCount is the most unanswered requests, 16 kB of hashes, with which a write still fits the socket's buffer.
const maxInlineCount = 512

type openQuery struct {
	Query
	// A bulk query is released by the window, under a reservation, before it is sent.
	isReleased, isSent bool
	reservation        *receiveReservation
	lane               *lane
	// wasConnected is unset if the wait for the reply includes a handshake.
	wasConnected bool
	isLate       bool
	// The query is late one hedge delay after waitTime, which starts as releaseTime.
	releaseTime, waitTime time.Time
}

func (q *openQuery) getClass() int { return getClass(q.lane.isBulk, q.Priority) }

// lane is the reader's side of the fault connection or the bulk connection to a server. Client.mu guards it.
type lane struct {
	peer          *Peer
	isBulk        bool
	conn          Conn // nil while connecting
	queries       map[chunk.Hash]*openQuery
	releasedCount int
	// The next message consists of unsent and outbox.
	unsent []*openQuery
	outbox *wire.ChunkRequests // nil when there is nothing to send
	// hasWriter is set while the lane is in Client.unflushed or a goroutine writes its messages.
	hasWriter bool
}

func (l *lane) addLocked(query Query) *openQuery {
	opened := &openQuery{Query: query, lane: l}
	if l.queries == nil {
		l.queries = map[chunk.Hash]*openQuery{}
	}
	l.queries[query.Hash] = opened
	if l.isBulk {
		l.peer.client.window.enqueue(l.peer, opened)
	} else {
		l.peer.client.faultCount++
		l.releaseLocked(opened)
	}
	return opened
}

// releaseLocked adds a query to the next message.
func (l *lane) releaseLocked(query *openQuery) {
	query.isReleased, query.wasConnected = true, l.conn != nil
	l.peer.client.watchQueryLocked(query)
	if l.releasedCount++; l.releasedCount == 1 {
		l.peer.startWaitLocked(l)
	}
	l.unsent = append(l.unsent, query)
	l.getOutboxLocked()
}

// removeLocked returns nil if no query for hash is open.
func (l *lane) removeLocked(hash chunk.Hash) *openQuery {
	query := l.queries[hash]
	if query == nil {
		return nil
	}
	delete(l.queries, hash)
	if !l.isBulk {
		l.peer.client.faultCount--
	}
	if query.isReleased {
		l.releasedCount--
	}
	if query.reservation != nil {
		query.reservation.openCount--
	}
	return query
}

func (l *lane) cancelLocked(hash chunk.Hash) {
	if query := l.removeLocked(hash); query != nil && query.isSent {
		outbox := l.getOutboxLocked()
		outbox.CancelledHashes = append(outbox.CancelledHashes, hash[:]...)
	}
}

// getOutboxLocked returns the next message, which the next Client.Flush sends.
func (l *lane) getOutboxLocked() *wire.ChunkRequests {
	if l.outbox == nil {
		l.outbox = &wire.ChunkRequests{}
	}
	if !l.hasWriter && l.conn != nil {
		l.hasWriter = true
		l.peer.client.unflushed = append(l.peer.client.unflushed, l)
	}
	return l.outbox
}

// canWriteInlineLocked reports whether the next message can be written without blocking.
func (l *lane) canWriteInlineLocked() bool {
	return l.peer.loadHealth() == Healthy && l.releasedCount <= maxInlineCount && l.conn != nil && l.conn.IsWritable()
}

func (l *lane) writeMessages() {
	client := l.peer.client
	client.mu.Lock()
	defer client.mu.Unlock()
	for l.outbox != nil && l.conn != nil {
		l.writeMessageLocked()
	}
	l.hasWriter = false
}

// writeMessageLocked releases the lock during the write.
func (l *lane) writeMessageLocked() {
	message, conn := l.outbox, l.conn
	var group *wire.ChunkRequest
	var groupOptions Query
	for _, query := range l.unsent {
		if l.queries[query.Hash] != query {
			continue
		}
		options := query.Query
		if options.Hash = (chunk.Hash{}); group == nil || options != groupOptions {
			groupOptions = options
			group = &wire.ChunkRequest{
				Version: query.Version[:], Level: query.Level, Direct: query.IsDirect, Report: query.Report,
				Fill: query.Priority >= PriorityFill, Background: query.Priority == PriorityBackground,
			}
			message.Requests = append(message.Requests, group)
		}
		group.Hashes = append(group.Hashes, query.Hash[:]...)
		query.isSent = true
	}
	l.unsent, l.outbox = nil, nil
	l.peer.client.mu.Unlock()
	defer l.peer.client.mu.Lock()
	_ = conn.Send(message) // Receive reports the failure.
}
