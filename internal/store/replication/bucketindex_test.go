package replication

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

func makeResultKey(number int) []byte {
	return binary.BigEndian.AppendUint64(append(makeBucketPrefix(0), "\x04shop"...), uint64(number)*selectorMultiplier)
}

// openInitializedDatabase returns a database with one shard, and the state of that.
func openInitializedDatabase(t testing.TB, config Config) (*database, *wire.AppliedState) {
	db, err := openDatabase(t.Context(), config)
	require.NoError(t, err)
	directory, state := makeFirstDirectory([]*wire.Store{{Name: "store"}}, 1, 0), &wire.AppliedState{}
	initializeDatabase(db, directory, "store", makeEmptyStates(directory))
	readMessage(db, makeGroupKey(kindApplied, 1), state)
	return db, state
}

// importResults returns a disk on which a state has arrived in parts. Each part is a table without a synced write, so the write chain does not cover it.
func importResults(t *testing.T, resultCount int) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	db, state := openInitializedDatabase(t, makeOfflineConfig(disk))
	require.NoError(t, db.Flush())
	var records []byte
	for number := range resultCount {
		key := makeResultKey(number)
		if records = protowire.AppendBytes(protowire.AppendBytes(records, key), key); (number+1)%(resultCount/4) == 0 {
			require.NoError(t, importPart(db, &wire.SnapshotHeader{Group: 1, State: state}, records))
			require.NoError(t, db.Flush())
			records = nil
		}
	}
	db.write(pebble.Sync, func(batch *pebble.Batch) { writeMessage(batch, makeGroupKey(kindApplied, 1), state) })
	require.NoError(t, db.close())
	return disk
}

// readResults returns the panic with which Pebble refuses a damaged block, and otherwise requires every result.
func readResults(t require.TestingT, view pebble.Reader, resultCount int, index func(*recordCache)) (err error) {
	state := &wire.AppliedState{}
	var values [][]byte
	func() {
		defer recoverError(&err)
		readMessage(view, makeGroupKey(kindApplied, 1), state)
		records := loadRecordCache(view, 1, state)
		index(records)
		for number := range resultCount {
			value, _ := records.Get(makeResultKey(number))
			values = append(values, value)
		}
	}()
	for number, value := range values {
		require.Equal(t, makeResultKey(number), value, "result %d", number)
	}
	return err
}

func TestPartialVerificationLetsNoDamagedResultBeRead(t *testing.T) {
	t.Parallel()
	const resultCount, path = 12, "/data/" + databaseName
	intact := importResults(t, resultCount)
	contents, err := verifyDatabase(t.Context(), makeOfflineConfig(intact), path, 1)
	require.NoError(t, err)
	require.True(t, contents.isPartial)
	names, err := intact.List(path)
	require.NoError(t, err)
	slices.Sort(names)
	for _, pattern := range []string{".sst", "MANIFEST-"} {
		matches := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.Contains(name, pattern) || strings.HasPrefix(name, "marker") })
		t.Run(pattern, rapid.MakeCheck(func(rt *rapid.T) {
			disk := intact.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
			name := path + "/" + rapid.SampledFrom(matches).Draw(rt, "file")
			file, err := disk.Open(name)
			require.NoError(rt, err)
			data, err := io.ReadAll(file)
			require.NoError(rt, errors.Join(err, file.Close()))
			// Pebble takes a damaged record of its manifest for the end of the file.
			if offset := len(data) - rapid.IntRange(1, len(data)).Draw(rt, "distance from the end"); pattern == ".sst" {
				data[offset] ^= 1 << rapid.IntRange(0, 7).Draw(rt, "bit")
			} else {
				data = data[:offset]
			}
			file, err = disk.Create(name, vfs.WriteCategoryUnspecified)
			require.NoError(rt, err)
			_, err = file.Write(data)
			require.NoError(rt, err)
			require.NoError(rt, file.Close())
			if _, err := verifyDatabase(t.Context(), makeOfflineConfig(disk), path, 1); err != nil {
				return
			}
			options := makePebbleOptions(disk, slog.New(slog.DiscardHandler))
			options.ReadOnly, options.EventListener = true, &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
			db, err := pebble.Open(path, options)
			require.NoError(rt, err)
			defer db.Close()
			if err := readResults(rt, db, resultCount, func(records *recordCache) { records.indexBuckets(t.Context()) }); err != nil {
				require.Equal(rt, ".sst", pattern, "only a damaged table may be found after the start: %v", err)
			}
		}))
	}
}

