package replication

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// DropRecords injects a fault into a stopped store: it deletes the bucketed records whose key contains
// substring, and corrects the checksums. Only a comparison with other replicas can then find the damage.
func DropRecords(dataDirectory string, substring []byte) (droppedCount int, err error) {
	defer recoverError(&err)
	db, err := pebble.Open(filepath.Join(dataDirectory, databaseName), makePebbleOptions(vfs.Default, slog.Default()))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	directory, batch := &wire.StoreDirectory{}, db.NewBatch()
	defer batch.Close()
	readMessage(db, directoryKey, directory)
	for _, groupID := range listGroupIDs(directory.Identity.GetShardCount()) {
		state := &wire.AppliedState{}
		if !readMessage(db, makeGroupKey(kindApplied, groupID), state) {
			continue
		}
		sum, prefix := decodeChecksum(state.Checksum), makeRecordPrefix(groupID, state.Generation)
		scanRange(db, prefix, makePrefixEnd(prefix), func(storedKey, value []byte) bool {
			if key := storedKey[len(prefix):]; key[0] == kv.BucketTable && bytes.Contains(key, substring) {
				sum.adjust(key, -hashRecord(key, value))
				mustSucceed(batch.Delete(storedKey, nil))
				droppedCount++
			}
			return true
		})
		state.Checksum = sum.encode()
		writeMessage(batch, makeGroupKey(kindApplied, groupID), state)
	}
	return droppedCount, batch.Commit(pebble.Sync)
}
