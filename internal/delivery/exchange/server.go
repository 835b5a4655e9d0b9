// Package exchange implements the chunk protocol that hosts speak to each other and to the origin.
//
// A reader has two connections to a server. Faults and probes use one, and are sent at once. Bulk
// requests and their replies use the other, in batches. Each node limits the bulk bytes that it has
// requested, and those that it has sent, by a window that follows the observed queue delay, which keeps
// its link's queue short however many nodes it talks to. A reader that waits probes the server, so it can
// tell a server that is itself waiting from one that is dead or cut off.
package exchange

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Service names a kind of server.
type Service string

// The services.
const (
	HostService  Service = "host-chunks"
	StoreService Service = "store-chunks"
)

// GetLaneName returns the frame service of the fault connection or the bulk connection.
func (s Service) GetLaneName(isBulk bool) string {
	if isBulk {
		return string(s) + "/bulk"
	}
	return string(s) + "/fault"
}

// Conn is a *transport.FrameConn, or its model in a simulation.
type Conn interface {
	Send(message proto.Message) error
	Receive(message proto.Message) (transport.RoundTrip, error)
	IsWritable() bool
	Close()
}

// Server answers exchanges.
type Server struct {
	// Handle is called with the requests of each message. It must not block, and must eventually cause a
	// call of Request.Enqueue for each.
	Handle func([]Request)
	// LoadConcurrency is the number of load functions that run at once for a connection. Above one, they
	// are taken to be slow, and each reply is sent as soon as it is loaded.
	LoadConcurrency int
	// HasFastLoads is set if load functions wait for nothing but the local disk. The goroutine that has read
	// a fault then loads and sends its reply, while the reader's probes wait, and fill loads use runFillWork.
	HasFastLoads bool
	// MeasureUtilization, if set, tells the readers of bulk chunks how busy this node is.
	MeasureUtilization func() float64
	// IsIdle is as in a ClientConfig.
	IsIdle func() bool

	window           sendWindow
	initializeWindow sync.Once
}

// Request is a reader's request for one chunk.
type Request struct {
	Hash, Version chunk.Hash
	// Reader is the address of the reader.
	Reader string
	Level  uint32
	IsBulk bool
	// IsDirect asks for the route with the fewest hops.
	IsDirect bool
	Priority Priority
	Report   *wire.ReaderReport

	session *serverConn
}

// Load produces a reply when its turn to be sent has come. It returns nil to postpone the reply until
// the next call of Enqueue. It may put the chunk at the start of buffer, which is reused after the reply is sent.
type Load func(ctx context.Context, buffer []byte) *wire.ChunkReply

// loadBuffer holds the chunks of one bulk message, so that serving them leaves no garbage.
type loadBuffer [maxBatchBytes * 3 / 2]byte

var loadBufferPool = sync.Pool{New: func() any { return new(loadBuffer) }}

// Register makes endpoint serve the connections of service.
func (s *Server) Register(endpoint *transport.Endpoint, service Service) {
	for _, isBulk := range []bool{false, true} {
		endpoint.RegisterFrames(service.GetLaneName(isBulk), func(conn *transport.FrameConn) { s.Serve(conn, isBulk) })
	}
}

// Serve answers one connection until it fails. It ignores the errors of Send, after which Receive fails too.
func (s *Server) Serve(conn Conn, isBulk bool) {
	s.initializeWindow.Do(func() { s.window.window = newWindow() })
	current := s.newServerConn(isBulk)
	defer current.close()
	current.isInline = s.HasFastLoads && !isBulk
	current.sendNext = func() {
		var buffer []byte
		if isBulk {
			pooled := loadBufferPool.Get().(*loadBuffer)
			defer loadBufferPool.Put(pooled)
			buffer = pooled[:]
		}
		if message := s.loadMessage(current, buffer); len(message.Replies) > 0 || message.NeedsAcknowledgement {
			_ = conn.Send(message)
		}
	}
	for {
		var message wire.ChunkRequests
		roundTrip, err := conn.Receive(&message)
		if err != nil {
			return
		}
		if isBulk {
			s.window.acknowledge(roundTrip)
		}
		if message.Probe {
			// The acknowledgement measures the base round trip of a new bulk connection.
			_ = conn.Send(&wire.ChunkReplies{NeedsAcknowledgement: isBulk})
		}
		if current.handleMessage(&message) != nil {
			return
		}
	}
}

func (s *Server) loadMessage(from *serverConn, buffer []byte) *wire.ChunkReplies {
	message := &wire.ChunkReplies{}
	if s.LoadConcurrency > 1 {
		message.Replies = from.loadReplies(buffer, 0)
	} else if !from.isBulk {
		message.Replies = from.loadReplies(buffer, chunk.Size)
	}
	if from.isBulk {
		reservation := s.window.acquire(&from.priority)
		priority := from.priority.load()
		isUrgent := priority != PriorityBackground || s.IsIdle != nil && s.IsIdle()
		if s.LoadConcurrency <= 1 {
			runFillWork(priority != PriorityAwaited && s.HasFastLoads, func() {
				message.Fill = from.priority.load() != PriorityAwaited
				message.Replies = from.loadReplies(buffer, reservation.byteCount)
			})
		}
		if s.MeasureUtilization != nil {
			utilization := float32(s.MeasureUtilization())
			for _, reply := range message.Replies {
				reply.Utilization = max(reply.Utilization, utilization)
			}
		}
		message.NeedsAcknowledgement = s.window.commit(reservation, sumStoredBytes(message.Replies), isUrgent)
	}
	return message
}

// fillSlots leaves half of the scheduler's processors free of fill work. The Go runtime polls the network only
// on an idle processor, or every 10 ms, so a fault would otherwise wait for every fill message that has arrived.
var fillSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// runFillWork calls work, which must not wait for another node, within the share of fills if isFill is set.
func runFillWork(isFill bool, work func()) {
	if isFill {
		fillSlots <- struct{}{}
		defer func() { <-fillSlots }()
	}
	work()
}

func sumStoredBytes(replies []*wire.ChunkReply) (byteCount int) {
	for _, reply := range replies {
		byteCount += len(reply.Stored)
	}
	return byteCount
}
