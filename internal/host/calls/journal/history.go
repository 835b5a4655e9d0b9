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

// maxHistoryLength applies to each callee, so that the calls of every order do not displace a rare one.
const maxHistoryLength = 32

// History holds the latest distinct calls of one sandbox. The zero value is ready, and it is safe for concurrent use.
type History struct {
	mu sync.Mutex
	// hashes is keyed by callee.
	hashes map[string][]uint32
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

func (h *History) addCall(call *wire.JournalCall) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.hashes == nil {
		h.hashes = map[string][]uint32{}
	}
	if hashes := h.hashes[call.Function]; !slices.Contains(hashes, shortenHash(call)) {
		h.hashes[call.Function] = append(hashes[max(0, len(hashes)+1-maxHistoryLength):], shortenHash(call))
	}
}

func (j *Journal) addHistory(history *History) {
	if history == nil || len(j.entries) > 0 {
		return
	}
	history.mu.Lock()
	defer history.mu.Unlock()
	var all []uint32
	for _, hashes := range history.hashes {
		all = append(all, hashes...)
	}
	if len(all) > 0 {
		j.addEntry(&wire.JournalEntry{Kind: &wire.JournalEntry_History{History: &wire.JournalHistory{RequestHashes: all}}})
	}
}

// isCacheFill excludes a call that could take the place of a recorded one, as with a counter of the sandbox in its payload.
func (j *Journal) isCacheFill(call *wire.JournalCall) bool {
	return slices.Contains(j.entries[0].GetHistory().GetRequestHashes(), shortenHash(call)) &&
		!slices.ContainsFunc(j.unrepeated, func(index int) bool { return j.entries[index].GetCall().GetFunction() == call.Function })
}
