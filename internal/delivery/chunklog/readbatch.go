package chunklog

import (
	"cmp"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// maxRunBytes bounds one read, whose buffer lives as long as any of its chunks.
const maxRunBytes = 256 << 10

// batchRead is the read of the chunk at an index of a batch.
type batchRead struct {
	index  int
	source *segment
	location
}

func (r batchRead) getEnd() int64 { return r.offset + int64(r.length) }

// ReadBatch sets stored[index] to the verified bytes of hashes[index] where it is nil, with one read for
// each run of adjacent records, and applies updateTag to those chunks. A chunk that is absent, corrupt or
// moved during the call stays nil, and Read tells which.
func (l *Log) ReadBatch(hashes []chunk.Hash, stored [][]byte, updateTag func(tag uint32) uint32) {
	var reads []batchRead
	l.indexMu.Lock()
	for index, hash := range hashes {
		if stored[index] != nil {
			continue
		}
		if position, found := l.index[hash]; found {
			reads = append(reads, batchRead{index: index, source: l.getSegmentLocked(position.segmentID), location: position})
			position.tag = updateTag(position.tag)
			l.index[hash] = position
		}
	}
	l.indexMu.Unlock()
	slices.SortFunc(reads, func(a, b batchRead) int {
		return cmp.Or(cmp.Compare(a.segmentID, b.segmentID), cmp.Compare(a.offset, b.offset))
	})
	for len(reads) > 0 {
		run := reads[:countAdjacent(reads)]
		reads = reads[len(run):]
		buffer := make([]byte, run[len(run)-1].getEnd()-run[0].offset)
		if _, err := run[0].source.file.ReadAt(buffer, run[0].offset); err != nil {
			continue
		}
		for _, read := range run {
			if candidate := slices.Clip(buffer[read.offset-run[0].offset:][:read.length]); chunk.Verify(hashes[read.index], candidate) == nil {
				stored[read.index] = candidate
			}
		}
	}
}

// countAdjacent returns the length of the run with which the sorted reads begin.
func countAdjacent(reads []batchRead) int {
	for count := 1; count < len(reads); count++ {
		next := reads[count]
		if next.source != reads[0].source || next.offset != reads[count-1].getEnd()+RecordOverhead || next.getEnd()-reads[0].offset > maxRunBytes {
			return count
		}
	}
	return len(reads)
}
