package transport

import (
	"encoding/binary"
	"sync"
	"time"
)

const (
	// baseLifetime is how long the shortest round trip of a connection is remembered, at least.
	baseLifetime = time.Minute
	// maxHoldTime excludes a sample in which the drift between the two clocks may exceed 0.1 ms.
	maxHoldTime = time.Second
)

// clockOrigin is the zero of the times in this process's frames.
var clockOrigin = time.Now()

// RoundTrip is the time that a frame, and the last one that its sender had received, spent between the
// two nodes. It excludes the time that either process took to read or answer, so busy processors do not raise it.
// The zero value is no measurement.
type RoundTrip struct {
	// SendTime is when this node sent the first of the two frames.
	SendTime time.Time
	// Base is the shortest recent round trip, and QueueDelay is by how much this one exceeded it.
	Base, QueueDelay time.Duration
}

// roundTripMeter measures round trips as NTP does, without a common clock.
type roundTripMeter struct {
	mu sync.Mutex
	// The last frame received: its send time on the peer's clock, and its arrival time on this node's.
	peerSendTime uint64
	arrivalTime  time.Time
	// bases holds the shortest round trip since baseTime, and that of the period before.
	bases    [2]time.Duration
	baseTime time.Time
}

// encodeTimes writes the send time, the send time of the last frame received, and the time since its arrival.
func (m *roundTripMeter) encodeTimes(header []byte, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	binary.LittleEndian.PutUint64(header, uint64(now.Sub(clockOrigin)))
	binary.LittleEndian.PutUint64(header[8:], m.peerSendTime)
	binary.LittleEndian.PutUint64(header[16:], uint64(now.Sub(m.arrivalTime)))
}

func (m *roundTripMeter) decodeTimes(header []byte, arrivalTime time.Time) RoundTrip {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peerSendTime, m.arrivalTime = binary.LittleEndian.Uint64(header), arrivalTime
	echoedTime, holdTime := time.Duration(binary.LittleEndian.Uint64(header[8:])), time.Duration(binary.LittleEndian.Uint64(header[16:]))
	if echoedTime == 0 || holdTime > maxHoldTime {
		return RoundTrip{}
	}
	sendTime := clockOrigin.Add(echoedTime)
	sample := max(arrivalTime.Sub(sendTime)-holdTime, 0)
	if m.baseTime.IsZero() {
		m.bases, m.baseTime = [2]time.Duration{sample, sample}, arrivalTime
	} else if arrivalTime.Sub(m.baseTime) > baseLifetime {
		m.bases, m.baseTime = [2]time.Duration{sample, m.bases[0]}, arrivalTime
	}
	m.bases[0] = min(m.bases[0], sample)
	base := min(m.bases[0], m.bases[1])
	return RoundTrip{SendTime: sendTime, Base: base, QueueDelay: sample - base}
}
