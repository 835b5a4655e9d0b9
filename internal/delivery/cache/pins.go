package cache

import (
	"errors"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// ErrFull reports that the pinned chunks have reached their limit.
var ErrFull = errors.New("the cache has no room for more pinned chunks")

// pins is a mark-and-sweep collector's state. Versions share chunks, and a chunk can be lost at any time, so
// reference counts would drift. The owner instead unpins everything, and pins again what it still needs.
type pins struct {
	// generation is in the tag of each pinned chunk, and byteCount is their size. The pins of the generations since
	// oldestGeneration have not been released, and give way only to those of the current one.
	generation, oldestGeneration uint32
	byteCount                    int64
	// released lists the segments that were mostly garbage at the last ReleaseUnpinned.
	released []segmentName
}

type segmentName struct {
	class Class
	id    uint64
}

func getGeneration(tag uint32) uint32 { return tag >> passCountBits }

// GetPinCapacityBytes returns the limit on the size of the pinned chunks.
func (c *Cache) GetPinCapacityBytes() int64 { return c.config.CapacityBytes / 4 * 3 }

// Pin keeps those of hashes that are cached from eviction, until UnpinAll, and returns the others. It stops with
// ErrFull at the first chunk that exceeds the limit. Pins do not survive a restart.
func (c *Cache) Pin(hashes []chunk.Hash) (missing []chunk.Hash, err error) {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	var wasPinned bool
	addPin := func(tag uint32) uint32 {
		if wasPinned = getGeneration(tag) == c.pins.generation; c.pins.byteCount >= c.GetPinCapacityBytes() {
			return tag
		}
		return c.pins.generation<<passCountBits | tag&maxPassCount
	}
	for _, hash := range hashes {
		recordBytes, found := c.updateTag(hash, addPin)
		switch {
		case found && wasPinned:
		case c.pins.byteCount >= c.GetPinCapacityBytes():
			c.evictedOwnedBytes.Add(uint64(recordBytes))
			return nil, ErrFull
		case found:
			c.pins.byteCount += recordBytes
		default:
			missing = append(missing, hash)
		}
	}
	return missing, nil
}

// updateTag requires diskMu, which keeps the chunk from moving.
func (c *Cache) updateTag(hash chunk.Hash, update func(tag uint32) uint32) (recordBytes int64, found bool) {
	for _, log := range c.logs {
		if recordBytes, found = log.UpdateTag(hash, update); found {
			return recordBytes, true
		}
	}
	if queuedBytes, found := c.queue.updateTag(hash, update); found {
		return queuedBytes, true
	}
	return recordBytes, false
}

// UnpinAll begins a generation, which ReleaseUnpinned must complete.
func (c *Cache) UnpinAll() {
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.pins.generation, c.pins.byteCount = c.pins.generation+1, 0
}

// ReleaseUnpinned makes the chunks that are no longer pinned, or were filled without a pin, the first to be evicted.
// They stay until their space is needed, because invocations that were accepted before a deploy, and a rollback,
// still read them. It must not run concurrently with UnpinAll.
func (c *Cache) ReleaseUnpinned() {
	c.diskMu.Lock()
	generation := c.pins.generation
	c.diskMu.Unlock()
	var released []segmentName
	for class := range classCount {
		for _, segment := range c.logs[class].ListSegments() {
			var neededBytes int64
			for _, record := range c.logs[class].ListRecords(segment.ID) {
				if last := getGeneration(record.Tag); last == generation || last == 0 && class != ClassFilled {
					neededBytes += record.SizeBytes
				}
			}
			if 2*neededBytes < segment.SizeBytes {
				released = append(released, segmentName{class, segment.ID})
			}
		}
	}
	c.diskMu.Lock()
	defer c.diskMu.Unlock()
	c.pins.released, c.pins.oldestGeneration = released, generation
}
