package calls

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/burst-runtime/burst/internal/gateway/lambdaapi"
	"github.com/burst-runtime/burst/internal/host/connreset"
)

// A client's timeout can expire although the host has written the answer. If the client sends no ID, only the reset of
// that connection tells its retry from the next identical call. See journal/retry-of-an-sdk-without-an-invocation-id.md.

// maxWatcherCount bounds the descriptors that a run holds for connections that its clients leave open. It exceeds the
// number of calls that a sandbox can have unanswered.
const maxWatcherCount = 256

// delivery is what the host knows about the answer to one request without an ID.
type delivery struct {
	watcher *connreset.Watcher
	// isWritten is set if all of an answer has been written.
	isWritten atomic.Bool
}

// watcherSet holds the watchers of one run. The zero value is ready.
type watcherSet struct {
	mu       sync.Mutex
	watchers []*connreset.Watcher
	isClosed bool
}

// add takes over the watcher of a request that has been served.
func (s *watcherSet) add(watcher *connreset.Watcher) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.watchers = append(slices.DeleteFunc(s.watchers, func(w *connreset.Watcher) bool {
		_, isFinal := w.PollReset()
		return isFinal
	}), watcher)
	if s.isClosed || len(s.watchers) > maxWatcherCount {
		s.watchers[0].Close()
		s.watchers = s.watchers[1:]
	}
}

func (s *watcherSet) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.watchers {
		w.Close()
	}
	s.watchers, s.isClosed = nil, true
}

// beginDelivery returns nil unless the call is from a legacy SDK and has a socket.
func beginDelivery(ctx context.Context, call *lambdaapi.NestedCall) (d *delivery, err error) {
	if call.IsLegacySDK {
		var watcher *connreset.Watcher
		if watcher, err = connreset.Watch(ctx); watcher != nil {
			d = &delivery{watcher: watcher}
		}
	}
	return d, err
}

// claimUnreadAnswer returns a try of an answered call whose client has not got the answer, or nil if there is none.
// current becomes that call's delivery.
func (s *series) claimUnreadAnswer(ctx context.Context, current *delivery) (*try, error) {
	s.claimMu.Lock()
	defer s.claimMu.Unlock()
	for callID, d := range s.copyDeliveries() {
		hasEnded, err := d.watcher.WaitForResponse(ctx)
		if err != nil {
			return nil, err
		}
		isReset, isFinal := d.watcher.PollReset()
		index, isAnswered := s.findIndex(callID)
		switch {
		case !isAnswered: // try.end has taken the answer back
			s.setDelivery(callID, nil)
		case hasEnded && (!d.isWritten.Load() || isReset):
			s.setDelivery(callID, current)
			return &try{series: s, callID: callID, index: index}, nil
		case isFinal:
			s.setDelivery(callID, nil)
		}
	}
	return nil, nil
}
