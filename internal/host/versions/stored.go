package versions

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// maxStoredCount bounds the closed versions that are still reported as cached, and
	// storedChecksPerCall of them are checked against the disk cache in each EvictUnused.
	maxStoredCount      = 8192
	storedChecksPerCall = 8
	// probeFileHeader precedes the joined hashes in a filled version's file, which is named after its manifest.
	probeFileHeader = "burst probes 1\n"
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
func (c *Cache) rememberLocked(version chunk.Hash) (record *storedVersion, isKept bool) {
	if record = c.stored[version]; record != nil {
		return record, true
	}
	record = &storedVersion{}
	if isKept = len(c.stored) < maxStoredCount; isKept {
		c.stored[version] = record
	}
	return record, isKept
}

func (c *Cache) getProbePath(version chunk.Hash) string {
	return filepath.Join(c.config.Directory, version.String())
}

// saveProbes lets the host report a version's share on disk after it is closed, and after a restart.
func (c *Cache) saveProbes(e *entry, probes []chunk.Hash) {
	c.mutex.Lock()
	isKept := false
	if c.entries[e.manifest] == e {
		var record *storedVersion
		record, isKept = c.rememberLocked(e.manifest)
		record.probes = probes
	}
	c.mutex.Unlock()
	if isKept {
		// Without the file, a restarted host only reports less than it has.
		_ = os.MkdirAll(c.config.Directory, 0o755)
		_ = os.WriteFile(c.getProbePath(e.manifest), append([]byte(probeFileHeader), chunk.JoinHashes(probes)...), 0o644)
	}
}

// loadProbes restores the records of the versions that an earlier process filled, and deletes any other file.
func (c *Cache) loadProbes() {
	files, _ := os.ReadDir(c.config.Directory)
	for _, file := range files {
		path := filepath.Join(c.config.Directory, file.Name())
		content, _ := os.ReadFile(path)
		joined, hasHeader := bytes.CutPrefix(content, []byte(probeFileHeader))
		probes, _ := chunk.SplitHashes(joined)
		version, err := chunk.ParseHash(file.Name())
		record := &storedVersion{probes: probes}
		if err == nil && hasHeader && len(probes) > 0 && c.measureRecord(version, record) {
			c.stored[version] = record
		} else {
			_ = os.Remove(path)
		}
	}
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
	var changed, forgotten []chunk.Hash
	c.mutex.Lock()
	for version, record := range c.stored {
		if count--; count < 0 {
			break
		}
		if previousPermille := record.storedPermille; !isKept(version, record) {
			delete(c.stored, version)
			forgotten = append(forgotten, version)
		} else if record.storedPermille != previousPermille {
			changed = append(changed, version)
		}
	}
	c.mutex.Unlock()
	for _, version := range forgotten {
		_ = os.Remove(c.getProbePath(version))
	}
	for _, version := range append(changed, forgotten...) {
		c.config.OnChange(version)
	}
}
