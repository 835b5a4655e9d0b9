package imagefs

import (
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// A lone fault installs one page, because most key-dependent accesses have no neighbours. Repeated
// faults in one chunk-sized range install the range, and so does a fault at the start of a file. A fault
// at the start of a range that follows an installed one is sequential access, and installs a window of
// ranges that doubles each time.
const (
	faultsPerInstall = 2
	// tracedFaultsPerInstall is higher, so that a trace holds few pages that nothing touched.
	tracedFaultsPerInstall = 8
	maxWindowBytes         = 2 << 20
)

var zeroChunk [chunk.Size]byte

type rangeState struct {
	faultCount uint8
	// windowLength is the length of the window that last included the range, or zero if none has.
	windowLength uint16
	isInstalling bool
}

func (v *Volume) getRangeStart(page manifest.Page) manifest.Page {
	page.Index -= page.Index % uint32(v.manifest.PagesPerChunk())
	return page
}

// startReadahead counts a fault on page and starts installing the ranges that it predicts.
func (v *Volume) startReadahead(page manifest.Page) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	start := v.getRangeStart(page)
	windowLength := v.countFaultLocked(page, start)
	for index := range windowLength {
		if !v.manifest.HasPage(start) {
			return
		}
		state := v.ranges[start]
		if !state.isInstalling && (index == 0 || state.windowLength == 0) {
			if !v.fileSystem.installSlots.TryAcquire(1) {
				return
			}
			state.isInstalling = true
			go v.installRange(start)
		}
		state.windowLength = windowLength
		v.ranges[start] = state
		start.Index += uint32(v.manifest.PagesPerChunk())
	}
}

// countFaultLocked returns the number of ranges to install.
func (v *Volume) countFaultLocked(page, start manifest.Page) uint16 {
	state := v.ranges[start]
	state.faultCount++
	v.ranges[start] = state
	if page == start && page.Index > 0 {
		previous := v.ranges[v.getRangeStart(manifest.Page{Node: page.Node, Index: page.Index - 1})]
		if previous.windowLength > 0 {
			return min(2*previous.windowLength, uint16(maxWindowBytes/v.manifest.ChunkSize()))
		}
	}
	isFileStart := page.Index == 0 && v.manifest.Node(page.Node).Size > manifest.PageSize
	if isFileStart || int(state.faultCount) >= min(tracedFaultsPerInstall, v.manifest.PagesPerChunk()) || state.faultCount >= faultsPerInstall && v.trace == nil {
		return 1
	}
	return 0
}

func (v *Volume) installRange(start manifest.Page) {
	defer v.finishInstall(start)
	data := zeroChunk[:]
	if chunkIndex, found := v.manifest.FindChunk(start); found {
		b, err := v.acquireBlock(blockKey{index: chunkIndex})
		if err != nil {
			return
		}
		defer v.blocks.release(b)
		data = *b.data
	}
	pages := make([]manifest.Page, 0, v.manifest.PagesPerChunk())
	for page := start; len(pages) < cap(pages) && v.manifest.HasPage(page); page.Index++ {
		pages = append(pages, page)
	}
	v.recordPages(pages...)
	v.storePages(pages, data)
	v.fileSystem.metrics.readaheadPages.Add(float64(len(pages)))
}

func (v *Volume) finishInstall(start manifest.Page) {
	v.fileSystem.installSlots.Release(1)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.ranges[start] = rangeState{windowLength: v.ranges[start].windowLength}
}
