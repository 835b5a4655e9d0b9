package manifest_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// recordingSink remembers the stored size of each chunk that it passes on.
type recordingSink struct {
	chunktest.Store
	sizes sync.Map
}

func (s *recordingSink) Put(ctx context.Context, hash chunk.Hash, stored []byte) error {
	s.sizes.Store(hash, len(stored))
	return s.Store.Put(ctx, hash, stored)
}

func readPage(t require.TestingT, m *manifest.Manifest, page manifest.Page) []byte {
	chunkIndex, found := m.FindChunk(page)
	if !found {
		return make([]byte, manifest.PageSize)
	}
	data, err := m.ReadChunk(context.Background(), nil, chunkIndex)
	require.NoError(t, err)
	return data[page.Offset()%int64(m.ChunkSize()):][:manifest.PageSize]
}

// drawFile returns runs of zeros and of random bytes, whose ends fall on and off page boundaries.
func drawFile(t *rapid.T) (data []byte) {
	for range rapid.IntRange(0, 5).Draw(t, "runCount") {
		length := rapid.SampledFrom([]int{1, 4095, 4096, 20_000, 65_536, 200_000}).Draw(t, "length")
		if rapid.Bool().Draw(t, "isZero") {
			data = append(data, make([]byte, length)...)
		} else {
			data = append(data, manifesttest.GenerateBytes(rapid.Byte().Draw(t, "seed"), length)...)
		}
	}
	return data
}

func TestFilesAndWorkingSetsRoundTrip(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		files := map[string][]byte{"a": drawFile(r), "d/b": drawFile(r), "d/e/\xff c": drawFile(r)}
		snapshot := manifesttest.BuildWithChunkSize(r, manifesttest.WriteFiles(t, files), manifest.PageSize<<rapid.IntRange(0, 4).Draw(r, "height"))
		var pages []manifest.Page
		for _, path := range []string{"a", "d/b", "d/e/\xff c"} {
			var actual []byte
			for _, page := range snapshot.ListPages(r, path) {
				require.Equal(r, path, snapshot.GetPath(page.Node))
				actual, pages = append(actual, readPage(r, snapshot.Manifest, page)...), append(pages, page)
			}
			require.True(r, bytes.Equal(files[path], actual[:len(files[path])]))
		}

		pages = rapid.Permutation(pages).Draw(r, "pages")[:rapid.IntRange(0, len(pages)).Draw(r, "pageCount")]
		hash, _, err := snapshot.BuildWorkingSet(t.Context(), pages, snapshot.Store)
		require.NoError(r, err)
		set, err := loadWorkingSet(snapshot, hash)
		require.NoError(r, err)
		require.ElementsMatch(r, pages, set.Pages)
		for packIndex := range set.PackChunks {
			data, err := set.ReadPack(t.Context(), nil, packIndex)
			require.NoError(r, err)
			for index, page := range set.GetPackPages(packIndex) {
				require.True(r, bytes.Equal(readPage(r, snapshot.Manifest, page), data[index*manifest.PageSize:][:manifest.PageSize]))
			}
		}
	})
}

