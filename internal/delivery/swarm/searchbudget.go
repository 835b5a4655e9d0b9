package swarm

import (
	"sync"
	"time"
)

const (
	// A fleet of up to maxCheapSearchWidth hosts makes every search.
	maxCheapSearchWidth = 16
	// initialSearchCount searches may start at once, and each that finds its chunk permits searchesPerFind more.
	initialSearchCount, searchesPerFind, maxSearchCount = 16, 8, 2048
	// After futileSearchCount empty searches in a row, one is made every futileSamplingInterval. That state lasts futileLifetime without one.
	futileSearchCount                      = 8
	futileSamplingInterval, futileLifetime = 5 * time.Second, 30 * time.Second
)

type searchDecision int

const (
	startSearch searchDecision = iota
	// postponeSearch means that the searches in progress will tell.
	postponeSearch
	skipSearch
)

// searchBudget limits the searches that a restarted store demands before its first read of each chunk. They cost a request to
// every host of the cell, and a fleet that stores thousands of versions anew finds almost nothing. Unlike searchHistory it covers all
// versions, because a host of a large fleet reads about one chunk of a small version from the origin. A wrong skip costs one read for
// each restart. It is safe for concurrent use. See journal/bounded-peers.md.
type searchBudget struct {
	mu                       sync.Mutex
	allowedCount, emptyCount int
	// startTime is that of the last search.
	startTime time.Time
}

func (b *searchBudget) decide(now time.Time) searchDecision {
	b.mu.Lock()
	defer b.mu.Unlock()
	elapsed := now.Sub(b.startTime)
	if elapsed > futileLifetime {
		b.emptyCount = 0
	}
	switch isFutile := b.emptyCount >= futileSearchCount; {
	case isFutile && elapsed < futileSamplingInterval:
		return skipSearch
	case isFutile:
		b.allowedCount = 0
	case elapsed > searchLifetime: // The earlier searches have ended, perhaps without a result.
		b.allowedCount = initialSearchCount - 1
	case b.allowedCount == 0:
		return postponeSearch
	default:
		b.allowedCount--
	}
	b.startTime = now
	return startSearch
}

func (b *searchBudget) recordEmpty() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.emptyCount++
}

func (b *searchBudget) recordFound() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.allowedCount, b.emptyCount = min(b.allowedCount+searchesPerFind, maxSearchCount), 0
}
