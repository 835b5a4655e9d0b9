package network

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A snapshot closes connections, so it waits for the requests that threads have in progress. The relay cannot see where a
// reply ends, or tell one from a TLS session ticket, so it judges by silence. See journal/unawaited-initialization.md.
const (
	// connectGracePeriod lets a thread open its first connection, or its next one.
	connectGracePeriod = 100 * time.Millisecond
	// An open connection is active for quietPeriod after the relay or the sandbox has read its latest bytes.
	quietPeriod = 2 * time.Second
	// replyTimeout bounds the wait for a reply, which a write need not have.
	replyTimeout = 5 * time.Second
	// After activityTimeout only unanswered requests count, so that the wait ends between two heartbeats.
	activityTimeout    = 10 * time.Second
	requestWaitTimeout = 20 * time.Second

	requestPollInterval = 5 * time.Millisecond
	// One poll counts for at most maxRequestPollTime, so that a pause of the host expires no timeout.
	maxRequestPollTime = 50 * time.Millisecond
)

// trafficState describes the bytes that a relay has read.
type trafficState struct {
	readCount uint64
	// unansweredRead is the readCount of the sandbox's first bytes since the server's latest, or 0 without any.
	unansweredRead uint64
	// unreadBytes is the length of the receive queue of the sandbox's socket. Only sampleTraffic sets it.
	unreadBytes uint32
}

type trafficRecorder struct {
	mu    sync.Mutex
	state trafficState
}

func (r *trafficRecorder) recordRequest() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state.readCount++
	if r.state.unansweredRead == 0 {
		r.state.unansweredRead = r.state.readCount
	}
}

func (r *trafficRecorder) recordReply() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.state = trafficState{readCount: r.state.readCount + 1}
}

func (r *trafficRecorder) getState() trafficState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

// trafficSample describes a sandbox's egress at one instant.
type trafficSample struct {
	states       map[*connection]trafficState
	endedCount   uint64
	isConnecting bool
}

func (n *Network) sampleTraffic() trafficSample {
	f := n.openedForwarder.Load()
	if f == nil {
		return trafficSample{}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	sample := trafficSample{map[*connection]trafficState{}, f.endedCount, len(f.slots) > len(f.connections)}
	for c := range f.connections {
		state := c.traffic.getState()
		_ = f.namespace.run(func() (err error) { // fails if the sandbox has closed its socket
			state.unreadBytes, err = c.querySandboxSocket(unreadBytesOffset)
			return err
		})
		sample.states[c] = state
	}
	return sample
}

// observedTraffic has the times at which the fields of trafficState last changed.
type observedTraffic struct {
	trafficState
	readAt, requestedAt time.Duration
}

// RequestWaiter waits for the requests that a sandbox has in progress. It is safe for concurrent use.
type RequestWaiter struct {
	network *Network

	mu sync.Mutex // held during a wait
	// elapsedTime is the sum of all waits, and the clock of the other times.
	elapsedTime    time.Duration
	graceStartedAt time.Duration
	endedCount     uint64
	observed       map[*connection]observedTraffic
}

// NewRequestWaiter returns a waiter whose waits take at most requestWaitTimeout together.
func (n *Network) NewRequestWaiter() *RequestWaiter { return &RequestWaiter{network: n} }

// WaitForRequests returns when no request seems to be in progress, ctx has ended or the network is closed.
// A later call takes only connectGracePeriod unless there has been traffic since.
func (w *RequestWaiter) WaitForRequests(ctx context.Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	n := w.network
	w.graceStartedAt = w.elapsedTime
	for len(n.allowlist.rules) > 0 && ctx.Err() == nil && !n.isClosed.Load() && w.observeSample(n.sampleTraffic()) {
		start := time.Now()
		time.Sleep(requestPollInterval)
		w.elapsedTime += min(time.Since(start), maxRequestPollTime)
	}
}

// IsReplyInProgress is for a snapshot of the stopped sandbox. It reports whether a wait has run, and the connection between the sandbox's
// addresses local and peer is still active, or its server has paused while a thread is blocked in a read.
func (w *RequestWaiter) IsReplyInProgress(local, peer netip.AddrPort, hasBlockedReader bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.network.openedForwarder.Load()
	if f == nil || w.elapsedTime == 0 {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for c := range f.connections {
		if isSameAddress(c.inner.RemoteAddr(), local) && isSameAddress(c.inner.LocalAddr(), peer) {
			traffic := w.observed[c]
			isActive := c.traffic.getState().readCount != traffic.readCount || (traffic.readCount > 0 && w.elapsedTime-traffic.readAt < quietPeriod)
			return isActive || (hasBlockedReader && traffic.readCount > 0)
		}
	}
	return false
}

func isSameAddress(actual net.Addr, expected netip.AddrPort) bool {
	address := actual.(*net.TCPAddr).AddrPort()
	return address.Addr().Unmap() == expected.Addr() && address.Port() == expected.Port()
}

func (w *RequestWaiter) observeSample(sample trafficSample) (mustWait bool) {
	now := w.elapsedTime
	if sample.isConnecting || sample.endedCount != w.endedCount {
		w.graceStartedAt = now
	}
	isActive, hasUnansweredRequest := now-w.graceStartedAt < connectGracePeriod, false
	observed := map[*connection]observedTraffic{}
	for c, state := range sample.states {
		traffic, isKnown := w.observed[c]
		if !isKnown || state != traffic.trafficState {
			traffic.readAt = now
		}
		if state.unansweredRead != traffic.unansweredRead {
			traffic.requestedAt = now
		}
		traffic.trafficState = state
		observed[c] = traffic
		isActive = isActive || now-traffic.readAt < quietPeriod
		hasUnansweredRequest = hasUnansweredRequest || (state.unansweredRead != 0 && now-traffic.requestedAt < replyTimeout)
	}
	w.observed, w.endedCount = observed, sample.endedCount
	return (isActive && now < activityTimeout) || (hasUnansweredRequest && now < requestWaitTimeout)
}
