package origin

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// provenSilence is the silence, discounted for congestion, after which a holder justifies a second read.
	provenSilence = 200 * time.Millisecond
	// A chunk that a search does not find this long after its last read was evicted, and is not being lost
	// and read in a loop. Its budget starts again.
	evictionAge = 30 * time.Second

	maxHolderCount    = 3
	maxTrackedChunks  = 1 << 19
	budgetedReadCount = 2
)

// verdict is the budget's answer to a request. Its values cross the wire.
type verdict int

const (
	redirectToHolders verdict = iota
	searchHolders
	grantFirstRead
	grantSecondRead
	// grantExcessRead is beyond the budget: every copy that the fleet had is lost.
	grantExcessRead
)

// budget decides which requests the origin answers with bytes. It does no I/O and is not safe for
// concurrent use.
//
// The first reader of a chunk becomes its holder, and later readers are redirected to the holders. A
// second read needs a report that every holder is lost, or that they are silent and a search found
// nothing. A further read needs every holder lost, which no timeout of a reader establishes (relay.go), and a search too,
// because hosts that read the chunk from a holder are not recorded.
type budget struct {
	chunks *simplelru.LRU[chunk.Hash, *chunkState]
}

type chunkState struct {
	holders      []string // newest first
	readCount    int
	lastReadTime time.Time
}

// claim is a reader's request for a chunk. report may be nil.
type claim struct {
	hash, version chunk.Hash
	reader        string
	report        *wire.ReaderReport
	// isVersionOlder means that the version was deployed before this budget took over its chunks.
	isVersionOlder bool
	// isVersionReread is the result of readCounts.isReread for such a version.
	isVersionReread bool
}

func newBudget() *budget {
	// NewLRU fails only for a size below one.
	chunks, _ := simplelru.NewLRU[chunk.Hash, *chunkState](maxTrackedChunks, nil)
	return &budget{chunks: chunks}
}

func (b *budget) getState(hash chunk.Hash) *chunkState {
	state, found := b.chunks.Get(hash)
	if !found {
		state = &chunkState{}
		b.chunks.Add(hash, state)
	}
	return state
}

// decide answers a claim and records the answer. It returns the holders for redirectToHolders.
func (b *budget) decide(now time.Time, c claim) (verdict, []string) {
	state := b.getState(c.hash)
	isRepeat := slices.Contains(state.holders, c.reader)
	// The chunk may be on its way to this reader, if the request is a hedge or was overtaken by one. A
	// reader that has lost the chunk tries the other holders and returns with a report.
	if isRepeat && (c.report == nil || c.report.Hedge) {
		return redirectToHolders, slices.Clone(state.holders)
	}
	state.holders = slices.DeleteFunc(state.holders, func(holder string) bool {
		return holder == c.reader || slices.Contains(c.report.GetLostHolders(), holder)
	})
	isEvicted := len(state.holders) == 0 && c.report.GetSearched() && now.Sub(state.lastReadTime) > evictionAge
	decision := judgeClaim(state, c.report, isEvicted)
	// An earlier budget may have sent the chunk.
	if decision == grantFirstRead && c.isVersionOlder && !c.report.GetSearched() {
		decision = searchHolders
		// A host may skip a search before a first read, but not one that follows a redirect.
		if c.isVersionReread && !slices.Contains(c.report.GetLostHolders(), c.reader) {
			return redirectToHolders, []string{c.reader}
		}
	}
	// An overtaken request may also carry a report, but not one that lists its own reader.
	if isRepeat && decision > grantFirstRead && !c.report.Searched && !slices.Contains(c.report.LostHolders, c.reader) {
		decision = searchHolders
	}
	// A reader that searches either finds a copy or returns, so it can stand in for lost holders.
	if decision >= grantFirstRead || isRepeat || len(state.holders) == 0 {
		state.holders = slices.Insert(state.holders[:min(len(state.holders), maxHolderCount-1)], 0, c.reader)
	}
	if decision == redirectToHolders {
		return decision, slices.Clone(state.holders)
	}
	if decision != searchHolders {
		if isEvicted {
			state.readCount = 0
		}
		state.readCount++
		state.lastReadTime = now
	}
	return decision, nil
}

func judgeClaim(state *chunkState, report *wire.ReaderReport, isEvicted bool) verdict {
	hasHolders, isSpent := len(state.holders) > 0, state.readCount >= budgetedReadCount
	hasLiveHolder := slices.ContainsFunc(state.holders, func(holder string) bool { return !slices.Contains(report.GetSilentHolders(), holder) })
	silence := time.Duration(report.GetSilenceMs()) * time.Millisecond
	switch {
	case state.readCount == 0:
		return grantFirstRead
	case isEvicted:
		return grantExcessRead
	case hasLiveHolder, hasHolders && (silence < provenSilence || isSpent && report.GetSearched()):
		return redirectToHolders
	case (hasHolders || isSpent) && !report.GetSearched():
		return searchHolders
	case isSpent:
		return grantExcessRead
	default:
		return grantSecondRead
	}
}

// revoke undoes a grant for which nothing could be sent.
func (b *budget) revoke(c claim) {
	state := b.getState(c.hash)
	state.readCount = max(state.readCount-1, 0)
	state.holders = slices.DeleteFunc(state.holders, func(holder string) bool { return holder == c.reader })
}
