package dispatch

import (
	"slices"

	"github.com/burst-runtime/burst/internal/store/dispatch/bytebudget"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// A host reports only the size of a large result. The body waits there, where it delays no commit, until the
// byte budget and the disks have room for it.

type outcomeKey struct {
	stream *transport.Stream
	id     uint64
}

// largeResult lasts from its report until it has committed, or its stream or term has ended.
type largeResult struct {
	outcomeKey
	leader    *leader
	function  string
	byteCount int
	// reservation is set once the body has been requested.
	reservation *bytebudget.Reservation
}

// resultQueue holds the results of one function whose bodies have not been requested.
type resultQueue struct {
	results   []*largeResult
	byteCount int
}

func (s *Service) enqueueLargeResult(stream *transport.Stream, outcome *wire.CompleteRequest) {
	key, l := outcomeKey{stream, outcome.Id}, s.findLeader(outcome.Run.GetShard())
	if l == nil {
		return
	}
	// A repeat follows a new term.
	s.finishLargeResult(key, false)
	result := &largeResult{outcomeKey: key, leader: l, function: outcome.Run.Function, byteCount: int(outcome.WithheldBodyBytes)}
	s.largeResults[key] = result
	queue := s.resultQueues[result.function]
	if queue == nil {
		queue = &resultQueue{}
		s.resultQueues[result.function] = queue
	}
	queue.results, queue.byteCount = append(queue.results, result), queue.byteCount+result.byteCount
}

// requestLargeResults asks for the bodies that fit. Functions take turns in the random order of a map.
func (s *Service) requestLargeResults() {
	for function, queue := range s.resultQueues {
		for ; len(queue.results) > 0; queue.results = slices.Delete(queue.results, 0, 1) {
			result := queue.results[0]
			if s.largeResults[result.outcomeKey] == result && !s.requestBody(result) {
				break
			}
			queue.byteCount -= result.byteCount
		}
		if len(queue.results) == 0 {
			delete(s.resultQueues, function)
		}
	}
}

func (s *Service) requestBody(result *largeResult) bool {
	if s.getSpaceVerdict().isReserveReached {
		return false
	}
	if result.reservation = s.budget.Reserve(s.loop.now, result.function, result.byteCount, false); result.reservation == nil {
		return false
	}
	s.loop.send(result.stream, &wire.RunCommands{RequestedBodyIds: []uint64{result.id}})
	return true
}

// hasResultBacklog reports whether a function produces results faster than the store can commit them.
func (s *Service) hasResultBacklog(function string) bool {
	queue := s.resultQueues[function]
	return queue != nil && len(queue.results) > 1 && queue.byteCount > s.budget.GetMaxLargeBytes()
}

// finishLargeResult does nothing for the key of a small result.
func (s *Service) finishLargeResult(key outcomeKey, isCommitted bool) {
	result := s.largeResults[key]
	if result == nil {
		return
	}
	delete(s.largeResults, key)
	if result.reservation != nil {
		s.budget.Release(result.reservation, isCommitted)
		s.requestLargeResults()
	}
}

func (s *Service) dropLargeResults(isDropped func(*largeResult) bool) {
	for key, result := range s.largeResults {
		if isDropped(result) {
			delete(s.largeResults, key)
			if result.reservation != nil {
				s.budget.Release(result.reservation, false)
			}
		}
	}
}
