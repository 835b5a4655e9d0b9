// Package httplimit bounds the connections, requests and buffers that HTTP clients can make a node hold.
//
// Each limit has a rule that keeps one sender from using it up:
//
//   - A request is charged from its headers until its handler returns. A class of requests and an account within it together
//     hold at most twice what remains free, so one account gets half of the memory and one class two thirds.
//   - A signed request that does not fit displaces uploads whose signature cannot be checked yet: only the newest, while its account's old ones prove valid.
//     Those of a sender that has proved an earlier signature stay while they are the minority.
//   - Requests that wait for their client share a smaller limit. Above it, those that have waited longest are aborted, except a share of the oldest.
//   - At the limit of connections, those that have had no request for longest are closed.
//   - At the limit of buffers, the connections with the largest are closed.
//
// Whatever has shown a token is aborted or closed last.
package httplimit

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// Requests get one memoryDivisor'th of a node's memory, connections as much, and buffers half as much.
	memoryDivisor                    = 6
	minRequestBytes, maxRequestBytes = 128 << 20, 8 << 30
	connectionBytes                  = 48 << 10
	maxStalledBytes                  = 128 << 20
	sweepInterval                    = 100 * time.Millisecond
)

// Limits are a node's totals.
type Limits struct {
	RequestBytes, BufferBytes int64
	// StalledBytes bounds the requests that wait for their client, without their responses.
	StalledBytes    int64
	ConnectionCount int
}

// ComputeLimits leaves half of the file descriptors, and over half of the memory, to the node's other work.
func ComputeLimits(memoryBytes int64, descriptorCount uint64) Limits {
	requestBytes := min(max(memoryBytes/memoryDivisor, minRequestBytes), maxRequestBytes)
	return Limits{
		RequestBytes: requestBytes, BufferBytes: requestBytes / 2, StalledBytes: min(requestBytes/4, maxStalledBytes),
		ConnectionCount: int(min(uint64(requestBytes/connectionBytes), descriptorCount/2)),
	}
}

// Limiter is safe for concurrent use.
type Limiter struct {
	limits Limits

	mu             sync.Mutex // guards the fields below, and those of every Reservation
	reservations   map[*Reservation]struct{}
	heldBytes      int64
	bytesByClass   [classCount]int64
	bytesByAccount map[Account]int64
	// uploads has the *Reservation of each ClassSigned request that is reading its body, oldest first.
	uploads list.List
	// backoffEnds has the time until which an account's requests displace only the newest uploads. Only a valid signature adds an entry.
	backoffEnds map[Account]time.Time
	// knownSenders has those that proved a signature most recently.
	knownSenders *simplelru.LRU[senderID, struct{}]
	// hasRefused is set if a request did not fit since the last sweep.
	hasRefused bool
	// Requests with a token have a policy of their own, which the public cannot influence.
	tokenStalls, publicStalls stallPolicy

	connsMu     sync.Mutex // guards conns
	conns       map[*Conn]struct{}
	bufferBytes atomic.Int64
}

// New returns a Limiter, which aborts stalled requests while Run runs.
func New(limits Limits) *Limiter {
	knownSenders, _ := simplelru.NewLRU[senderID, struct{}](maxKnownSenders, nil) // the size is valid
	return &Limiter{
		limits: limits, reservations: map[*Reservation]struct{}{}, bytesByAccount: map[Account]int64{}, backoffEnds: map[Account]time.Time{},
		knownSenders: knownSenders, conns: map[*Conn]struct{}{},
	}
}

// Run returns when ctx ends.
func (l *Limiter) Run(ctx context.Context) {
	for clock.Sleep(ctx, sweepInterval) {
		l.abortStalledRequests()
	}
}

var startTime = time.Now()

// getUptime is a monotonic time that fits an atomic integer. It is never zero.
func getUptime() int64 { return int64(time.Since(startTime)) | 1 }
