package replication

import (
	"crypto/rand"
	"io"
	"math"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// failTableReads returns a disk on which the reads of tables fail with EIO while isFailing returns true.
func failTableReads(disk vfs.FS, isFailing func() bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && isFailing() {
			return syscall.EIO
		}
		return nil
	}))
}

var testKey = []byte("x")

// writeTable returns the open database of disk after it has flushed a value of byteCount random bytes.
func writeTable(t *testing.T, disk vfs.FS, byteCount int) *database {
	db, err := openDatabase(t.Context(), makeOfflineConfig(disk))
	require.NoError(t, err)
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // never fails
	require.NoError(t, db.Set(testKey, value, pebble.Sync))
	require.NoError(t, db.Flush())
	return db
}

func TestTransientReadErrorAtStartLosesNoDatabase(t *testing.T) {
	for name, failureCount := range map[string]int64{"one read": 1, "one whole start": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			require.NoError(t, writeTable(t, disk, 100).close())
			var remainingCount atomic.Int64
			remainingCount.Store(failureCount)
			_, isReplaced, err := DumpDatabase(failTableReads(disk, func() bool { return remainingCount.Add(-1) >= 0 }))
			require.NoError(t, err)
			require.Equal(t, failureCount > 1, isReplaced)

			contents, isReplaced, err := DumpDatabase(disk)
			require.NoError(t, err)
			require.False(t, isReplaced)
			require.Contains(t, contents, string(testKey))
		})
	}
}

func TestReadErrorInACompactionStopsTheProcess(t *testing.T) {
	const childVariable = "BURST_TEST_FAIL_COMPACTION"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "store database failed")
		return
	}
	var isFailing atomic.Bool
	db := writeTable(t, failTableReads(vfs.NewMem(), isFailing.Load), 100)
	require.NoError(t, db.Set(testKey, nil, pebble.Sync))
	require.NoError(t, db.Flush())
	isFailing.Store(true)
	_ = db.Compact(t.Context(), []byte{0}, []byte{0xff}, false) // The error reaches the listener too.
	_ = db.close()
}

func TestStartAfterAReadErrorVerifiesALargeDatabaseWhole(t *testing.T) {
	for name, isLasting := range map[string]bool{"transient": false, "lasting": true} {
		t.Run(name, func(t *testing.T) {
			const valueBytes = 50_000
			var isFailing atomic.Bool
			// Only the middle of the table fails, which a partial verification does not read.
			config := makeOfflineConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isMiddle := operation.Offset > valueBytes/2 && operation.Offset < 3*valueBytes/2
				if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && isMiddle && isFailing.Load() {
					return syscall.EIO
				}
				return nil
			})))
			config.MaxVerifiedAtStartBytes = 1
			startStore := func() *database {
				db, err := openOrReplaceDatabase(t.Context(), config)
				require.NoError(t, err)
				return db
			}
			db, value := startStore(), make([]byte, valueBytes)
			_, _ = rand.Read(value) // never fails
			for _, key := range []string{"x1", "x2", "x3"} {
				require.NoError(t, db.Set([]byte(key), value, pebble.Sync))
			}
			require.NoError(t, db.Flush())
			require.NoError(t, db.close())

			isFailing.Store(true)
			db = startStore()
			require.True(t, db.hasUnverifiedRecords.Load())
			_, _, err := db.Get([]byte("x2"))
			require.ErrorIs(t, err, syscall.EIO)
			require.NoError(t, db.close())

			isFailing.Store(isLasting)
			db = startStore()
			require.False(t, db.hasUnverifiedRecords.Load())
			require.Equal(t, isLasting, hasDamagedDatabase(config))
			require.NoError(t, db.close())
			if !isLasting {
				db = startStore()
				require.True(t, db.hasUnverifiedRecords.Load(), "only one start after the error verifies the whole database")
				require.NoError(t, db.close())
			}
		})
	}
}

// damageTables flips a bit in the middle of each table.
func damageTables(t *testing.T, disk vfs.FS) {
	const path = "/data/" + databaseName
	names, err := disk.List(path)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := disk.OpenReadWrite(path+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			data, err := io.ReadAll(file)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
}

func TestLargeDamagedBlockFailsWithoutASearchForTheBit(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, writeTable(t, disk, 2*minCheckedBlockBytes).close())
	const path = "/data/" + databaseName
	_, err := verifyDatabase(t.Context(), makeOfflineConfig(disk), path, math.MaxInt64)
	require.NoError(t, err)

	damageTables(t, disk)
	_, err = verifyDatabase(t.Context(), makeOfflineConfig(disk), path, math.MaxInt64)
	require.True(t, pebble.IsCorruptionError(err), "%v", err)
	require.ErrorContains(t, err, "bytes at offset", "expected the error of blockCheckingFS")
}

func TestDamagedBlockAbortsARunningStoreBeforeAnyPanic(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, writeTable(t, disk, 10_000).close())
	config, causes := makeOfflineConfig(disk), make(chan error, 1)
	config.Abort = func(err error) {
		causes <- err
		select {}
	}
	db, err := openDatabase(t.Context(), config)
	require.NoError(t, err)
	damageTables(t, disk)
	go readValue(db, testKey)
	require.Regexp(t, `^store database is damaged; restart this store to rebuild it: .*\.sst: .*checksum mismatch.*$`, (<-causes).Error())
	_, err = disk.Stat("/data/" + databaseName + "/" + corruptionMarkerName)
	require.NoError(t, err)
}
