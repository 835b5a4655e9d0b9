package replication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/wire"
)

// entryHeaderSize is the stored size of an entry's term and type.
const entryHeaderSize = 9

// position identifies a log entry. Its order is Raft's "more up-to-date" relation.
type position struct{ term, index uint64 }

func (p position) isBefore(other position) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

type logSlot struct {
	term uint64
	// size includes the payload that the entry names, which the log keeps too.
	size int
	// entry is nil when the entry is on disk only.
	entry *raftpb.Entry
}

// stableLog indexes the synced entries of one group and caches the recent ones. It belongs to the
// event loop. The first slot, in memory and on disk, is the last compacted entry; only its position
// is used.
type stableLog struct {
	db        pebble.Reader
	groupID   uint32
	baseIndex uint64
	slots     []logSlot
	byteCount int
	// Entries above evictedIndex are cached.
	evictedIndex    uint64
	cachedByteCount int
	// configurations holds the results of the entries that change the configuration, in log order.
	configurations []*wire.ReplicaSet
	// loggedPayloads also covers the entries that are being written, and those whose compaction is.
	loggedPayloads []loggedPayload
}

func loadStableLog(db pebble.Reader, groupID uint32) *stableLog {
	l := &stableLog{db: db, groupID: groupID}
	scanRange(db, makeLogKey(groupID, 0), makeLogKey(groupID, math.MaxUint64), func(key, value []byte) bool {
		index, term := decodeEntryPosition(key, value)
		if l.slots == nil {
			l.reset(position{term, index})
		} else {
			entry := &raftpb.Entry{Index: &index, Type: new(raftpb.EntryType(value[entryHeaderSize-1])), Data: value[entryHeaderSize:]}
			size := len(value) + countPayloadBytes(entry)
			l.slots = append(l.slots, logSlot{term: term, size: size})
			l.byteCount += size
			l.indexConfiguration(entry)
			l.notePayloads(entry)
		}
		if l.evictedIndex = l.getLast().index; index != l.evictedIndex {
			mustSucceed(fmt.Errorf("log of group %d has index %d, expected %d", groupID, index, l.evictedIndex))
		}
		return true
	})
	if l.slots == nil {
		l.reset(position{})
	}
	return l
}

func decodeEntryPosition(key, value []byte) (index, term uint64) {
	return binary.BigEndian.Uint64(key[len(key)-8:]), binary.BigEndian.Uint64(value)
}

func writeEntry(batch *pebble.Batch, groupID uint32, entry *raftpb.Entry) {
	key := makeLogKey(groupID, entry.GetIndex())
	operation := batch.SetDeferred(len(key), entryHeaderSize+len(entry.Data))
	copy(operation.Key, key)
	binary.BigEndian.PutUint64(operation.Value, entry.GetTerm())
	operation.Value[entryHeaderSize-1] = byte(entry.GetType())
	copy(operation.Value[entryHeaderSize:], entry.Data)
	mustSucceed(operation.Finish())
}

func (l *stableLog) reset(base position) {
	l.baseIndex, l.evictedIndex, l.slots = base.index, base.index, []logSlot{{term: base.term}}
	l.byteCount, l.cachedByteCount, l.configurations = 0, 0, nil
}

func (l *stableLog) indexConfiguration(entry *raftpb.Entry) {
	if entry.GetType() == raftpb.EntryConfChange {
		_, replicas := decodeConfChange(entry)
		l.configurations = append(l.configurations, replicas)
	}
}

func (l *stableLog) getLast() position {
	return position{l.slots[len(l.slots)-1].term, l.baseIndex + uint64(len(l.slots)) - 1}
}

// append adds synced entries, which replace any entries from their first index on.
func (l *stableLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	l.truncate(entries[0].GetIndex())
	for _, entry := range entries {
		l.indexConfiguration(entry)
		size := entryHeaderSize + len(entry.Data) + countPayloadBytes(entry)
		l.slots = append(l.slots, logSlot{term: entry.GetTerm(), size: size, entry: entry})
		l.byteCount += size
		l.cachedByteCount += size
	}
}

// truncate removes the entries from firstIndex on.
func (l *stableLog) truncate(firstIndex uint64) {
	keptCount := firstIndex - l.baseIndex
	l.release(l.slots[keptCount:])
	l.slots = l.slots[:keptCount]
	l.evictedIndex = min(l.evictedIndex, l.getLast().index)
	l.configurations = slices.DeleteFunc(l.configurations, func(replicas *wire.ReplicaSet) bool {
		return replicas.Index <= l.baseIndex || replicas.Index >= firstIndex
	})
}

// release removes slots from the byte counts and from the cache.
func (l *stableLog) release(slots []logSlot) {
	for i := range slots {
		l.byteCount -= slots[i].size
		l.evictSlot(&slots[i])
		slots[i].size = 0
	}
}

func (l *stableLog) evictSlot(slot *logSlot) {
	if slot.entry != nil {
		l.cachedByteCount -= slot.size
		slot.entry = nil
	}
}

// evict drops cached entries up to maxIndex, oldest first, while more than keptBytes are cached.
func (l *stableLog) evict(maxIndex uint64, keptBytes int) {
	for l.evictedIndex < maxIndex && l.cachedByteCount > keptBytes {
		l.evictedIndex++
		l.evictSlot(&l.slots[l.evictedIndex-l.baseIndex])
	}
}

// findCompactionIndex returns the lowest base index that leaves at most keptBytes in the log, but none above maxIndex, unless the base is.
func (l *stableLog) findCompactionIndex(keptBytes int, maxIndex uint64) uint64 {
	offset := 0
	for remaining := l.byteCount; remaining > keptBytes && l.baseIndex+uint64(offset) < maxIndex; remaining -= l.slots[offset].size {
		offset++
	}
	return l.baseIndex + uint64(offset)
}

// compact makes index the base.
func (l *stableLog) compact(index uint64) {
	l.release(l.slots[:index-l.baseIndex+1])
	l.slots = l.slots[index-l.baseIndex:]
	l.baseIndex, l.evictedIndex = index, max(l.evictedIndex, index)
}

// FirstIndex implements raft.Storage.
func (l *stableLog) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *stableLog) LastIndex() (uint64, error) { return l.getLast().index, nil }

// Term implements raft.Storage.
func (l *stableLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.baseIndex:
		return 0, raft.ErrCompacted
	case index > l.getLast().index:
		return 0, raft.ErrUnavailable
	}
	return l.slots[index-l.baseIndex].term, nil
}

// Entries implements raft.Storage.
func (l *stableLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	switch {
	case low <= l.baseIndex:
		return nil, raft.ErrCompacted
	case high > l.getLast().index+1:
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var size uint64
	for _, slot := range l.slots[low-l.baseIndex : high-l.baseIndex] {
		if size += uint64(slot.size); size > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, slot.entry)
	}
	uncachedEnd := min(low+uint64(len(entries)), l.evictedIndex+1)
	if low < uncachedEnd {
		scanRange(l.db, makeLogKey(l.groupID, low), makeLogKey(l.groupID, uncachedEnd), func(key, value []byte) bool {
			index, term := decodeEntryPosition(key, value)
			entryType := raftpb.EntryType(value[entryHeaderSize-1])
			entries[index-low] = &raftpb.Entry{Index: &index, Term: &term, Type: &entryType, Data: bytes.Clone(value[entryHeaderSize:])}
			return true
		})
	}
	return entries, nil
}
