package replication

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

func listBackupGroupIDs(shardCount uint32) []uint32 {
	return slices.DeleteFunc(listGroupIDs(shardCount), func(id uint32) bool { return id == router.DirectoryGroup })
}

// ErrBackupTooLarge ends a Restore that has begun to write.
var ErrBackupTooLarge = errors.New("the disk lacks space for the backup")

// Restore fills the empty data directory of the store with the given name from a backup. It uses
// DataDirectory, Stores, Logger and FileSystem of config. Run it for each initial store in config.Stores, with
// the same backup, and then start them. An initial store that is left empty copies its groups from the others.
// Each store gets only its own shards, and the cluster does not start while two initial stores are empty.
// amend may change the state of each group, and must be deterministic. amendmentHash identifies its effect, and is
// part of the cluster's identity, so that stores whose first states differ never form a group.
// After ErrBackupTooLarge, Restore reads and writes nothing more, but its files stay open and amend may still be running.
func Restore(ctx context.Context, config Config, name string, input io.Reader, amendmentHash uint64, amend func(groupID uint32, restored kv.Reader, state kv.ReadWriter) error) (err error) {
	if config, err = completeConfig(config); err != nil {
		return err
	}
	if !listsStore(config, name) {
		return fmt.Errorf("restore store %q: it is not among the stores %v", name, config.Stores)
	}
	// openDatabase upgrades the database, so one that holds a store is refused before it.
	if exists, err := hasStore(config); err != nil {
		return fmt.Errorf("restore store %q: check that %s holds no store: %w", name, config.DataDirectory, err)
	} else if exists {
		return fmt.Errorf("restore store %q: %s already holds a store", name, config.DataDirectory)
	}
	gate := &fullDiskGate{}
	config.FileSystem = &spaceWaitingFS{FS: config.FileSystem, gate: gate}
	err = gate.runTask(func() error { return fillDatabase(ctx, config, name, gatedReader{input, gate}, amendmentHash, amend) })
	if isDiskFull(err) {
		return fmt.Errorf("restore store %q into %s: %w: %w", name, config.DataDirectory, ErrBackupTooLarge, err)
	}
	return err
}

// fillDatabase is the part of Restore that writes.
func fillDatabase(ctx context.Context, config Config, name string, input io.Reader, amendmentHash uint64, amend func(uint32, kv.Reader, kv.ReadWriter) error) (err error) {
	db, err := openDatabase(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.close()) }()
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	directory, states, err := importBackup(ctx, db, bufio.NewReader(decompressor), name, config.Stores, amendmentHash)
	if err != nil {
		return fmt.Errorf("restore store %q: read backup: %w", name, err)
	}
	for groupID, state := range states {
		records, batch := loadRecordCache(db, groupID, state), db.NewBatch()
		err := amend(groupID, records.stored, records)
		state.Checksum = records.checksum.encode()
		records.save(batch)
		if err = errors.Join(err, batch.Close()); err != nil {
			return fmt.Errorf("restore store %q: amend group %d: %w", name, groupID, err)
		}
	}
	states[router.DirectoryGroup] = makeEmptyStates(directory)[router.DirectoryGroup]
	// Only this write makes the records part of a state. The first start deletes the unused ones.
	initializeDatabase(db, directory, name, states)
	return nil
}

// HasDatabase reports whether a store has been started or restored in dataDirectory.
func HasDatabase(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, databaseName))
	return !errors.Is(err, fs.ErrNotExist)
}

// hasStore opens the database read-only, and reports whether a store has been initialized in it.
func hasStore(config Config) (exists bool, err error) {
	defer recoverError(&err)
	path := config.FileSystem.PathJoin(config.DataDirectory, databaseName)
	if _, err := config.FileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	options := makePebbleOptions(config.FileSystem, config.Logger)
	options.ReadOnly = true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // The read fails too.
	db, err := pebble.Open(path, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer db.Close()
	_, exists = readValue(db, directoryKey)
	return exists, nil
}

// importBackup reads a whole backup, and returns the first directory of stores. It stores the records, and returns the state, of the shards that this
// places on the store with the given name, and of the catalog, which every restore amends to list the tokens and URLs.
func importBackup(ctx context.Context, db *database, input protodelim.Reader, name string, stores []*wire.Store, amendmentHash uint64) (*wire.StoreDirectory, map[uint32]*wire.AppliedState, error) {
	decoder := protodelim.UnmarshalOptions{MaxSize: transport.MaxMessageSize}
	header := &wire.BackupHeader{}
	if err := decoder.UnmarshalFrom(input, header); err != nil {
		return nil, nil, fmt.Errorf("read header: %w", err)
	}
	if header.FormatVersion < clusterversion.Initial || header.FormatVersion > clusterversion.Latest || header.ShardCount > maxShardCount {
		return nil, nil, fmt.Errorf("%w: version %d with %d shards, expected up to version %d", errUnknownFormat, header.FormatVersion, header.ShardCount, clusterversion.Latest)
	}
	directory := makeFirstDirectory(stores, header.ShardCount, header.BackupId^amendmentHash<<1)
	isImported := func(groupID uint32) bool {
		return groupID == router.CatalogGroup || slices.Contains(directory.Placements[groupID].GetStoreIds(), getStoreID(name))
	}
	states := map[uint32]*wire.AppliedState{}
	var current *wire.SnapshotHeader
	var startedIDs []uint32
	for {
		part := &wire.SnapshotPart{}
		if err := decoder.UnmarshalFrom(input, part); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, nil, err
		}
		if version := part.Header.GetClusterVersion(); version > clusterversion.Latest {
			return nil, nil, fmt.Errorf("%w: group %d has version %d, expected up to %d", errUnknownFormat, part.Header.Group, version, clusterversion.Latest)
		}
		if part.Header.GetState() != nil {
			current = part.Header
			current.State.Generation = rand.Uint64()
			// A repeated header starts a new attempt, which repeats every group from that one on.
			if index := slices.Index(startedIDs, current.Group); index >= 0 {
				for _, groupID := range startedIDs[index:] {
					delete(states, groupID)
					if err := purgeImportedGroup(ctx, db, groupID); err != nil {
						return nil, nil, fmt.Errorf("delete an earlier copy of group %d: %w", groupID, err)
					}
				}
				startedIDs = startedIDs[:index]
			}
			startedIDs = append(startedIDs, current.Group)
		} else if current == nil {
			return nil, nil, errors.New("records precede their group's header")
		}
		if isImported(current.Group) {
			if err := importPart(db, current, part.Records); err != nil {
				return nil, nil, err
			}
		}
		if part.IsLast {
			states[current.Group] = current.State
		}
	}
	for _, groupID := range listBackupGroupIDs(header.ShardCount) {
		if states[groupID] == nil {
			return nil, nil, fmt.Errorf("group %d is missing", groupID)
		}
		directory.LastFoundingTerm = max(directory.LastFoundingTerm, states[groupID].Term)
	}
	maps.DeleteFunc(states, func(groupID uint32, _ *wire.AppliedState) bool { return !isImported(groupID) })
	return directory, states, nil
}

// purgeImportedGroup deletes all records and payloads of a group, and frees their disk space.
func purgeImportedGroup(ctx context.Context, db *database, groupID uint32) error {
	db.write(pebble.NoSync, func(batch *pebble.Batch) { deleteRecords(batch, makeGroupKey(kindRecord, groupID)) })
	for _, kind := range generationKinds {
		prefix := makeGroupKey(kind, groupID)
		if err := db.Compact(ctx, prefix, makePrefixEnd(prefix), false); err != nil {
			return err
		}
	}
	return db.removePayloadStore(groupID)
}
