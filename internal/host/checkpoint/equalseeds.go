package checkpoint

import (
	"io"
	"slices"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// maxSeedCopyCount bounds the time that equal generators add to a restore. Further ones are a barrier.
const maxSeedCopyCount = 1024

// SeedCopy is at most a page of RandomSeeds that each copy repeats at Destination.
type SeedCopy struct {
	Source      Range
	Destination uint64
}

// findSeedCopies returns the copies that keep equal seeds equal, so that their generators still give equal values.
func findSeedCopies(memory io.ReaderAt, seeds []Range) (copies []SeedCopy, isComplete bool) {
	// Shorter seeds can be equal by chance. One with fewer distinct bytes is not initialized.
	const minSeedBytes, minDistinctByteCount = 6, 4
	firstAddresses := map[string]uint64{}
	for _, seed := range seeds {
		content := make([]byte, seed.Length())
		if _, err := memory.ReadAt(content, int64(seed.Start)); err != nil || len(content) < minSeedBytes {
			continue
		}
		source, isRepeated := firstAddresses[string(content)]
		if !isRepeated {
			firstAddresses[string(content)] = seed.Start
			continue
		}
		slices.Sort(content)
		if len(slices.Compact(content)) < minDistinctByteCount {
			continue
		} else if len(copies) >= maxSeedCopyCount {
			return copies, false
		}
		for offset := uint64(0); offset < seed.Length(); offset += stub.PageSize {
			copies = append(copies, SeedCopy{Range{source + offset, source + min(offset+stub.PageSize, seed.Length())}, seed.Start + offset})
		}
	}
	return copies, true
}
