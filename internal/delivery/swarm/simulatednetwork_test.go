package swarm

import (
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// The costs are those of the sale's virtual machines; see journal/slow-owners.md.
const (
	oneWayDelay        = time.Millisecond
	hostBytesPerSecond = 110e6 / 8
	messageCPUTime     = 100 * time.Microsecond
	handshakeCPUTime   = time.Millisecond
	cpuTimePerByte     = 4 * time.Nanosecond
	frameOverheadBytes = 100
)

// simulatedNetwork connects exchanges in a synctest bubble. Each machine has a processor and a link in each direction,
// all first in, first out. A pause stops those, and not the node's timers.
type simulatedNetwork struct {
	machines map[string]*simulatedMachine // by address
	// chunks replaces the bytes of replies, so that all caches share one copy.
	chunks                  map[chunk.Hash][]byte
	messageCount, byteCount atomic.Int64
}

type simulatedMachine struct {
	server         *exchange.Server
	bytesPerSecond float64
	processorCount int

	mu            sync.Mutex
	slowdown      int
	isUnreachable bool
	// The machine alternates between exponentially distributed times of these means, unless they are zero.
	meanPauseDuration, meanRunDuration time.Duration
	random                             *rand.Rand
	pauseStart, pauseEnd               time.Time
	// These are the times at which each resource has finished its queue.
	processorTime, uplinkTime, downlinkTime time.Time
	dialedAddresses                         map[string]bool
}

// skipPauseLocked returns the first time from earliest on at which the machine runs.
func (m *simulatedMachine) skipPauseLocked(earliest time.Time) time.Time {
	for m.meanPauseDuration > 0 && !earliest.Before(m.pauseEnd) {
		m.pauseStart = getLaterTime(m.pauseEnd, earliest.Add(-time.Second)).Add(time.Duration(m.random.ExpFloat64() * float64(m.meanRunDuration)))
		m.pauseEnd = m.pauseStart.Add(time.Duration(m.random.ExpFloat64() * float64(m.meanPauseDuration)))
	}
	if earliest.Before(m.pauseStart) {
		return earliest
	}
	return getLaterTime(earliest, m.pauseEnd)
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// reserveProcessor returns when work of the given CPU time ends.
func (m *simulatedMachine) reserveProcessor(cpuTime time.Duration) time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.processorTime = m.skipPauseLocked(getLaterTime(time.Now(), m.processorTime)).Add(cpuTime * time.Duration(m.slowdown) / time.Duration(m.processorCount))
	return m.processorTime
}

func (m *simulatedMachine) getLinkDurationLocked(byteCount int) time.Duration {
	return time.Duration(float64(byteCount*m.slowdown) / m.bytesPerSecond * float64(time.Second))
}

func (m *simulatedMachine) isReachable() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.isUnreachable
}

func (n *simulatedNetwork) newDialFunc(local *simulatedMachine) exchange.DialFunc {
	return func(ctx context.Context, address, service string) (exchange.Conn, error) {
		remote := n.machines[address]
		local.mu.Lock()
		local.dialedAddresses[address] = true
		local.mu.Unlock()
		if !local.isReachable() || !remote.isReachable() {
			clock.Sleep(ctx, 4*time.Second)
			return nil, net.ErrClosed
		}
		for _, machine := range []*simulatedMachine{remote, local} {
			if !clock.Sleep(ctx, time.Until(machine.reserveProcessor(handshakeCPUTime))+2*oneWayDelay) {
				return nil, net.ErrClosed
			}
		}
		closed := make(chan struct{})
		closeBoth := sync.OnceFunc(func() { close(closed) })
		var ends [2]simulatedConn
		for index, machine := range []*simulatedMachine{local, remote} {
			ends[index] = simulatedConn{network: n, machine: machine, other: &ends[1-index], closed: closed, closeBoth: closeBoth, arrived: make(chan struct{}, 1)}
		}
		go remote.server.Serve(&ends[1], strings.HasSuffix(service, "/bulk"))
		return &ends[0], nil
	}
}

// simulatedConn is one end of a connection. The mutex of its machine guards it.
type simulatedConn struct {
	network   *simulatedNetwork
	machine   *simulatedMachine
	other     *simulatedConn
	closed    chan struct{}
	closeBoth func()
	arrived   chan struct{}
	// frames are addressed to this end. The first arrivedCount have an arrival time.
	frames        []*simulatedFrame
	arrivedCount  int
	lastFrame     simulatedFrame
	baseRoundTrip time.Duration
}

