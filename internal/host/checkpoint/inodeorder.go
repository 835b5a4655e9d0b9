package checkpoint

import (
	"fmt"
	"maps"
	"path"
	"slices"

	"golang.org/x/sys/unix"
)

// A tmpfs numbers its inodes in the order of their creation, and reuses no number. A copy that creates the files of /tmp in
// that order therefore gives each the st_ino that initialization saw. See journal/file-ids-in-copies.md.
const (
	// firstTemporaryInode follows that of the root directory.
	firstTemporaryInode = 2
	// maxPaddedFileCount bounds the files of a /tmp that has placeholders, each of which costs every start four system calls.
	maxPaddedFileCount = 256
)

// orderByInode takes files in which each directory precedes its entries, and each file its hard links. The result has that
// property too. A placeholder, which the copy deletes, takes the number of each file that is gone or is older than its directory.
//
// It returns files unchanged if they need too many placeholders, or an overlay, which uses numbers of its own.
func orderByInode(files []TemporaryFile, pathsByInode map[uint64]string) []TemporaryFile {
	if len(pathsByInode) == 0 || HasLargeFiles(files) {
		return files
	}
	maxFileCount := max(len(files), maxPaddedFileCount)
	lastInode := slices.Max(slices.Collect(maps.Keys(pathsByInode)))
	pendingFiles := map[string]TemporaryFile{}
	for _, file := range files {
		pendingFiles[file.Path] = file
	}
	var ordered []TemporaryFile
	for inode := uint64(firstTemporaryInode); inode <= lastInode; inode++ {
		file, exists := pendingFiles[pathsByInode[inode]]
		if _, lacksDirectory := pendingFiles[path.Dir(file.Path)]; exists && !lacksDirectory {
			delete(pendingFiles, file.Path)
		} else {
			file = TemporaryFile{Path: fmt.Sprint("/tmp/.burst-inode-", inode), Mode: unix.S_IFIFO, IsUnlinked: true}
		}
		if ordered = append(ordered, file); len(ordered)+len(pendingFiles) > maxFileCount {
			return files
		}
	}
	for _, file := range files {
		if _, isPending := pendingFiles[file.Path]; isPending {
			ordered = append(ordered, file)
		}
	}
	return ordered
}
