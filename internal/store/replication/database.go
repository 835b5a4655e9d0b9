package replication

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/payload"
)

const (
	databaseName = "raft"
	// corruptionMarkerName, inside the database directory, makes the next start discard the database.
	corruptionMarkerName = "CORRUPT"

	// defaultMaxVerifiedAtStartBytes takes about a second of one core.
	defaultMaxVerifiedAtStartBytes = 64 << 20

	memTableBytes = 32 << 20
	// verificationCacheBytes is small because a verification reads each block once.
	verificationCacheBytes = 16 << 20
	// maxMemTableCount is high because a write stall would hold up every commit. A burst is absorbed and compacted afterwards.
	maxMemTableCount = 16
	// level0CompactionThreshold is high because every flush spans all groups, so each compaction out of level 0 rewrites the whole
	// next level. Lookups of new IDs stop at the key filter, and do not pay for the longer wait.
	level0CompactionThreshold = 16
)

var (
	errStopped          = status.Error(codes.Unavailable, "this store is not running")
	errUnknownFormat    = errors.New("unsupported format")
	errChecksumMismatch = errors.New("checksum mismatch")
)

// database is the Pebble instance of a store.
type database struct {
	*pebble.DB
	fileSystem vfs.FS
	path       string
	tables     *tablePacingFS
	// abortForDamage marks the database as corrupt, and does not return.
	abortForDamage func(error)
	// maxMemTableCount is the number of memtables at which writes stop.
	maxMemTableCount int
	// hasUnverifiedRecords is set from a partial verification until the end of the first scrub.
	hasUnverifiedRecords atomic.Bool
	// chain is used by one goroutine at a time: the one that starts the store, then the log writer.
	chain writeChain
	// payloadStores maps a group ID to its *payload.Store.
	payloadStores sync.Map
	payloadWrites payload.WriteCounts
	// closeMutex is held shared by users that Run does not wait for, and exclusively after close.
	closeMutex sync.RWMutex
}

// openDatabase verifies and opens the database, and adds what data of cluster version 1 lacks.
func openDatabase(ctx context.Context, config Config) (*database, error) {
	path, startTime := config.FileSystem.PathJoin(config.DataDirectory, databaseName), time.Now()
	contents, err := verifyDatabase(ctx, config, path, cmp.Or(config.MaxVerifiedAtStartBytes, defaultMaxVerifiedAtStartBytes))
	if err != nil {
		return nil, fmt.Errorf("verify database %s: %w", path, err)
	}
	config.Logger.Info("verified the store database", "duration", time.Since(startTime), "results_follow", contents.isPartial)
	db := &database{chain: writeChain{number: contents.chainNumber}, fileSystem: config.FileSystem, path: path}
	db.hasUnverifiedRecords.Store(contents.isPartial)
	abort := func(err error) {
		if config.Abort != nil {
			config.Abort(err)
		}
		panic(err)
	}
	db.abortForDamage = func(cause error) { abort(db.markCorrupt(cause)) }
	db.tables = &tablePacingFS{FS: &spaceWaitingFS{FS: config.FileSystem, ctx: ctx, logger: config.Logger, abort: abort}, ctx: ctx}
	db.maxMemTableCount = countMemTables(config)
	if err := config.FileSystem.Remove(config.FileSystem.PathJoin(path, readErrorMarkerName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	options := makePebbleOptions(readErrorMarkingFS{db.tables, db}, config.Logger)
	options.MemTableStopWritesThreshold = db.maxMemTableCount
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			db.abortForDamage(fmt.Errorf("%s: %w", info.Path, info.Details))
		},
		// Pebble would repeat the compaction for ever. The next start finds out whether the error lasts.
		BackgroundError: func(err error) {
			if config.Logger.Error("background error in the store database", "error", err); errors.Is(err, syscall.EIO) {
				abort(fmt.Errorf("store database failed: %w", err))
			}
		},
	}
	if contents.isPartial {
		if err := flushLog(path, options); err != nil {
			return nil, fmt.Errorf("flush the write-ahead log of database %s: %w", path, err)
		}
	}
	if db.DB, err = pebble.Open(path, options); err != nil {
		return nil, fmt.Errorf("open database %s: %w", path, err)
	}
	if file, err := config.FileSystem.OpenReadWrite(config.FileSystem.PathJoin(path, syncedFileName), vfs.WriteCategoryUnspecified); err == nil {
		db.chain.file = file
	}
	db.write(pebble.Sync, func(batch *pebble.Batch) {
		mustSucceed(batch.Set(formatKey, makeFormatTag(contents.clusterVersion), nil))
		for groupID, state := range contents.migratedStates {
			writeMessage(batch, makeGroupKey(kindApplied, groupID), state)
		}
	})
	return db, nil
}

// flushLog empties the write-ahead log. An Open that has to flush it also waits for the compactions that this starts.
func flushLog(path string, options *pebble.Options) error {
	options = options.Clone()
	options.DisableAutomaticCompactions = true
	db, err := pebble.Open(path, options)
	if err != nil {
		return err
	}
	return db.Close()
}

