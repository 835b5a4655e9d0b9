package imagefs

import (
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// A lone fault installs one page, because most key-dependent accesses have no neighbours. A second fault
// in a chunk-sized range installs the range, and so does a fault at the start of a file. A fault at the
// start of a range that follows an installed one is sequential access, and requests a window of ranges in
// bulk. A fault in the last half of the requested ranges requests the next, larger window.
const (
	faultsPerInstall = 2
	windowGrowth     = 4
	maxWindowBytes   = 8 << 20
)

var zeroChunk [chunk.Size]byte

type rangeState struct {
	faultCount uint8
	// windowLength is the length of the window that last included the range, or zero if none has.
	windowLength uint16
	// isRequested is set until that window is installed.
	isRequested bool
	isSampled   bool
}

// countFault starts the readahead that a fault on page predicts, and reports whether the fault should
// install the rest of its range.
func (v *Volume) countFault(page manifest.Page) (installsRange bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if _, isExtracted := v.extractedSizes[page.Node]; isExtracted {
		v.extractedFaultCount++
	}
	start := v.manifest.GetRangeStart(page)
	state := v.ranges[start]
	if state.isRequested {
		state.faultCount = 1
		v.ranges[start] = state
		if v.ranges[v.advanceRange(start, int(state.windowLength)/2)].windowLength == 0 {
			v.requestWindowLocked(start, state.windowLength)
		}
		return false
	}
	v.sampleFaultLocked(start)
	state = v.ranges[start]
	state.faultCount++
	var previous rangeState
	if page == start && page.Index > 0 {
		previous = v.ranges[v.advanceRange(start, -1)]
	}
	if installsRange = previous.windowLength > 0 || page.Index == 0 || int(state.faultCount) >= min(faultsPerInstall, v.manifest.PagesPerChunk()); installsRange {
		state.faultCount, state.windowLength = 0, max(1, previous.windowLength)
	}
	v.ranges[start] = state
	if previous.windowLength > 0 {
		v.requestWindowLocked(start, previous.windowLength)
	}
	return installsRange && v.manifest.PagesPerChunk() > 1 && v.manifest.Node(page.Node).Size > manifest.PageSize
}

// installOnNextFault makes one fault enough to install the range at start.
func (v *Volume) installOnNextFault(start manifest.Page) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	state := v.ranges[start]
	state.faultCount = faultsPerInstall - 1
	v.ranges[start] = state
}

// isOvertaken reports whether a reader has faulted on a range that a window includes. A store there would
// follow the reader from one locked page to the next, and never get ahead of it.
func (v *Volume) isOvertaken(start manifest.Page) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	state := v.ranges[start]
	return state.isRequested && state.faultCount > 0
}

func (v *Volume) advanceRange(start manifest.Page, rangeCount int) manifest.Page {
	start.Index += uint32(rangeCount * v.manifest.PagesPerChunk())
	return start
}

// requestWindowLocked starts installing the window after start, except the ranges that earlier windows included.
func (v *Volume) requestWindowLocked(start manifest.Page, previousLength uint16) {
	if !v.fileSystem.readaheadSlots.TryAcquire(1) {
		return
	}
	length := min(windowGrowth*previousLength, uint16(maxWindowBytes/v.manifest.ChunkSize()))
	var window []manifest.Range
	for range length {
		if start = v.advanceRange(start, 1); !v.manifest.HasPage(start) {
			break
		}
		state := v.ranges[start]
		if state.windowLength == 0 {
			window, state.isRequested, state.faultCount = append(window, v.manifest.FindRange(start)), true, 0
		}
		state.windowLength = length
		v.ranges[start] = state
	}
	go func() {
		defer v.fileSystem.readaheadSlots.Release(1)
		v.installRanges(window, v.fileSystem.metrics.readaheadPages)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		for _, installed := range window {
			state := v.ranges[installed.Start]
			state.isRequested = false
			v.ranges[installed.Start] = state
		}
	}()
}
