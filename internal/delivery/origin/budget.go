package origin

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A version's second reads are granted at once while they are below a share of its first reads.
	// A holder that has been silent for less than likelyLossSilence may only be slow, so it gets a small
	// share. The share for a lost holder covers the stripe of one crashed root.
	hedgeSharePercent = 3
	lossSharePercent  = 8
	likelyLossSilence = 40 * time.Millisecond
	// provenSilence is the silence after which a holder justifies a second read beyond those shares.
	provenSilence = 200 * time.Millisecond
	// A chunk whose holders are all lost, or likely lost, this long after its read has most likely no other
	// copy. Its second read needs neither provenSilence nor a search, each of which takes about 200 ms.
	likelyEvictionAge = 30 * time.Second
	// maxTransitTime is how long a granted chunk may be on its way.
	maxTransitTime = 10 * time.Second

	maxHolderCount     = 3
	maxTrackedChunks   = 1 << 19
	maxTrackedVersions = 1 << 14
	budgetedReadCount  = 2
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
// second read needs a report that every holder is lost or silent. Any further read needs every holder
// lost, which no timeout establishes, and a search of the fleet that found nothing.
type budget struct {
	chunks   *simplelru.LRU[chunk.Hash, *chunkState]
	versions *simplelru.LRU[chunk.Hash, *versionState]
}

type chunkState struct {
	holders      []string // newest first
	readCount    int
	lastReadTime time.Time
}

type versionState struct {
	firstReadCount, repeatedReadCount int
}

// claim is a reader's request for a chunk. report may be nil.
type claim struct {
	hash, version chunk.Hash
	reader        string
	report        *wire.ReaderReport
}

func newBudget() *budget {
	// NewLRU fails only for a size below one.
	chunks, _ := simplelru.NewLRU[chunk.Hash, *chunkState](maxTrackedChunks, nil)
	versions, _ := simplelru.NewLRU[chunk.Hash, *versionState](maxTrackedVersions, nil)
	return &budget{chunks: chunks, versions: versions}
}

func getOrAdd[State any](states *simplelru.LRU[chunk.Hash, *State], key chunk.Hash) *State {
	state, found := states.Get(key)
	if !found {
		state = new(State)
		states.Add(key, state)
	}
	return state
}

// decide answers a claim and records the answer. It returns the holders for redirectToHolders.
func (b *budget) decide(now time.Time, c claim) (verdict, []string) {
	state, totals := getOrAdd(b.chunks, c.hash), getOrAdd(b.versions, c.version)
	if cacheAge := time.Duration(c.report.GetCacheAgeUs()) * time.Microsecond; cacheAge > 0 && now.Sub(state.lastReadTime) > cacheAge {
		*state = chunkState{}
	}
	isRepeat := slices.Contains(state.holders, c.reader)
	if isRepeat && c.report.GetHedge() {
		return redirectToHolders, slices.Clone(state.holders) // The chunk is on its way to this reader.
	}
	state.holders = slices.DeleteFunc(state.holders, func(holder string) bool {
		return holder == c.reader || slices.Contains(c.report.GetLostHolders(), holder)
	})
	decision := judgeClaim(now, state, totals, c.report)
	if isRepeat && decision == grantSecondRead && !c.report.GetSearched() && now.Sub(state.lastReadTime) < maxTransitTime {
		decision = searchHolders // This request may be the one that the reader's hedge overtook.
	}
	// A reader that searches either finds a copy or returns, so it can stand in for lost holders.
	if decision >= grantFirstRead || isRepeat || len(state.holders) == 0 {
		state.holders = slices.Insert(state.holders[:min(len(state.holders), maxHolderCount-1)], 0, c.reader)
	}
	if decision == redirectToHolders {
		return decision, slices.Clone(state.holders)
	}
	if decision != searchHolders {
		state.readCount++
		state.lastReadTime = now
		totals.addReads(decision, 1)
	}
	return decision, nil
}

func judgeClaim(now time.Time, state *chunkState, totals *versionState, report *wire.ReaderReport) verdict {
	if state.readCount == 0 {
		return grantFirstRead
	}
	hasHolders := len(state.holders) > 0
	hasLiveHolder := slices.ContainsFunc(state.holders, func(holder string) bool { return !slices.Contains(report.GetSilentHolders(), holder) })
	isSpent := state.readCount >= budgetedReadCount
	silence := time.Duration(report.GetSilenceMs()) * time.Millisecond
	isLikelyLost := !hasHolders || silence >= likelyLossSilence
	sharePercent := hedgeSharePercent
	if isLikelyLost {
		sharePercent = lossSharePercent
	}
	switch {
	case hasLiveHolder, hasHolders && isSpent && report.GetSearched():
		return redirectToHolders
	case !isSpent && (totals.repeatedReadCount+1)*100 <= totals.firstReadCount*sharePercent:
		return grantSecondRead
	case !isSpent && isLikelyLost && now.Sub(state.lastReadTime) > likelyEvictionAge:
		return grantSecondRead
	case hasHolders && silence < provenSilence:
		return redirectToHolders
	case !report.GetSearched():
		return searchHolders
	case isSpent:
		return grantExcessRead
	default:
		return grantSecondRead
	}
}

func (v *versionState) addReads(granted verdict, count int) {
	if granted == grantFirstRead {
		v.firstReadCount += count
	} else {
		v.repeatedReadCount += count
	}
}

// revoke undoes a grant for which nothing could be sent.
func (b *budget) revoke(c claim, granted verdict) {
	state := getOrAdd(b.chunks, c.hash)
	state.readCount = max(state.readCount-1, 0)
	state.holders = slices.DeleteFunc(state.holders, func(holder string) bool { return holder == c.reader })
	getOrAdd(b.versions, c.version).addReads(granted, -1)
}
