package imagefs

import (
	"errors"
	"iter"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// splitRuns yields the start and end index of each run of consecutive pages of one file.
func splitRuns(pages []manifest.Page) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		start := 0
		for index, page := range pages {
			if index+1 < len(pages) && pages[index+1] == (manifest.Page{Node: page.Node, Index: page.Index + 1}) {
				continue
			}
			if !yield(start, index+1) {
				return
			}
			start = index + 1
		}
	}
}

// storePages puts pages, whose contents are consecutive in data, in the page cache. It ignores
// errors, because a page that is not there is served by a fault.
func (v *Volume) storePages(pages []manifest.Page, data []byte) {
	v.fileSystem.notifier.run(func(device notifyDevice) {
		for start, end := range splitRuns(pages) {
			first := pages[start]
			// A store past the end of the file would extend it.
			length := min(int64(end-start)*manifest.PageSize, v.manifest.Node(first.Node).Size-first.Offset())
			run := data[start*manifest.PageSize:][:length]
			if errors.Is(device.storePages(v.getInode(first.Node), first.Offset(), run), unix.ENOENT) {
				// Only a lookup creates the kernel's inode.
				_ = unix.Lstat(filepath.Join(v.Directory(), v.manifest.GetPath(first.Node)), new(unix.Stat_t))
				_ = device.storePages(v.getInode(first.Node), first.Offset(), run)
			}
		}
	})
}

// EvictPages removes pages from the page cache, so that their next use is a fault. Processes keep
// the private copies that they have made.
func (v *Volume) EvictPages(pages []manifest.Page) {
	v.mutex.Lock()
	for _, page := range pages {
		delete(v.ranges, v.getRangeStart(page))
	}
	v.mutex.Unlock()
	v.fileSystem.notifier.run(func(device notifyDevice) {
		for start, end := range splitRuns(pages) {
			_ = device.invalidatePages(v.getInode(pages[start].Node), pages[start].Offset(), (end-start)*manifest.PageSize)
		}
	})
}
