package manifest_test

import (
	"context"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
	"github.com/burst-runtime/burst/internal/delivery/manifest/manifesttest"
)

func loadWorkingSet(snapshot *manifesttest.Snapshot, hash chunk.Hash) (*manifest.WorkingSet, error) {
	root, err := manifest.LoadWorkingSetRoot(context.Background(), snapshot.Store, hash)
	if err != nil {
		return nil, err
	}
	return snapshot.LoadWorkingSet(context.Background(), root)
}

func putChunk(t testing.TB, store *chunktest.Store, raw []byte) chunk.Hash {
	hash, stored := chunk.Encode(raw)
	require.NoError(t, store.Put(t.Context(), hash, stored))
	return hash
}

func getChunk(t testing.TB, store *chunktest.Store, hash chunk.Hash) []byte {
	stored, err := store.Get(t.Context(), hash)
	require.NoError(t, err)
	raw, err := chunk.Decode(nil, stored)
	require.NoError(t, err)
	return raw
}

// buildFixture returns a snapshot and a working set of one pack: three data pages and one in a hole.
func buildFixture(t testing.TB, seed byte) (*manifesttest.Snapshot, *manifest.WorkingSetRoot) {
	data := append(manifesttest.GenerateBytes(seed, 40*manifest.PageSize), make([]byte, 40*manifest.PageSize)...)
	snapshot := manifesttest.Build(t, manifesttest.WriteFiles(t, map[string][]byte{"memory": data, "root/file": []byte("x")}))
	hash, _, err := snapshot.BuildWorkingSet(t.Context(), snapshot.ListPages(t, "memory", 1, 2, 33, 70), snapshot.Store)
	require.NoError(t, err)
	root, err := manifest.LoadWorkingSetRoot(t.Context(), snapshot.Store, hash)
	require.NoError(t, err)
	return snapshot, root
}