type simulatedFrame struct {
	message                              proto.Message
	byteCount                            int
	callTime, departureTime, arrivalTime time.Time
	// echoed is the last frame that the sender had received.
	echoed *simulatedFrame
}

func (f *simulatedFrame) getCPUTime() time.Duration {
	return messageCPUTime + time.Duration(f.byteCount)*cpuTimePerByte
}

func (c *simulatedConn) IsWritable() bool { return true }
func (c *simulatedConn) Close()           { c.closeBoth() }

func (c *simulatedConn) Send(message proto.Message) error {
	if replies, isReply := message.(*wire.ChunkReplies); isReply {
		for _, reply := range replies.Replies {
			if reply.Stored != nil {
				reply.Stored = c.network.chunks[chunk.Hash(reply.Hash)]
			}
		}
	}
	local, remote := c.machine, c.other.machine
	frame := &simulatedFrame{message: message, byteCount: proto.Size(message) + frameOverheadBytes, callTime: time.Now()}
	c.network.messageCount.Add(1)
	c.network.byteCount.Add(int64(frame.byteCount))
	frame.departureTime = local.reserveProcessor(frame.getCPUTime())
	local.mu.Lock()
	frame.echoed = new(c.lastFrame)
	local.uplinkTime = getLaterTime(local.uplinkTime, frame.departureTime).Add(local.getLinkDurationLocked(frame.byteCount))
	delay := time.Until(local.uplinkTime) + oneWayDelay
	local.mu.Unlock()
	if local.isReachable() && remote.isReachable() {
		remote.mu.Lock()
		c.other.frames = append(c.other.frames, frame)
		remote.mu.Unlock()
		time.AfterFunc(delay, c.other.enterDownlink)
	}
	return nil
}

func (c *simulatedConn) enterDownlink() {
	local := c.machine
	local.mu.Lock()
	defer local.mu.Unlock()
	frame := c.frames[c.arrivedCount]
	local.downlinkTime = getLaterTime(time.Now(), local.downlinkTime.Add(local.getLinkDurationLocked(frame.byteCount)))
	frame.arrivalTime = local.skipPauseLocked(local.downlinkTime)
	c.arrivedCount++
	select {
	case c.arrived <- struct{}{}:
	default:
	}
}

func (c *simulatedConn) takeFrame() (frame *simulatedFrame) {
	c.machine.mu.Lock()
	defer c.machine.mu.Unlock()
	if c.arrivedCount > 0 {
		frame, c.frames, c.arrivedCount = c.frames[0], c.frames[1:], c.arrivedCount-1
	}
	return frame
}

func (c *simulatedConn) Receive(message proto.Message) (transport.RoundTrip, error) {
	frame := c.takeFrame()
	for ; frame == nil; frame = c.takeFrame() {
		select {
		case <-c.arrived:
		case <-c.closed:
			return transport.RoundTrip{}, net.ErrClosed
		}
	}
	time.Sleep(time.Until(frame.arrivalTime))
	time.Sleep(time.Until(c.machine.reserveProcessor(frame.getCPUTime())))
	if sent, isReply := frame.message.(*wire.ChunkReplies); isReply {
		replies := sent.Replies // Merge would copy their bytes.
		sent.Replies = nil
		defer func() { message.(*wire.ChunkReplies).Replies = replies }()
	}
	proto.Merge(message, frame.message)
	echoed := frame.echoed
	frame.message, frame.echoed = nil, nil
	c.machine.mu.Lock()
	defer c.machine.mu.Unlock()
	c.lastFrame = *frame
	if frame.callTime.Sub(echoed.arrivalTime) > time.Second {
		return transport.RoundTrip{}, nil
	}
	sample := frame.arrivalTime.Sub(frame.departureTime) + echoed.arrivalTime.Sub(echoed.departureTime)
	if c.baseRoundTrip == 0 || sample < c.baseRoundTrip {
		c.baseRoundTrip = sample
	}
	return transport.RoundTrip{SendTime: echoed.callTime, Base: c.baseRoundTrip, QueueDelay: sample - c.baseRoundTrip}, nil
}
