package imagefs

import (
	"iter"
	"path/filepath"
	"unsafe"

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

// storePages puts pages, whose contents are consecutive in data, in the page cache.
func (v *Volume) storePages(pages []manifest.Page, data []byte) {
	v.fileSystem.notifier.run(func(device notifyDevice) {
		for start, end := range splitRuns(pages) {
			v.storeRun(device, pages[start], data[start*manifest.PageSize:end*manifest.PageSize])
		}
	})
}

// storeNeighbours stores the other pages of the range that holds page, whose contents are data.
func (v *Volume) storeNeighbours(device notifyDevice, page manifest.Page, data []byte) {
	start := v.manifest.GetRangeStart(page)
	offset := int(page.Offset() - start.Offset())
	page.Index++
	pageCount := v.storeRun(device, page, data[offset+manifest.PageSize:v.manifest.ChunkSize()]) + v.storeRun(device, start, data[:offset])
	v.fileSystem.metrics.readaheadPages.Add(float64(pageCount))
}

// storeRun stores data from first onwards, and returns the number of pages. It ignores errors, because a
// page that is not there is served by a fault.
func (v *Volume) storeRun(device notifyDevice, first manifest.Page, data []byte) (pageCount int) {
	data = data[:v.clipLength(first, len(data))]
	_ = device.storePages(v.getFilePath(first.Node), v.getInode(first.Node), first.Offset(), data)
	return countPages(len(data))
}

// clipLength limits length bytes from first to the end of the file, which a store would otherwise extend.
func (v *Volume) clipLength(first manifest.Page, length int) int {
	return int(max(0, min(int64(length), v.manifest.Node(first.Node).Size-first.Offset())))
}

func countPages(byteCount int) int { return (byteCount + manifest.PageSize - 1) / manifest.PageSize }

func (v *Volume) getFilePath(id manifest.NodeID) string {
	return filepath.Join(v.Directory(), v.manifest.GetPath(id))
}

// CountCachedPages returns the number of pages that are in the page cache. It is fastest for sorted pages.
func (v *Volume) CountCachedPages(pages []manifest.Page) (count int) {
	v.fileSystem.notifier.run(func(notifyDevice) {
		var file mappedFile
		defer file.close()
		for _, page := range pages {
			var states [1]byte
			if file.open(v.getFilePath(page.Node), v.manifest.Node(page.Node).Size) == nil {
				file.getPageStates(page.Offset(), states[:])
			}
			count += int(states[0] & 1)
		}
	})
	return count
}

// mappedFile tells which pages of a file are in the page cache. It never touches them.
type mappedFile struct {
	path   string
	memory []byte
}

// open replaces the mapping, unless it is of path already.
func (f *mappedFile) open(path string, size int64) error {
	if path == f.path {
		return nil
	}
	f.close()
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if f.memory, err = unix.Mmap(descriptor, 0, int(size), unix.PROT_NONE, unix.MAP_PRIVATE); err == nil {
		f.path = path
	}
	return err
}

// getPageStates sets the lowest bit of one element of states for each cached page from offset onwards.
func (f *mappedFile) getPageStates(offset int64, states []byte) {
	clear(states)
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&f.memory[offset])), uintptr(len(states)*manifest.PageSize), uintptr(unsafe.Pointer(&states[0])))
}

func (f *mappedFile) close() {
	if f.memory != nil {
		_ = unix.Munmap(f.memory)
	}
	*f = mappedFile{}
}
