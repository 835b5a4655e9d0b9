package calls

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"

	"github.com/burst-runtime/burst/internal/host/calls/receipt"
)

var (
	errParallelCall = errors.New("an identical call was unanswered")
	// These two say why a call may be a retry or a new call.
	errPartlyReadAnswer   = errors.New("the handler has read only a part of an identical call's answer while the host stalled")
	errOtherClientContext = errors.New("it has the Payload of an unanswered call and another ClientContext")
)

// requestHash is the value of wire.JournalCall.RequestHash.
type requestHash [16]byte

// series numbers the calls of one run that have the same requestHash. Calls that differ are in different series,
// so their order does not matter. Identical ones have different results, so their order must not be a race.
//
// Invariants:
//   - A call's index is the number of answers before it, so it depends only on what the handler has seen. A handler
//     that gives up and calls again thus joins its first call, unless the client context differs.
//   - At most one call of the series is unanswered, so the IDs that the shards know have no gaps.
//   - The tries of an answered call keep its index.
//   - The last answer does not count if its client has not read it. If the client may have used a prefix of it, the next
//     call gets no index.
type series struct {
	mu sync.Mutex
	// indexes has the index of each answered call, by the ID that its SDK sends with every try.
	indexes map[string]int
	// open is the unanswered call, or nil.
	open *openCall
	// lastCallID is the last answered call, and lastReceipt that of its latest try.
	lastCallID  string
	lastReceipt *receipt.Answer
	// isLastAborted is set if the host has aborted that call's answer, of which the client may have used a prefix.
	isLastAborted bool
	// firstRequest has begun the call with firstRequestIndex, which is the highest index so far, or -1.
	firstRequest      callRequest
	firstRequestIndex int
}

// callRequest describes a try. Its callID is equal in an SDK's retries of one call.
type callRequest struct {
	callID string
	// contextHash is the result of hashClientContext.
	contextHash [sha256.Size]byte
}

type openCall struct {
	callID   string
	tryCount int
	// ended is closed when the call is answered, or its last try has ended.
	ended chan struct{}
}

// try is one request of a call.
type try struct {
	series  *series
	callID  string
	index   int
	receipt *receipt.Answer
	// call is nil if the call was answered before this try.
	call *openCall
}

func newSeries() *series { return &series{indexes: map[string]int{}, firstRequestIndex: -1} }

// beginTry waits while another call is unanswered, because its client may have given up without the host having
// noticed yet. If that call is answered, the two were parallel, which only mayBeParallel allows. The error is errParallelCall,
// errPartlyReadAnswer, errOtherClientContext, or context.Canceled if the client is gone. Without one, the try's end must follow. answerReceipt may be nil.
func (s *series) beginTry(ctx context.Context, request callRequest, mayBeParallel bool, answerReceipt *receipt.Answer) (*try, error) {
	callID := request.callID
	s.mu.Lock()
	defer s.mu.Unlock()
	for firstIndex := len(s.indexes); ctx.Err() == nil; {
		if index, isAnswered := s.indexes[callID]; isAnswered {
			if callID == s.lastCallID {
				s.lastReceipt = answerReceipt
			}
			return &try{series: s, callID: callID, index: index}, nil
		} else if s.isLastAborted && callID != s.lastCallID && !mayBeParallel {
			return nil, errPartlyReadAnswer
		} else if s.open == nil && s.lastReceipt.IsUnread() {
			if s.lastReceipt.HasReadPrefix() && !mayBeParallel {
				return nil, errPartlyReadAnswer
			}
			delete(s.indexes, s.lastCallID)
			s.lastReceipt, firstIndex = nil, min(firstIndex, len(s.indexes))
		}
		if len(s.indexes) > 0 && answerReceipt.IsUnread() { // The last answer may have gone to the retry of this request.
			return nil, context.Canceled
		} else if len(s.indexes) > firstIndex && !mayBeParallel {
			return nil, errParallelCall
		} else if s.open == nil {
			if s.firstRequestIndex != len(s.indexes) {
				s.firstRequest, s.firstRequestIndex = request, len(s.indexes)
			} else if callID != s.firstRequest.callID && request.contextHash != s.firstRequest.contextHash {
				return nil, errOtherClientContext
			}
			s.open = &openCall{callID: callID, ended: make(chan struct{})}
		}
		if s.open.callID == callID {
			s.open.tryCount++
			return &try{series: s, callID: callID, index: len(s.indexes), receipt: answerReceipt, call: s.open}, nil
		}
		ended := s.open.ended
		s.mu.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
		}
		s.mu.Lock()
	}
	return nil, context.Canceled
}

func (t *try) markAnswered() {
	s := t.series
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.call != nil && s.open == t.call {
		s.indexes[t.callID], s.lastCallID, s.lastReceipt, s.isLastAborted = t.index, t.callID, t.receipt, false
		s.closeOpenLocked()
	}
}

// end takes back the answer if isAborted is set, unless a later call has begun.
func (t *try) end(isAborted bool) {
	s := t.series
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.call == nil {
		return
	}
	t.call.tryCount--
	switch index, isAnswered := s.indexes[t.callID]; {
	case t.call.tryCount > 0:
	case s.open == t.call:
		s.closeOpenLocked()
	case isAborted && isAnswered && s.open == nil && index == len(s.indexes)-1:
		delete(s.indexes, t.callID)
		s.isLastAborted = t.receipt.MayUsePrefix()
	}
}

func (s *series) hasUnreadAnswer() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastReceipt.IsUnread()
}

func (s *series) closeOpenLocked() {
	close(s.open.ended)
	s.open = nil
}