// A release before cluster version 6 has written some of the bucket's records.
func TestBucketWithAnIncompleteIndexIsRead(t *testing.T) {
	t.Parallel()
	const resultCount = 8
	db, state := openInitializedDatabase(t, makeOfflineConfig(vfs.NewMem()))
	defer func() { require.NoError(t, db.close()) }()
	records := loadRecordCache(db, 1, state)
	for number := range resultCount {
		if records.Set(makeResultKey(number), makeResultKey(number)); number < resultCount/2 {
			clear(records.segments)
		}
	}
	state.Checksum = records.checksum.encode()
	batch := db.NewBatch()
	writeMessage(batch, makeGroupKey(kindApplied, 1), state)
	records.save(batch)
	require.NoError(t, verifyUnindexedRecords(t.Context(), db, 1, state))
	require.NoError(t, readResults(t, db, resultCount, func(records *recordCache) {
		records.indexBuckets(t.Context())
		require.Empty(t, records.unindexedBuckets)
	}))
	require.NoError(t, db.Delete(slices.Concat(records.stored.prefix, makeResultKey(0)), pebble.NoSync))
	require.ErrorIs(t, verifyUnindexedRecords(t.Context(), db, 1, state), errChecksumMismatch)
}

func TestIndexIsDeletedWithItsBucketAndItsGeneration(t *testing.T) {
	t.Parallel()
	db, state := openInitializedDatabase(t, makeOfflineConfig(vfs.NewMem()))
	defer func() { require.NoError(t, db.close()) }()
	for name, deleteBucket := range map[string]func(*recordCache){
		"expiry": func(records *recordCache) { records.DeleteBucket(0); records.save(db.NewBatch()) },
		"transfer": func(*recordCache) {
			(&engine{db: db}).deleteState(1, &wire.AppliedState{Generation: state.Generation + 1})
		},
		"next start": func(*recordCache) { newApplier(db, 1, nil) },
	} {
		countKeys := func() (keyCount int) {
			scanRange(db, []byte{kindIndex}, []byte{kindIndex + 1}, func(_, _ []byte) bool { keyCount++; return true })
			return keyCount
		}
		records := loadRecordCache(db, 1, &wire.AppliedState{Generation: state.Generation + 1})
		records.Set(makeResultKey(0), nil)
		records.save(db.NewBatch())
		require.Equal(t, 2, countKeys(), name)
		deleteBucket(records)
		require.Zero(t, countKeys(), name)
	}
}

// GetCPUTime returns that of the process.
func GetCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkManyResults fills one bucket with b.N small results, as in -benchtime 40000000x, and starts the store again. It reports
// the time of a new ID, without and with compactions, among the first and after the last.
func BenchmarkManyResults(b *testing.B) {
	config := Config{FileSystem: vfs.Default, DataDirectory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	db, state := openInitializedDatabase(b, config)
	records, resultCount, sampleCount := loadRecordCache(db, 1, state), 0, b.N/20+1
	addResults := func(count int, name string) {
		startTime, cpuTime := time.Now(), GetCPUTime(b)
		for end := resultCount + count; resultCount < end; resultCount++ {
			key := makeResultKey(resultCount)
			if _, exists := records.Get(key); exists {
				b.Fatalf("result %d exists", resultCount)
			}
			if records.Set(key, key[:16]); len(records.dirty) == 4096 || resultCount == end-1 {
				batch := db.NewBatch()
				state.Checksum = records.checksum.encode()
				writeMessage(batch, makeGroupKey(kindApplied, 1), state)
				records.save(batch)
			}
		}
		b.ReportMetric(float64(time.Since(startTime))/float64(count), name+"-ns/id")
		b.ReportMetric(float64(GetCPUTime(b)-cpuTime)/float64(count), name+"-cpu-ns/id")
	}
	addResults(sampleCount, "empty")
	addResults(b.N, "filling")
	for _, start := range []struct {
		name          string
		maxTableBytes int64
	}{{"start-s", 0}, {"whole-start-s", math.MaxInt64}} {
		require.NoError(b, db.close())
		startTime := time.Now()
		config.MaxVerifiedAtStartBytes = start.maxTableBytes
		var err error
		db, err = openDatabase(b.Context(), config)
		require.NoError(b, err)
		records = loadRecordCache(db, 1, state)
		b.ReportMetric(time.Since(startTime).Seconds(), start.name)
	}
	startTime := time.Now()
	records.indexBuckets(b.Context())
	b.ReportMetric(time.Since(startTime).Seconds(), "filter-s")
	addResults(sampleCount, "full")
	b.ReportMetric(float64(db.Metrics().Total().TablesSize>>20), "MiB")
	require.NoError(b, db.close())
}
