package cache

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// A full cache reserves a third of its space for chunks that the host does not own. For shortageDuration
	// after an evicted owned chunk was needed again, it reserves a sixteenth.
	normalReserveDivisor   = 3
	shortageReserveDivisor = 16
	shortageDuration       = time.Hour
	// One in ghostSampleInterval evicted owned chunks is remembered.
	ghostSampleInterval = 16
)

// reserve divides the cache between owned and other chunks. The cache does not know which versions are live,
// so a fixed division would either keep deleted versions in place of fills, or evict the fleet's copy.
// It is not safe for concurrent use.
type reserve struct {
	ghosts       *simplelru.LRU[chunk.Hash, struct{}]
	shortageTime time.Time
}

func newReserve() *reserve {
	ghosts, _ := simplelru.NewLRU[chunk.Hash, struct{}](maxGhostCount, nil) // It fails only for a size below one.
	return &reserve{ghosts: ghosts}
}

func (r *reserve) observeEviction(hash chunk.Hash) {
	if hash[chunk.HashSize-1]%ghostSampleInterval == 0 {
		r.ghosts.Add(hash, struct{}{})
	}
}

func (r *reserve) observeArrival(hash chunk.Hash) {
	if r.ghosts.Remove(hash) {
		r.shortageTime = time.Now()
	}
}

func (r *reserve) getDivisor() int64 {
	if time.Since(r.shortageTime) < shortageDuration {
		return shortageReserveDivisor
	}
	return normalReserveDivisor
}
