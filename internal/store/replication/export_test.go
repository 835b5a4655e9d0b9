package replication

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const MaxPipelinedEntries = maxPipelinedEntries

// KeepLeadership makes the store transfer no group for speed or balance.
func (c *Config) KeepLeadership() { c.keepsLeadership = true }

func makeOfflineConfig(disk vfs.FS) Config {
	return Config{FileSystem: disk, DataDirectory: "/data", Logger: slog.New(slog.DiscardHandler)}
}

// DumpDatabase opens a disk as a start does, and returns every key and value, and whether it was replaced.
func DumpDatabase(disk vfs.FS) (contents map[string]string, isReplaced bool, err error) {
	db, err := openOrReplaceDatabase(context.Background(), makeOfflineConfig(disk))
	if err != nil {
		return nil, false, err
	}
	contents = map[string]string{}
	scanRange(db, []byte{0}, []byte{0xff}, func(key, value []byte) bool { contents[string(key)] = string(value); return true })
	_, statErr := disk.Stat("/data/" + damagedDatabaseName)
	return contents, statErr == nil, db.close()
}

// EditRecords changes a group's records on a stopped store's disk. With isChecksumRemoved, the result is what
// a binary of cluster version 1 writes; otherwise the old checksum stays.
func EditRecords(disk vfs.FS, groupID uint32, isChecksumRemoved bool, edit func(kv.ReadWriter)) error {
	db, err := openDatabase(context.Background(), makeOfflineConfig(disk))
	if err != nil {
		return err
	}
	return errors.Join(editRecords(db, groupID, isChecksumRemoved, edit), db.close())
}

// EditRecords changes the records of a running store without their checksum.
func (g *Group) EditRecords(edit func(kv.ReadWriter)) error {
	applier := g.replica.applier
	applier.save()
	applier.mutex.Lock()
	defer applier.mutex.Unlock()
	return editRecords(applier.db, applier.groupID, false, edit)
}

func editRecords(db *database, groupID uint32, isChecksumRemoved bool, edit func(kv.ReadWriter)) error {
	state, batch := &wire.AppliedState{}, db.NewBatch()
	defer batch.Close()
	if readMessage(db, makeGroupKey(kindApplied, groupID), state); isChecksumRemoved {
		state.Checksum = nil
		writeMessage(batch, makeGroupKey(kindApplied, groupID), state)
	}
	records := loadRecordCache(db, groupID, state)
	edit(records)
	records.save(batch)
	return db.LogData(nil, pebble.Sync)
}

// IsPreferredDirectoryLeader reports whether the store leads the directory group and is first in its placement,
// so that no leadership transfer is due.
func (n *Node) IsPreferredDirectoryLeader() bool {
	return n.checkDirectoryReplica(func(r *replica) bool { return r.leadership != nil && r.getPlacement()[0] == r.engine.storeID })
}

// HasUnappliedDirectoryEntry reports whether the synced log of the directory group extends past its applied index.
func (n *Node) HasUnappliedDirectoryEntry() bool {
	return n.checkDirectoryReplica(func(r *replica) bool { return r.getLast().index > r.appliedIndex })
}

// ProposeNextDirectory submits a new version of the directory, and reports whether the store leads its group.
func (n *Node) ProposeNextDirectory() bool {
	return n.checkDirectoryReplica(func(r *replica) bool {
		return r.leadership != nil && r.leadership.group.Submit(mustMarshal(makeNextDirectory(r.engine.directory))) != nil
	})
}

func (n *Node) checkDirectoryReplica(predicate func(*replica) bool) bool {
	var result bool
	err := n.callEngine(func(e *engine) error { result = predicate(e.replicas[router.DirectoryGroup]); return nil })
	return err == nil && result
}

// RemoveClusterID makes the directory on a stopped store's disk that of a cluster below version 4. It must have version 1.
func RemoveClusterID(disk vfs.FS) error {
	db, err := openDatabase(context.Background(), makeOfflineConfig(disk))
	if err != nil {
		return err
	}
	directory := readDirectory(db)
	directory.Identity.Nonce, directory.Identity.FounderIds, directory.Identity.IsFoundedAutomatically = 0, nil, false
	db.write(pebble.Sync, func(batch *pebble.Batch) { writeMessage(batch, directoryKey, directory) })
	return db.close()
}

// RemoveStoreName makes a stopped store's disk one from below cluster version 5, which has no name.
func RemoveStoreName(disk vfs.FS) error {
	db, err := openDatabase(context.Background(), makeOfflineConfig(disk))
	if err != nil {
		return err
	}
	db.write(pebble.Sync, func(batch *pebble.Batch) { mustSucceed(batch.Delete(storeNameKey, nil)) })
	return db.close()
}

