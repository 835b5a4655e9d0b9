package versions

import (
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// maxStoredCount bounds the closed versions that are still reported as cached, and
	// storedChecksPerCall of them are checked against the disk cache in each EvictUnused.
	maxStoredCount      = 8192
	storedChecksPerCall = 8
)

// storedVersion is what the host knows of a version beyond one opening. Cache.mutex guards it.
type storedVersion struct {
	// sample is the version's fault sample when it was closed.
	sample []manifest.Page
	// probes is nil unless the version has been measured, and storedPermille is their last measurement.
	probes         []chunk.Hash
	storedPermille int
}

// rememberLocked returns the record of a version, which the cache keeps if it has room.
func (c *Cache) rememberLocked(version chunk.Hash) *storedVersion {
	record := c.stored[version]
	if record == nil {
		if record = new(storedVersion); len(c.stored) < maxStoredCount {
			c.stored[version] = record
		}
	}
	return record
}

// saveProbes lets the host report a version's share on disk while it is closed.
func (c *Cache) saveProbes(version chunk.Hash, probes []chunk.Hash) {
	c.mutex.Lock()
	record := c.rememberLocked(version)
	record.probes, record.storedPermille = probes, c.measureStored(probes)
	c.mutex.Unlock()
	c.config.OnChange(version)
}

// measureRecord updates storedPermille and reports whether the version is still cached. The manifest's
// root stands for the working sets, because it entered the disk cache first.
func (c *Cache) measureRecord(version chunk.Hash, record *storedVersion) (isCached bool) {
	if record.probes != nil {
		record.storedPermille = c.measureStored(record.probes)
	}
	return record.storedPermille > 0 || c.config.Delivery.HasChunk(version)
}

// checkStored passes up to count stored versions, chosen at random, to isKept, and forgets those that fail it.
func (c *Cache) checkStored(count int, isKept func(chunk.Hash, *storedVersion) bool) {
	var changed []chunk.Hash
	c.mutex.Lock()
	for version, record := range c.stored {
		if count--; count < 0 {
			break
		}
		previousPermille := record.storedPermille
		isForgotten := !isKept(version, record)
		if isForgotten {
			delete(c.stored, version)
		}
		if isForgotten || record.storedPermille < previousPermille {
			c.plan.markIncomplete(version)
		}
		if isForgotten || record.storedPermille != previousPermille {
			changed = append(changed, version)
		}
	}
	c.mutex.Unlock()
	for _, version := range changed {
		c.config.OnChange(version)
	}
}
