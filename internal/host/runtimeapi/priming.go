package runtimeapi

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

// Priming runs the handler in the process that is to be saved, as the last part of its initialization. The events are repeated,
// because compilers optimize only what runs often. See journal/first-invocation.md.
const (
	maxPrimeRounds = 200
	// No round begins after primeBudget.
	primeBudget = 3 * time.Second
	// primeNext is where our own bootstraps ask for such an event. Another runtime gets it for its first polls.
	primeNext = "/init/prime"
)

// Priming has the events that a process handles before its snapshot.
type Priming struct {
	// Events need no ID.
	Events []Invocation
	// Count is the number of invocations. If it is 0, it follows from primeBudget and MaxGrowthBytes.
	Count int
	// No round begins once GetUsedBytes has grown by MaxGrowthBytes, or every copy would start with a full /tmp or little memory.
	GetUsedBytes   func() int64
	MaxGrowthBytes int64
}

// primeState is guarded by Session.mu.
type primeState struct {
	startedAt    time.Time
	initialBytes int64
	// timeout is nil unless an event awaits its result.
	timeout *time.Timer
}

// routePriming returns nil for a request that is no part of priming.
func (s *Session) routePriming(method, path string) []byte {
	isPoll := method == http.MethodGet && (path == primeNext || path == string(InvocationNext))
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.priming.timeout != nil && method == http.MethodPost && strings.HasPrefix(path, "/invocation/"):
		s.priming.timeout.Stop()
		s.priming.timeout = nil
		return replyAccepted
	case s.priming.timeout != nil && isPoll:
		return replyInvalidState
	case isPoll && s.state == stateInitializing && s.hasPrimeEventLocked():
		return s.beginPrimeEventLocked()
	case path == primeNext:
		return replyAccepted
	}
	return nil
}

func (s *Session) hasPrimeEventLocked() bool {
	priming, count := s.snapshotOptions.Priming, s.findings.PrimeCount
	switch {
	case len(priming.Events) == 0 || s.findings.HasReport: // a bootstrap observes nothing after its report
		return false
	case priming.Count > 0:
		return count < priming.Count
	case count == 0 || count%len(priming.Events) != 0:
		return true
	}
	return count < maxPrimeRounds*len(priming.Events) && time.Since(s.priming.startedAt) < primeBudget &&
		priming.GetUsedBytes()-s.priming.initialBytes < priming.MaxGrowthBytes
}

func (s *Session) beginPrimeEventLocked() (reply []byte) {
	now, events := time.Now(), s.snapshotOptions.Priming.Events
	if s.findings.PrimeCount == 0 {
		s.priming.startedAt, s.findings.OutputBeforePriming = now, s.TakeInitOutput()
		s.priming.initialBytes = s.snapshotOptions.Priming.GetUsedBytes()
	}
	index := s.findings.PrimeCount % len(events)
	s.findings.PrimeCount++
	invocation := events[index]
	if invocation.ID = fmt.Sprintf("prime-%x-%d", s.priming.startedAt.UnixNano(), s.findings.PrimeCount); len(invocation.Event) == 0 {
		invocation.Event = []byte("{}")
	}
	timeout := max(invocation.Timeout, minHookTimeout)
	s.priming.timeout = time.AfterFunc(timeout, func() {
		s.end(&startError{errorObject{Type: ErrorTypeTimeout, Message: fmt.Sprintf("prime event %d timed out after %.2f seconds", index+1, timeout.Seconds())}})
	})
	return append(formatEventHeader(invocation, now), invocation.Event...)
}
