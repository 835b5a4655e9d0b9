package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/wire"
)

// verifiedContents is what verifyDatabase found.
type verifiedContents struct {
	// clusterVersion is zero in a new database.
	clusterVersion uint32
	chainNumber    uint64
	// migratedStates holds, by group, the states that had no checksum, with one.
	migratedStates map[uint32]*wire.AppliedState
	// isPartial is set if the buckets with a complete index were not read.
	isPartial bool
}

// verifyDatabase reads the database at path and checks it. If its tables have more than maxTableBytes, it leaves the indexed buckets
// to the scrub. It opens it read-only, so that Pebble neither deletes files that a damaged manifest omits nor reads damaged ones in the background.
func verifyDatabase(ctx context.Context, config Config, path string, maxTableBytes int64) (contents verifiedContents, err error) {
	defer recoverError(&err)
	names, err := config.FileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return contents, nil
	} else if err != nil {
		return contents, err
	}
	if slices.Contains(names, corruptionMarkerName) {
		return contents, errors.New("an earlier run found damage")
	}
	marker, err := atomicfs.ReadMarker(config.FileSystem, path, "format-version")
	if err != nil {
		return contents, err
	}
	if format, _ := strconv.ParseUint(marker, 10, 64); format > uint64(pebble.FormatNewest) {
		return contents, fmt.Errorf("%w: the data has Pebble format %d, and this binary supports up to %d; upgrade it", errUnknownFormat, format, pebble.FormatNewest)
	}
	options := makePebbleOptions(config.FileSystem, config.Logger)
	options.ReadOnly, options.CacheSize = true, verificationCacheBytes
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // The read fails too.
	options.EnsureDefaults()
	db, err := pebble.Open(path, options)
	// Pebble creates its manifest before any log or table.
	isDataFile := func(name string) bool { return strings.HasSuffix(name, ".log") || strings.HasSuffix(name, ".sst") }
	if errors.Is(err, pebble.ErrDBDoesNotExist) && !slices.ContainsFunc(names, isDataFile) {
		return contents, nil
	} else if err != nil {
		return contents, err
	}
	defer db.Close()

	if tag, exists := readValue(db, formatKey); exists {
		if contents.clusterVersion = uint32(tag[0]); contents.clusterVersion > clusterversion.Latest {
			return contents, fmt.Errorf("%w: the data has version %v, and this binary supports up to %d; upgrade it", errUnknownFormat, tag, clusterversion.Latest)
		}
	}
	if contents.chainNumber, err = verifyWriteChain(db, config.FileSystem, path); err != nil {
		return contents, err
	}
	if contents.isPartial = db.Metrics().Total().TablesSize > maxTableBytes && !slices.Contains(names, readErrorMarkerName); !contents.isPartial {
		if err := verifyTables(ctx, db, options, path); err != nil {
			return contents, err
		}
	}
	contents.migratedStates, err = verifyGroups(ctx, db, contents.clusterVersion, contents.isPartial)
	return contents, err
}

// recoverError turns a panic into an error. Both mustSucceed and Pebble panic on damaged data.
func recoverError(err *error) {
	switch cause := recover().(type) {
	case nil:
	case error:
		*err = cause
	default:
		*err = fmt.Errorf("%v", cause)
	}
}

// checkInParallel returns the first error or panic of check.
func checkInParallel[T any](ctx context.Context, items []T, check func(context.Context, T) error) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		checks.Go(func() (err error) {
			defer recoverError(&err)
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return check(ctx, item)
		})
	}
	return checks.Wait()
}

// verifyTables checks every block, also the filters and the deleted records, which a scan does not read.
func verifyTables(ctx context.Context, db *pebble.DB, options *pebble.Options, path string) error {
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	return checkInParallel(ctx, slices.Concat(levels...), func(ctx context.Context, table pebble.SSTableInfo) error {
		name := table.BackingSSTNum.String() + ".sst"
		if err := verifyTable(ctx, options, options.FS.PathJoin(path, name)); err != nil {
			return fmt.Errorf("table %s: %w", name, err)
		}
		return nil
	})
}

func verifyTable(ctx context.Context, options *pebble.Options, path string) error {
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums()
}

// verifyGroups checks each group's log and records, and returns the states that had no checksum, with one.
func verifyGroups(ctx context.Context, db *pebble.DB, clusterVersion uint32, isPartial bool) (map[uint32]*wire.AppliedState, error) {
	directory := &wire.StoreDirectory{}
	if !readMessage(db, directoryKey, directory) || clusterVersion < clusterversion.Initial {
		var err error
		for _, kind := range []byte{kindApplied, kindHardState, kindLog} {
			scanRange(db, []byte{kind}, []byte{kind + 1}, func(key, _ []byte) bool {
				err = fmt.Errorf("group %d has data, but the directory or the format tag is missing", binary.BigEndian.Uint32(key[1:]))
				return false
			})
		}
		return nil, err
	}
	groupIDs := listGroupIDs(directory.Identity.ShardCount)
	states, migratedStates := map[uint32]*wire.AppliedState{}, map[uint32]*wire.AppliedState{}
	for _, groupID := range groupIDs {
		state := &wire.AppliedState{}
		if states[groupID] = state; readMessage(db, makeGroupKey(kindApplied, groupID), state) && state.Checksum == nil {
			migratedStates[groupID] = state
		}
	}
	return migratedStates, checkInParallel(ctx, groupIDs, func(ctx context.Context, groupID uint32) error {
		state, log := states[groupID], loadStableLog(db, groupID)
		if term, err := log.Term(state.Index); err != nil || term != state.Term {
			return fmt.Errorf("the log of group %d, from index %d to %d, lacks the applied entry %d of term %d", groupID, log.baseIndex, log.getLast().index, state.Index, state.Term)
		}
		if isPartial && state.Checksum != nil {
			return verifyUnindexedRecords(ctx, db, groupID, state)
		}
		sum, err := verifyRecords(db, groupID, state, func(_, _ []byte) error { return ctx.Err() })
		state.Checksum = sum.encode()
		return err
	})
}
