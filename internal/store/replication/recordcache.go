package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// recordCache implements kv.ReadWriter as a write-back cache over the records of one state. The Raft log makes the
// writes durable, so they reach Pebble only with save: a record that is replaced or deleted before then costs
// Pebble nothing. The cache also knows which keys are absent, so a new invocation ID reads nothing.
//
// One goroutine at a time writes and saves. Others may read concurrently, and see each write as it is made.
type recordCache struct {
	stored checkedReader
	// checksum follows the writes. It, dirtyByteCount, changedKeys and the segments of the next save belong to the goroutine that writes.
	checksum       checksum
	segments       indexSegments
	dirtyByteCount int
	// changedKeys, unless nil, collects the hashKey of each record that gets another value or is deleted.
	changedKeys map[uint64]bool

	// mutex guards the fields below. It is never held during a read from the disk.
	mutex sync.Mutex
	// dirty and deletedBuckets hold the changes since the last save.
	dirty          map[string]dirtyRecord
	deletedBuckets []uint64
	// hashes holds, by key, the hash of every record outside the buckets and kv.DiskTable. State machines index those in memory anyway.
	hashes map[string]uint64
	// filters holds, by bucket, the keys that were added since the load. loadedFilters holds the older ones, except for those of unindexedBuckets.
	filters, loadedFilters map[uint64]*keyFilter
	unindexedBuckets       map[uint64]bucketIndex
}

type dirtyRecord struct {
	// value is never modified.
	value     []byte
	isDeleted bool
	// isStored is set if Pebble has an older value.
	isStored bool
}

func loadRecordCache(source pebble.Reader, groupID uint32, state *wire.AppliedState) *recordCache {
	c := &recordCache{
		stored:           checkedReader{newRecordReader(source, groupID, state), mustSucceed},
		checksum:         decodeChecksum(state.Checksum),
		dirty:            map[string]dirtyRecord{},
		hashes:           map[string]uint64{},
		filters:          map[uint64]*keyFilter{},
		loadedFilters:    map[uint64]*keyFilter{},
		unindexedBuckets: map[uint64]bucketIndex{},
		segments:         indexSegments{},
	}
	c.stored.scanWithSkips(func(key, value []byte) (skippedPrefix []byte) {
		if id, isBucketed := findBucket(key); isBucketed {
			c.unindexedBuckets[id] = c.stored.readIndex(id, c.checksum.buckets[id])
			return makeBucketPrefix(id)
		} else if isInDiskTable(key) {
			return []byte{kv.DiskTable}
		}
		c.hashes[string(key)] = hashRecord(key, value)
		return nil
	})
	return c
}

func isInDiskTable(key []byte) bool { return len(key) > 0 && key[0] == kv.DiskTable }

func makeBucketPrefix(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kv.BucketTable}, id)
}

// indexBuckets builds the filters of the stored keys. Until it has, their lookups go to Pebble.
func (c *recordCache) indexBuckets(ctx context.Context) {
	c.mutex.Lock()
	indexes := maps.Clone(c.unindexedBuckets)
	c.mutex.Unlock()
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(indexes))) {
		filter := c.stored.buildFilter(ctx, id, indexes[id])
		if ctx.Err() != nil {
			return
		}
		c.mutex.Lock()
		if _, exists := c.unindexedBuckets[id]; exists {
			c.loadedFilters[id] = filter
			delete(c.unindexedBuckets, id)
		}
		c.mutex.Unlock()
	}
}

func (c *recordCache) addToFilter(bucketID uint64, key []byte) {
	if c.filters[bucketID] == nil {
		c.filters[bucketID] = &keyFilter{}
	}
	c.filters[bucketID].add(hashKey(key))
}

// findInMemory returns the record of key, or reports that only Pebble can tell.
func (c *recordCache) findInMemory(key []byte) (record dirtyRecord, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if record, isDirty := c.dirty[string(key)]; isDirty {
		return record, true
	}
	_, mayExist := c.hashes[string(key)]
	if id, isBucketed := findBucket(key); isBucketed {
		_, isUnindexed := c.unindexedBuckets[id]
		keyHash := hashKey(key)
		mayExist = (isUnindexed || c.filters[id].mayContain(keyHash) || c.loadedFilters[id].mayContain(keyHash)) && !slices.Contains(c.deletedBuckets, id)
	}
	return dirtyRecord{isDeleted: true}, !mayExist && !isInDiskTable(key)
}