// HasSavedName reports whether the running store's disk has a name.
func (n *Node) HasSavedName() bool {
	var exists bool
	err := n.callEngine(func(e *engine) error { _, exists = readValue(e.db, storeNameKey); return nil })
	return err == nil && exists
}

// HasReconciled reports whether the store has reconciled its groups, and has no pending write.
func (n *Node) HasReconciled() bool {
	var isDone bool
	err := n.callEngine(func(e *engine) error {
		isDone = e.tickCount > reportIntervalTicks && e.pendingWriteCount == 0
		return nil
	})
	return err == nil && isDone
}

// HasCompactedLog reports whether a group has compacted its stored log to less than MaxLogBytes.
func (n *Node) HasCompactedLog(groupID uint32) bool {
	var isCompacted bool
	err := n.callEngine(func(e *engine) error {
		log := loadStableLog(e.db, groupID)
		isCompacted = log.byteCount < e.config.MaxLogBytes && log.baseIndex > 2
		return nil
	})
	return err == nil && isCompacted
}

// IsIDRequired reports whether the store's directory is that of an upgraded cluster whose stores all have its ID.
func (n *Node) IsIDRequired() bool { return n.directory.Load().GetIsIdRequired() }

// CountOutvotedReplicas returns the number of groups in which the store knows that it is outvoted.
func (n *Node) CountOutvotedReplicas() (count int) {
	_ = n.callEngine(func(e *engine) error { // The count of a stopped store is zero.
		for _, r := range e.orderedReplicas {
			if r.comparison.wasOutvoted {
				count++
			}
		}
		return nil
	})
	return count
}

// GetDelay returns the mean delay by which the stores compare each other.
func (n *Node) GetDelay() time.Duration {
	var delay time.Duration
	mustSucceed(n.callEngine(func(e *engine) error { delay = e.delays.getTotal(); return nil }))
	return delay
}

// DeleteFirstResult deletes a record of a bucket from a stopped store's disk, and changes neither the checksum nor the index.
func DeleteFirstResult(disk vfs.FS, groupID uint32) error {
	db, err := openDatabase(context.Background(), makeOfflineConfig(disk))
	if err != nil {
		return err
	}
	state := &wire.AppliedState{}
	readMessage(db, makeGroupKey(kindApplied, groupID), state)
	records := newRecordReader(db, groupID, state)
	err = errors.New("the group has no bucket")
	records.Scan([]byte{kv.BucketTable}, []byte{kv.BucketTable + 1}, func(key, _ []byte) bool {
		if _, isBucketed := findBucket(key); isBucketed && key[1] == 0 {
			err = db.Delete(slices.Concat(records.prefix, key), pebble.Sync)
		}
		return err != nil
	})
	return errors.Join(err, db.close())
}

// LoseRecord deletes a record of a running store from Pebble alone, as a defect of the database would.
func (g *Group) LoseRecord(key []byte) error {
	g.replica.applier.save()
	return g.replica.applier.db.Delete(slices.Concat(g.records.stored.prefix, key), pebble.Sync)
}

// LoseKeyCopy deletes the copy of a record's key in the database alone.
func (g *Group) LoseKeyCopy(key []byte) error {
	g.replica.applier.save()
	return g.replica.applier.db.Delete(replaceKind(slices.Concat(g.records.stored.prefix, key), kindKeyCopy), pebble.Sync)
}

// CountPayloadBytes returns the size of the payloads that the last collection has found in a group's state.
func (n *Node) CountPayloadBytes(groupID uint32) int64 {
	if e := n.engine.Load(); e != nil {
		return e.replicas[groupID].payloads.stateSize.Load().GetPayloadBytes()
	}
	return 0
}

// CountTableBytes returns the size of the tables on a stopped store's disk, once its memtables are flushed.
func CountTableBytes(disk vfs.FS) (uint64, error) {
	db, err := openDatabase(context.Background(), makeOfflineConfig(disk))
	if err != nil {
		return 0, err
	}
	err = db.Flush()
	return db.Metrics().Table.Local.LiveSize, errors.Join(err, db.close())
}

// OpenExportedState opens a view of a group's state as an export does, and returns the function that closes it.
func (n *Node) OpenExportedState(groupID uint32) (closeView func()) {
	view, _, release := n.engine.Load().replicas[groupID].openExportedState()
	return func() { mustSucceed(view.Close()); release() }
}
