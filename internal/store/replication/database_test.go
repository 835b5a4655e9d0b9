package replication

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func openTestDatabase(t testing.TB, fileSystem vfs.FS, directory string) *database {
	db, err := openDatabase(t.Context(), Config{FileSystem: fileSystem, DataDirectory: directory, Logger: slog.Default()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.close()) })
	return db
}

// BenchmarkMissingKey looks up new keys among 4 million compacted records, three times the block cache.
func BenchmarkMissingKey(b *testing.B) {
	db := openTestDatabase(b, vfs.Default, b.TempDir())
	const batchCount, batchLength, keyStep = 1000, 4000, 1 << 40
	prefix, value := makeRecordPrefix(1, 0), make([]byte, 400)
	random := rand.NewChaCha8([32]byte{})
	for i := range uint64(batchCount) {
		db.write(pebble.NoSync, func(batch *pebble.Batch) {
			for j := range uint64(batchLength) {
				_, _ = random.Read(value[:100])
				insertRecord(batch, prefix, binary.BigEndian.AppendUint64(makeBucketPrefix(0), (i*batchLength+j)*keyStep), value)
			}
		})
	}
	require.NoError(b, db.Compact(b.Context(), prefix, makePrefixEnd(prefix), true))
	cache := loadRecordCache(db, 1, &wire.AppliedState{})
	cache.indexBuckets(b.Context())
	for name, reader := range map[string]kv.Getter{"Pebble": cache.stored, "key filter": cache} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, exists := reader.Get(binary.BigEndian.AppendUint64(makeBucketPrefix(0), rand.Uint64N(batchCount*batchLength*keyStep)|1)); exists {
					b.Fatal("found a key that was never written")
				}
			}
		})
	}
}

func TestStoreWithDamagedDatabaseBootstrapsNoCluster(t *testing.T) {
	disk, endpoint := vfs.NewMem(), transporttest.NewEndpoint(t, "store-0")
	require.NoError(t, disk.MkdirAll("/data/"+damagedDatabaseName, 0o700))
	stores := []*wire.Store{{Name: endpoint.Name(), Address: endpoint.Address()}}
	node, err := New(Config{Endpoint: endpoint, DataDirectory: "/data", FileSystem: disk, Stores: stores})
	require.NoError(t, err)
	require.ErrorContains(t, node.Run(t.Context()), "restore a backup")
}

func TestNewerPebbleFormatIsNeitherOpenedNorReplaced(t *testing.T) {
	disk := vfs.NewMem()
	config := Config{FileSystem: disk, DataDirectory: "/data", Logger: slog.Default()}
	db, err := openDatabase(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, db.close())
	marker, _, err := atomicfs.LocateMarker(disk, db.path, "format-version")
	require.NoError(t, err)
	require.NoError(t, marker.Move((pebble.FormatNewest + 1).String()))
	_, err = openOrReplaceDatabase(t.Context(), config)
	require.ErrorContains(t, err, "Pebble format")
	require.ErrorIs(t, err, errUnknownFormat)
}

func TestUnknownFormatIsNeitherOpenedNorReplaced(t *testing.T) {
	disk := vfs.NewCrashableMem()
	require.NoError(t, openTestDatabase(t, disk, "/data").Set(formatKey, []byte{clusterversion.Latest + 1}, pebble.Sync))
	config := Config{FileSystem: disk.CrashClone(vfs.CrashCloneCfg{}), DataDirectory: "/data", Logger: slog.Default()}
	_, err := openOrReplaceDatabase(t.Context(), config)
	require.ErrorIs(t, err, errUnknownFormat)
}

// BenchmarkStart verifies and opens a database of 2 million records of 200 bytes, half of them random.
func BenchmarkStart(b *testing.B) {
	const shardCount, batchCount, batchLength = 12, 504, 4000
	config := Config{FileSystem: vfs.Default, DataDirectory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	db, err := openDatabase(b.Context(), config)
	require.NoError(b, err)
	directory := makeFirstDirectory([]*wire.Store{{Name: "store"}}, shardCount, 0)
	initializeDatabase(db, directory, "store", makeEmptyStates(directory))
	record, random := make([]byte, 200), rand.NewChaCha8([32]byte{})
	for i := range uint32(batchCount) {
		db.write(pebble.NoSync, func(batch *pebble.Batch) {
			for range batchLength {
				_, _ = random.Read(record[:100])
				insertRecord(batch, makeRecordPrefix(1+i%shardCount, 0), append([]byte{'k'}, record[:30]...), record[30:])
			}
		})
	}
	require.NoError(b, errors.Join(db.Flush(), db.close()))
	for b.Loop() {
		db, err := openDatabase(b.Context(), config)
		require.NoError(b, err)
		require.NoError(b, db.close())
	}
}
