package imagefs

import (
	"iter"
	"path/filepath"
	"slices"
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
	v.fileSystem.faults.beginStore(v, first, countPages(len(data)))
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
		files := mappedFiles{}
		defer files.close()
		var path string
		for index, page := range pages {
			if index == 0 || page.Node != pages[index-1].Node {
				path = v.getFilePath(page.Node)
			}
			var states [1]byte
			_ = files.getPageStates(path, v.manifest.Node(page.Node).Size, page.Offset(), states[:])
			count += int(states[0] & 1)
		}
	})
	return count
}

// findCachedRanges reports for each of ranges whether all of its pages are in the page cache.
func (v *Volume) findCachedRanges(ranges []manifest.Range) []bool {
	isCached := make([]bool, len(ranges))
	v.fileSystem.notifier.run(func(notifyDevice) {
		files, allStates := mappedFiles{}, make([]byte, v.manifest.PagesPerChunk())
		defer files.close()
		for index, current := range ranges {
			states := allStates[:countPages(v.clipLength(current.Start, v.manifest.ChunkSize()))]
			_ = files.getPageStates(v.getFilePath(current.Start.Node), v.manifest.Node(current.Start.Node).Size, current.Start.Offset(), states)
			isCached[index] = !slices.ContainsFunc(states, func(state byte) bool { return state&1 == 0 })
		}
	})
	return isCached
}

// maxMappedFileCount is far below the kernel's limit on the mappings of a process.
const maxMappedFileCount = 4096

// mappedFiles tells which pages of files, by path, are in the page cache. It never touches them. It keeps each mapping, because
// mmap and munmap take a lock of the file that every restore needs, and for which it would wait behind an idle installer.
type mappedFiles map[string][]byte

// getPageStates sets the lowest bit of one element of states for each cached page from offset onwards, and for none after an error.
func (f mappedFiles) getPageStates(path string, size, offset int64, states []byte) error {
	clear(states)
	if f[path] == nil {
		if err := f.mapFile(path, size); err != nil {
			return err
		}
	}
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&f[path][offset])), uintptr(len(states)*manifest.PageSize), uintptr(unsafe.Pointer(&states[0])))
	return nil
}

func (f mappedFiles) mapFile(path string, size int64) error {
	if len(f) == maxMappedFileCount {
		f.close()
	}
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	memory, err := unix.Mmap(descriptor, 0, int(size), unix.PROT_NONE, unix.MAP_PRIVATE)
	if err == nil {
		f[path] = memory
	}
	return err
}

func (f mappedFiles) close() {
	for _, memory := range f {
		_ = unix.Munmap(memory)
	}
	clear(f)
}
