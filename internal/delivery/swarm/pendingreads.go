package swarm

import (
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// pendingRead is a read that waits for a fetch.
type pendingRead struct {
	version, hash chunk.Hash
	startedAt     time.Time
}

// GetOldestAwaitedChunk returns the chunk of a version for which an unfinished read has waited longest.
func (n *Node) GetOldestAwaitedChunk(version chunk.Hash) (hash chunk.Hash, found bool) {
	var oldest time.Time
	for key := range n.pendingReads.Range {
		if read := key.(*pendingRead); read.version == version && (!found || read.startedAt.Before(oldest)) {
			hash, oldest, found = read.hash, read.startedAt, true
		}
	}
	return hash, found
}
