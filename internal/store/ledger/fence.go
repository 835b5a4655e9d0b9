package ledger

import (
	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// GetFence returns what the catalog has withdrawn, or nil.
func (l *Ledger) GetFence() *wire.Fence {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.fence
}

func (l *Ledger) applyRaiseFence(state kv.ReadWriter, raised *wire.Fence) {
	merged := fence.Merge(l.fence, raised)
	state.Set([]byte{tableFence}, encodeMessage(merged))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fence = merged
}
