package checkpoint

import (
	"fmt"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestFilesInInodeOrderCanBeCreatedAndTakeNoOtherFilesNumber(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		directories, pathsByInode := []string{"/tmp"}, map[uint64]string{}
		var files []TemporaryFile
		for index, inode := range rapid.SliceOfNDistinct(rapid.Uint64Range(firstTemporaryInode, 60), 0, 30, rapid.ID).Draw(t, "inodes") {
			name := fmt.Sprint(rapid.SampledFrom(directories).Draw(t, "directory"), "/", index)
			directories, pathsByInode[inode] = append(directories, name), name
			files = append(files, TemporaryFile{Path: name, Mode: unix.S_IFDIR})
		}
		createdPaths := []string{"/tmp"}
		for index, file := range orderByInode(files, pathsByInode) {
			require.Contains(t, createdPaths, path.Dir(file.Path))
			if !file.IsUnlinked {
				createdPaths = append(createdPaths, file.Path)
				require.Contains(t, []string{"", file.Path}, pathsByInode[uint64(firstTemporaryInode+index)])
			}
		}
		require.ElementsMatch(t, directories, createdPaths)
	})
}

func TestFilesThatNeedTooManyPlaceholdersKeepTheirOrder(t *testing.T) {
	files := []TemporaryFile{{Path: "/tmp/a", Mode: unix.S_IFREG}, {Path: "/tmp/b", Mode: unix.S_IFREG}}
	require.Equal(t, files, orderByInode(slices.Clone(files), map[uint64]string{1 << 31: "/tmp/a", firstTemporaryInode: "/tmp/b"}))
}
