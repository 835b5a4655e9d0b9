package exchange

import (
	"sync/atomic"

	"github.com/burst-runtime/burst/internal/wire"
)

// Priority orders bulk requests on both nodes. A lower value goes first, and never waits for a higher one.
type Priority int32

const (
	// PriorityAwaited is for chunks that a sandbox waits for.
	PriorityAwaited Priority = iota
	// PriorityFill is for a version that has demand.
	PriorityFill
	// PriorityBackground is for a version that has none.
	PriorityBackground
	priorityCount
)

// atomicPriority may be read without its owner's lock.
type atomicPriority struct{ value atomic.Int32 }

func (p *atomicPriority) load() Priority          { return Priority(p.value.Load()) }
func (p *atomicPriority) store(priority Priority) { p.value.Store(int32(priority)) }

func decodePriority(request *wire.ChunkRequest) Priority {
	switch {
	case request.Background:
		return PriorityBackground
	case request.Fill:
		return PriorityFill
	default:
		return PriorityAwaited
	}
}