func TestWorkingSetCannotChangeBytes(t *testing.T) {
	for name, corrupt := range map[string]func(index *manifestpb.WorkingSetIndex, pack []byte){
		"changed page":          func(_ *manifestpb.WorkingSetIndex, pack []byte) { pack[0] ^= 1 },
		"changed page in hole":  func(_ *manifestpb.WorkingSetIndex, pack []byte) { pack[len(pack)-1] = 1 },
		"moved page":            func(index *manifestpb.WorkingSetIndex, _ []byte) { index.PageIndexes[2]++ },
		"repeated page":         func(index *manifestpb.WorkingSetIndex, _ []byte) { index.PageIndexes[1]-- },
		"page past end of file": func(index *manifestpb.WorkingSetIndex, _ []byte) { index.PageIndexes[3] = 80 },
		"unknown node":          func(index *manifestpb.WorkingSetIndex, _ []byte) { index.Nodes[0] = 99 },
		"missing proof":         func(index *manifestpb.WorkingSetIndex, _ []byte) { index.ProofHashes = nil },
		"changed page and its hash": func(index *manifestpb.WorkingSetIndex, pack []byte) {
			pack[0] ^= 1
			hash := sha256.Sum256(pack[:manifest.PageSize])
			copy(index.PageHashes, hash[:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			snapshot, root := buildFixture(t, 1)
			var index manifestpb.WorkingSetIndex
			require.NoError(t, proto.Unmarshal(getChunk(t, snapshot.Store, root.IndexChunks[0]), &index))
			pack := getChunk(t, snapshot.Store, root.PackChunks[0])
			corrupt(&index, pack)
			encoded, err := proto.Marshal(&index)
			require.NoError(t, err)
			root.IndexChunks[0], root.PackChunks[0] = putChunk(t, snapshot.Store, encoded), putChunk(t, snapshot.Store, pack)

			set, err := snapshot.LoadWorkingSet(t.Context(), root)
			if err == nil {
				_, err = set.ReadPack(t.Context(), nil, 0)
			}
			require.ErrorIs(t, err, manifest.ErrInvalid)
		})
	}
}

func TestWorkingSetOfAnotherVersionIsRejected(t *testing.T) {
	snapshot, _ := buildFixture(t, 1)
	_, otherRoot := buildFixture(t, 2)
	_, err := snapshot.LoadWorkingSet(t.Context(), otherRoot)
	require.ErrorIs(t, err, manifest.ErrInvalid)
}

func TestUnknownFormatVersionIsRejected(t *testing.T) {
	store := &chunktest.Store{}
	encoded, err := proto.Marshal(&manifestpb.Root{FormatVersion: 2})
	require.NoError(t, err)
	_, err = manifesttest.Load(t.Context(), store, putChunk(t, store, encoded))
	require.ErrorContains(t, err, "format version 2")
}

// FuzzLoad checks that no root or tree makes a reader panic.
func FuzzLoad(f *testing.F) {
	snapshot, _ := buildFixture(f, 1)
	f.Add(getChunk(f, snapshot.Store, snapshot.Hash), getChunk(f, snapshot.Store, snapshot.TreeChunks[0]))
	f.Fuzz(func(t *testing.T, encodedRoot, encodedTree []byte) {
		root, err := manifest.LoadRoot(t.Context(), snapshot.Store, putChunk(t, snapshot.Store, encodedRoot))
		if err != nil {
			return
		}
		root.TreeChunks = []chunk.Hash{putChunk(t, snapshot.Store, encodedTree)}
		m, err := root.LoadTree(t.Context(), snapshot.Store)
		if err != nil {
			return
		}
		for id := range manifest.NodeID(m.NodeCount()) {
			actual, found := m.FindPath(m.GetPath(id))
			require.True(t, found)
			require.Equal(t, id, actual)
			for page := (manifest.Page{Node: id}); page.Index < 100 && m.HasPage(page); page.Index += 7 {
				if chunkIndex, found := m.FindChunk(page); found {
					_, _ = m.ReadChunk(t.Context(), nil, chunkIndex)
				}
			}
		}
	})
}

// FuzzLoadWorkingSet checks that every index that is accepted yields only the manifest's bytes.
func FuzzLoadWorkingSet(f *testing.F) {
	snapshot, original := buildFixture(f, 1)
	f.Add(getChunk(f, snapshot.Store, original.IndexChunks[0]))
	f.Fuzz(func(t *testing.T, encodedIndex []byte) {
		root := *original
		root.IndexChunks = []chunk.Hash{putChunk(t, snapshot.Store, encodedIndex)}
		set, err := snapshot.LoadWorkingSet(t.Context(), &root)
		if err != nil {
			return
		}
		if data, err := set.ReadPack(t.Context(), nil, 0); err == nil {
			for index, page := range set.GetPackPages(0) {
				require.Equal(t, readPage(t, snapshot.Manifest, page), data[index*manifest.PageSize:][:manifest.PageSize])
			}
		}
	})
}

func TestVersionsShareThePacksOfACommonFile(t *testing.T) {
	library := manifesttest.GenerateBytes(9, 40*manifest.PageSize)
	var packLists [][]chunk.Hash
	for seed := range byte(2) {
		memory := manifesttest.GenerateBytes(seed, int(3+seed)*manifest.PageSize)
		snapshot := manifesttest.Build(t, manifesttest.WriteFiles(t, map[string][]byte{"memory": memory, "root/library": library}))
		pages := append(snapshot.ListPages(t, "root/library"), snapshot.ListPages(t, "memory")...)
		hash, _, err := snapshot.BuildWorkingSet(t.Context(), pages, snapshot.Store)
		require.NoError(t, err)
		set, err := loadWorkingSet(snapshot, hash)
		require.NoError(t, err)
		require.Len(t, set.PackChunks, 4)
		packLists = append(packLists, set.PackChunks)
	}
	require.Equal(t, packLists[0][1:], packLists[1][1:])
}