func (c *recordCache) Get(key []byte) ([]byte, bool) {
	if record, isKnown := c.findInMemory(key); isKnown {
		return bytes.Clone(record.value), !record.isDeleted
	}
	return c.stored.Get(key)
}

func (c *recordCache) Set(key, value []byte) { c.replace(key, dirtyRecord{value: bytes.Clone(value)}) }

func (c *recordCache) Delete(key []byte) { c.replace(key, dirtyRecord{isDeleted: true}) }

func (c *recordCache) replace(key []byte, next dirtyRecord) {
	bucketID, isBucketed := findBucket(key)
	// Only this goroutine changes hashes and dirty, so it reads them without the mutex.
	oldHash, exists := c.hashes[string(key)]
	if isBucketed || isInDiskTable(key) {
		var value []byte
		if value, exists = c.Get(key); exists {
			oldHash = hashRecord(key, value)
		}
	}
	var newHash uint64
	if !next.isDeleted {
		newHash = hashRecord(key, next.value)
	}
	if c.changedKeys != nil && exists && newHash != oldHash {
		c.changedKeys[hashKey(key)] = true
	}
	if c.checksum.adjust(key, newHash-oldHash); isBucketed {
		c.segments.add(bucketID, key, newHash-oldHash, !exists && !next.isDeleted)
	}
	previous, isDirty := c.dirty[string(key)]
	next.isStored = previous.isStored || !isDirty && exists
	c.dirtyByteCount += len(next.value) - len(previous.value)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := string(key)
	if next.isDeleted && !next.isStored {
		delete(c.dirty, name)
	} else {
		c.dirty[name] = next
	}
	switch {
	case next.isDeleted:
		delete(c.hashes, name)
	case isInDiskTable(key):
	case !isBucketed:
		c.hashes[name] = newHash
	case !exists:
		c.addToFilter(bucketID, key)
	}
}

func (c *recordCache) DeleteBucket(id uint64) {
	delete(c.checksum.buckets, id)
	delete(c.segments, id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	prefix := string(makeBucketPrefix(id))
	maps.DeleteFunc(c.dirty, func(key string, _ dirtyRecord) bool { return strings.HasPrefix(key, prefix) })
	c.deletedBuckets = append(c.deletedBuckets, id)
	delete(c.filters, id)
	delete(c.loadedFilters, id)
	delete(c.unindexedBuckets, id)
}

// save commits batch, without a sync, together with the changes since the last save.
func (c *recordCache) save(batch *pebble.Batch) {
	for _, id := range c.deletedBuckets {
		deleteRecords(batch, slices.Concat(c.stored.prefix, makeBucketPrefix(id)))
	}
	c.segments.write(batch, c.stored.prefix)
	clear(c.segments)
	// Pebble inserts sorted keys faster.
	keys, keyCopyPrefix := slices.Sorted(maps.Keys(c.dirty)), replaceKind(c.stored.prefix, kindKeyCopy)
	for _, key := range keys {
		if record := c.dirty[key]; record.isDeleted {
			mustSucceed(batch.Delete(append(slices.Clip(keyCopyPrefix), key...), nil))
		} else if !record.isStored {
			insertRecord(batch, keyCopyPrefix, []byte(key), nil)
		}
	}
	for _, key := range keys {
		if record := c.dirty[key]; record.isDeleted {
			mustSucceed(batch.Delete(append(slices.Clip(c.stored.prefix), key...), nil))
		} else {
			insertRecord(batch, c.stored.prefix, []byte(key), record.value)
		}
	}
	writeKeyCopySum(batch, c.stored.prefix, &c.checksum)
	mustSucceed(batch.Commit(pebble.NoSync))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dirty, c.deletedBuckets, c.dirtyByteCount = make(map[string]dirtyRecord, len(c.dirty)), nil, 0
}
