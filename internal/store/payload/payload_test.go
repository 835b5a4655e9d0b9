package payload_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/payload"
)

const testPath = "/payloads/1"

func addPayload(t *testing.T, store *payload.Store, data []byte) kv.Payload {
	named := kv.NewPayload(len(data))
	require.NoError(t, store.Ensure(t.Context(), named, func() ([][]byte, error) { return payload.SplitParts(data), nil }))
	return named
}

func TestPayloadSurvivesAPowerLossAndEveryChangedByteIsDetected(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		byteCount := rapid.IntRange(0, 2).Draw(r, "full parts")*payload.PartBytes + rapid.SampledFrom([]int{1, 100, payload.PartBytes}).Draw(r, "last part")
		data, disk := bytes.Repeat([]byte("abc"), byteCount)[:byteCount], vfs.NewCrashableMem()
		named := addPayload(t, payload.NewStore(disk, testPath), data)
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		store, actual := payload.NewStore(disk, testPath), []byte{}
		for index := range payload.CountParts(named) {
			require.NoError(r, store.ReadParts(named, index, index+1, func(part []byte) error { actual = append(actual, part...); return nil }))
		}
		require.True(r, bytes.Equal(data, actual))

		file, err := disk.OpenReadWrite(testPath+"/"+named.String(), vfs.WriteCategoryUnspecified)
		require.NoError(r, err)
		offset, stored := int64(byteCount+8*payload.CountParts(named)-1)-rapid.Int64Range(0, int64(byteCount)).Draw(r, "distance from the end"), []byte{0}
		_, readErr := file.ReadAt(stored, offset)
		_, writeErr := file.WriteAt([]byte{^stored[0]}, offset)
		require.NoError(r, errors.Join(readErr, writeErr, file.Close()))
		require.ErrorContains(r, store.Verify(named), "checksum")
		require.Error(r, store.Ensure(t.Context(), named, func() ([][]byte, error) { return payload.SplitParts(data[1:]), nil }))
		require.NoError(r, store.Ensure(t.Context(), named, func() ([][]byte, error) { return payload.SplitParts(data), nil }))
		require.NoError(r, store.Verify(named))
	})
}

func TestCollectionSparesPayloadsThatAreInUse(t *testing.T) {
	store, data := payload.NewStore(vfs.NewMem(), testPath), []byte("data")
	collect := func(count int) (remaining []kv.Payload) {
		for range count {
			store.BeginCollection()
			stored, _ := store.List()
			for _, named := range stored {
				require.NoError(t, store.RemoveUnused(named))
			}
		}
		remaining, err := store.List()
		require.NoError(t, err)
		return remaining
	}
	named := addPayload(t, store, data)
	for range 3 {
		require.Len(t, collect(1), 1)
		require.True(t, store.IsDurable(named))
	}
	unpin := store.Pin(named, [][]byte{data})
	require.Len(t, collect(3), 1)
	unpin()
	require.Len(t, collect(1), 1, "its entry may have entered the log after the collector read that")

	var concurrent kv.Payload
	release := store.KeepForView(func() {
		concurrent = addPayload(t, store, data)
		store.MarkNew(concurrent)
	})
	store.MarkNew(addPayload(t, store, data))
	require.ElementsMatch(t, []kv.Payload{named, concurrent}, collect(2))
	release()
	require.Empty(t, collect(1))
	require.False(t, store.IsDurable(named))
}
