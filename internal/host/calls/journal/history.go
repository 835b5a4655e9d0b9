package journal

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/burst-runtime/burst/internal/wire"
)

// A first run in a reused sandbox can skip a call whose answer it has cached, and its rerun from the snapshot then
// makes that call. Only the identical call can have filled the cache, so the journal begins with the sandbox's history.

// Both lengths apply to each callee, so that the calls of every order do not displace a rare one. A sandbox's
// first calls, which fill most caches, are never displaced.
const maxHistoryLength, pinnedHistoryLength = 32, 8

// History holds the first and the latest distinct calls of one sandbox. The zero value is ready, and it is safe for concurrent use.
type History struct {
	mu sync.Mutex
	// calls is keyed by callee.
	calls map[string][]pastCall
}

type pastCall struct {
	hash uint32
	// isFollowed is set if the same run has called the same function again.
	isFollowed bool
}

type historyKey struct{}

// WithHistory returns the context for the requests of the sandbox with history.
func WithHistory(ctx context.Context, history *History) context.Context {
	return context.WithValue(ctx, historyKey{}, history)
}

// GetHistory returns the argument of WithHistory, or nil.
func GetHistory(ctx context.Context) *History {
	history, _ := ctx.Value(historyKey{}).(*History)
	return history
}

func shortenHash(call *wire.JournalCall) uint32 { return binary.BigEndian.Uint32(call.RequestHash) }

func (h *History) isEmpty() bool {
	if h == nil {
		return true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.calls) == 0
}

// addCall takes the run's previous call of the same function, or nil.
func (h *History) addCall(call, previous *wire.JournalCall) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.calls == nil {
		h.calls = map[string][]pastCall{}
	}
	calls, isKnown := h.calls[call.Function], false
	for index, past := range calls {
		isKnown = isKnown || past.hash == shortenHash(call)
		calls[index].isFollowed = past.isFollowed || previous != nil && past.hash == shortenHash(previous)
	}
	if isKnown {
		return
	} else if len(calls) == maxHistoryLength {
		calls = slices.Delete(calls, pinnedHistoryLength, pinnedHistoryLength+1)
	}
	h.calls[call.Function] = append(calls, pastCall{hash: shortenHash(call)})
}

func (j *Journal) addHistory(history *History) {
	if history == nil || len(j.entries) > 0 {
		return
	}
	history.mu.Lock()
	defer history.mu.Unlock()
	recorded := &wire.JournalHistory{}
	for _, calls := range history.calls {
		for _, past := range calls {
			if recorded.RequestHashes = append(recorded.RequestHashes, past.hash); past.isFollowed {
				recorded.FollowedRequestHashes = append(recorded.FollowedRequestHashes, past.hash)
			}
		}
	}
	if len(recorded.RequestHashes) > 0 {
		j.addEntry(&wire.JournalEntry{Kind: &wire.JournalEntry_History{History: recorded}})
	}
}

// isCacheFill excludes a call that could take the place of a recorded one, as with a counter of the sandbox in its payload.
// One that the sandbox has made in addition to a later call of its function does not.
func (j *Journal) isCacheFill(call *wire.JournalCall) bool {
	history := j.entries[0].GetHistory()
	hashes := history.GetRequestHashes()
	if j.hasUnrepeatedCall(call.Function) {
		hashes = history.GetFollowedRequestHashes()
	}
	return slices.Contains(hashes, shortenHash(call))
}
