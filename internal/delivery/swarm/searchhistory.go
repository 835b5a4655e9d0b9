package swarm

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// After minEmptySearchCount searches in a row have found no chunk of a version, one fetch in searchSamplingInterval searches.
	minEmptySearchCount, searchSamplingInterval = 16, 16
	maxSearchedVersionCount                     = 256
)

// searchHistory recognizes a version that every cache has lost. Each of its chunks would otherwise cost three requests to the
// origin and one to every host of the cell. It is safe for concurrent use. See journal/repeated-cold-bursts.md.
type searchHistory struct {
	mu       sync.Mutex
	versions *simplelru.LRU[chunk.Hash, *emptySearches]
}

type emptySearches struct {
	count, laterFetchCount int
	lastTime               time.Time
}

func newSearchHistory() *searchHistory {
	versions, _ := simplelru.NewLRU[chunk.Hash, *emptySearches](maxSearchedVersionCount, nil) // fails only for a size below one
	return &searchHistory{versions: versions}
}

// recordEmpty counts a search that every host has answered without the chunk.
func (h *searchHistory) recordEmpty(version chunk.Hash, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	searches, found := h.versions.Get(version)
	if !found {
		searches = &emptySearches{}
		h.versions.Add(version, searches)
	}
	searches.count, searches.lastTime = searches.count+1, now
}

func (h *searchHistory) recordFound(version chunk.Hash) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.versions.Remove(version)
}

// admitSkip reports whether a fetch may take its search for empty without making it.
func (h *searchHistory) admitSkip(version chunk.Hash, now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	searches, found := h.versions.Peek(version)
	if !found || searches.count < minEmptySearchCount || now.Sub(searches.lastTime) > searchLifetime {
		return false
	}
	searches.laterFetchCount++
	return searches.laterFetchCount%searchSamplingInterval != 0
}