func TestBuildKeepsMetadataAndSkipsHoles(t *testing.T) {
	directory := manifesttest.WriteFiles(t, map[string][]byte{"bin/tool": []byte("tool"), "memory": nil})
	tool, modified := filepath.Join(directory, "bin/tool"), time.Unix(1_700_000_000, 123)
	memory, err := os.OpenFile(filepath.Join(directory, "memory"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = memory.WriteAt(manifesttest.GenerateBytes(1, manifest.PageSize), 1<<36)
	require.NoError(t, errors.Join(err, memory.Truncate(1<<37), memory.Close(), os.Chown(tool, 1000, 1001),
		os.Chmod(tool, 0o750), os.Chtimes(tool, modified, modified), os.Symlink("../outside", filepath.Join(directory, "link"))))

	snapshot := manifesttest.Build(t, directory)
	require.EqualValues(t, manifest.PageSize+len("tool"), snapshot.Summary.SnapshotBytes)
	require.Equal(t, 2, snapshot.DataChunkCount())
	id, _ := snapshot.FindPath("bin/tool")
	node := snapshot.Node(id)
	require.Equal(t, []uint32{syscall.S_IFREG | 0o750, 1000, 1001}, []uint32{node.Mode, node.UID, node.GID})
	require.Equal(t, modified.UnixNano(), node.ModifiedUnixNs)
	id, _ = snapshot.FindPath("link")
	require.Equal(t, "../outside", snapshot.Node(id).LinkTarget)
	require.Equal(t, manifesttest.GenerateBytes(1, manifest.PageSize), readPage(t, snapshot.Manifest, snapshot.ListPages(t, "memory", 1<<24)[0]))
	_, found := snapshot.FindPath("bin/tool/child")
	require.False(t, found)
	require.Equal(t, snapshot.Summary, manifesttest.Build(t, directory).Summary)
}

func TestBuildRejectsSpecialFile(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "queue"), 0o600))
	_, err := manifesttest.NewBuilder(t, chunk.Size).Build(t.Context(), directory, &chunktest.Store{})
	require.ErrorContains(t, err, "queue")
}

func TestVersionsShareUnchangedFiles(t *testing.T) {
	library := manifesttest.GenerateBytes(1, 300_000)
	var chunkLists [][]chunk.Hash
	for _, handler := range []string{"old", "a new and longer handler"} {
		snapshot := manifesttest.Build(t, manifesttest.WriteFiles(t, map[string][]byte{"app": []byte(handler), "library": library}))
		hashes, err := snapshot.ListDataChunks(t.Context(), snapshot.Store)
		require.NoError(t, err)
		chunkLists = append(chunkLists, hashes)
	}
	require.NotEqual(t, chunkLists[0][0], chunkLists[1][0])
	require.True(t, slices.Equal(chunkLists[0][1:], chunkLists[1][1:]))
}

func TestListChunksNamesEverythingStored(t *testing.T) {
	// The repeated pattern gives several table segments from little stored data.
	data := bytes.Repeat(manifesttest.GenerateBytes(1, 3*manifest.PageSize), 12_000)
	sink := &recordingSink{}
	summary, err := manifesttest.NewBuilder(t, chunk.Size).Build(t.Context(), manifesttest.WriteFiles(t, map[string][]byte{"memory": data}), sink)
	require.NoError(t, err)
	m, err := manifesttest.Load(t.Context(), sink, summary.Hash)
	require.NoError(t, err)
	require.Greater(t, len(m.TableChunks), 1)
	setHash, setBytes, err := m.BuildWorkingSet(t.Context(), []manifest.Page{{Node: 1, Index: 35_999}, {Node: 1, Index: 7}}, sink)
	require.NoError(t, err)

	var visitedBytes int64
	version := &wire.Version{Manifest: summary.Hash[:], WorkingSets: [][]byte{setHash[:]}}
	hashes, err := manifest.ListChunks(t.Context(), sink, version)
	require.NoError(t, err)
	for _, hash := range hashes {
		if size, found := sink.sizes.LoadAndDelete(hash); found {
			visitedBytes += int64(size.(int))
		}
	}
	require.Equal(t, summary.StoredBytes+setBytes, visitedBytes)
}

func TestCachedEncodingsGiveTheSameManifest(t *testing.T) {
	// These files have the same Merkle digest.
	directory := manifesttest.WriteFiles(t, map[string][]byte{"short": {1}, "padded": {1, 0}})
	builder := manifesttest.NewBuilder(t, chunk.Size)
	var summaries []manifest.Summary
	for range 3 {
		store := &chunktest.Store{}
		summary, err := builder.Build(t.Context(), directory, store)
		require.NoError(t, err)
		loaded, err := manifesttest.Load(t.Context(), store, summary.Hash)
		require.NoError(t, err)
		hashes, err := loaded.ListDataChunks(t.Context(), store)
		require.NoError(t, err)
		require.Equal(t, []byte{1, 0}, getChunk(t, store, hashes[0]))
		require.Equal(t, []byte{1}, getChunk(t, store, hashes[1]))
		summaries = append(summaries, summary)
	}
	require.Equal(t, summaries[0], summaries[2])
}