// markCorrupt makes the next start discard the database, and returns the error with which to stop.
func (d *database) markCorrupt(cause error) error {
	return errors.Join(fmt.Errorf("store database is damaged; restart this store to rebuild it: %w", cause), d.createMarker(corruptionMarkerName))
}

func (d *database) createMarker(name string) error {
	marker, err := d.fileSystem.Create(d.fileSystem.PathJoin(d.path, name), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = marker.Close()
	}
	// The next start may not read the damaged part, so the marker must survive a power loss.
	if directory, openErr := d.fileSystem.OpenDir(d.path); openErr == nil {
		err = errors.Join(err, directory.Sync(), directory.Close())
	}
	return err
}

func makePebbleOptions(fileSystem vfs.FS, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS:                         blockCheckingFS{fileSystem},
		Logger:                     pebbleLogger{logger},
		FormatMajorVersion:         pebble.FormatValueSeparation,
		CacheSize:                  512 << 20,
		MemTableSize:               memTableBytes,
		L0StopWritesThreshold:      1000,
		L0CompactionThreshold:      level0CompactionThreshold,
		LBaseMaxBytes:              256 << 20,
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		MaxOpenFiles:               4096,
	}
	// Value separation would halve the latency of commits beside 6 MB entries. It is off because Pebble
	// 2.1.7 panics on a damaged blob file before it reports the corruption, so the store could never be
	// rebuilt. Turn it on once that is fixed; see journal/store-commit-path.md.
	options.TargetFileSizes[0] = 8 << 20
	for level := range options.Levels {
		options.Levels[level].BlockSize = 16 << 10
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(14)
	}
	return options
}

// runWhileOpen runs function unless the database is closed. Unlike a plain read lock, it never waits.
func (d *database) runWhileOpen(function func() error) error {
	if !d.closeMutex.TryRLock() {
		return errStopped
	}
	defer d.closeMutex.RUnlock()
	return function()
}

func (d *database) close() error {
	d.closeMutex.Lock()
	if d.chain.file != nil {
		_ = d.chain.file.Close()
	}
	return d.Close()
}

// write commits the batch that fill builds.
func (d *database) write(options *pebble.WriteOptions, fill func(*pebble.Batch)) {
	batch := d.NewBatch()
	defer batch.Close()
	fill(batch)
	d.commit(batch, options)
}

// commit makes a synced batch the next write of the chain.
func (d *database) commit(batch *pebble.Batch, options *pebble.WriteOptions) {
	if options.Sync {
		d.chain.extend(batch)
	}
	mustSucceed(batch.Commit(options))
	if options.Sync {
		d.chain.recordSync()
	}
}

// mustSucceed stops the process after a storage error; see the package comment.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Errorf("store database failed: %w", err))
	}
}

// readMessage decodes the value of key into message, and reports whether the key exists.
func readMessage(reader pebble.Reader, key []byte, message proto.Message) bool {
	value, exists := readValue(reader, key)
	mustSucceed(proto.Unmarshal(value, message))
	return exists
}

// lookupOptions replace Pebble's Get, which skips the Bloom filters of the last level. That level holds
// most records, so Get would read a block for every missing key.
var lookupOptions = pebble.IterOptions{UseL6Filters: true}

// readValue returns a copy of the value of key.
func readValue(reader pebble.Reader, key []byte) ([]byte, bool) {
	iterator, err := reader.NewIter(&lookupOptions)
	mustSucceed(err)
	defer func() { mustSucceed(iterator.Close()) }()
	return seekValue(iterator, key)
}

func seekValue(iterator *pebble.Iterator, key []byte) ([]byte, bool) {
	if !iterator.SeekPrefixGE(key) {
		mustSucceed(iterator.Error())
		return nil, false
	}
	value, err := iterator.ValueAndErr()
	mustSucceed(err)
	return bytes.Clone(value), true
}

// scanRange calls visit for the keys from start up to but excluding end, until that returns false.
func scanRange(reader pebble.Reader, start, end []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(start, end) >= 0 {
		return
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	mustSucceed(err)
	scanIterator(iterator, visit)
}

// scanIterator calls visit for the keys of iterator, until that returns false. It closes iterator.
func scanIterator(iterator *pebble.Iterator, visit func(key, value []byte) bool) {
	defer func() { mustSucceed(iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		mustSucceed(err)
		if !visit(iterator.Key(), value) {
			return
		}
	}
}

func writeMessage(batch *pebble.Batch, key []byte, message proto.Message) {
	mustSucceed(batch.Set(key, mustMarshal(message), nil))
}

func deleteRange(batch *pebble.Batch, start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		mustSucceed(batch.DeleteRange(start, end, nil))
	}
}

func deletePrefix(batch *pebble.Batch, prefix []byte) {
	deleteRange(batch, prefix, makePrefixEnd(prefix))
}

// mustMarshal encodes a message whose strings have already crossed gRPC or passed validation.
func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return encoded
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}
func (l pebbleLogger) Fatalf(format string, args ...any) { mustSucceed(fmt.Errorf(format, args...)) }
