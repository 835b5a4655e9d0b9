package versions

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

// The data files of a large version hold its process's memory. Sandboxes map them faster once they are extracted; see
// imagefs.Volume.Extract. That memory is not reclaimable, so it takes at most a quarter of what sandboxes could still use, and
// none of the machine's second half, which also bounds the total of several hosts on one machine.
const (
	// defaultMinExtractedBytes is above the memory of a bare interpreter (25 MiB for Node.js), and below that of one with a web
	// framework and an SDK (from 38 MiB).
	defaultMinExtractedBytes = 32 << 20
	// The sandboxes from before an extraction get a second copy in the page cache after one fault for every bytesPerFault of it.
	bytesPerFault = 256 << 10
	// An extraction costs about as much CPU time as it saves minRepayingRestoreCount copies that read much of the version.
	minRepayingRestoreCount = 16
	// Unused versions are closed when they exceed the limit by a quarter of it.
	extractionSlackDivisor = 4
)

var errNoMemory = errors.New("less than half of the machine's memory is available")

// measureMachineRoom returns the available memory beyond half of the machine's, which may be negative.
func measureMachineRoom() int64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if info, err := proc.Meminfo(); err == nil && info.MemAvailableBytes != nil && info.MemTotalBytes != nil {
			return int64(*info.MemAvailableBytes) - int64(*info.MemTotalBytes/2)
		}
	}
	return 0
}

// listDataFiles returns nothing for a version that is not worth extracting.
func (c *Cache) listDataFiles(loaded *manifest.Manifest) (ids []manifest.NodeID, totalBytes int64) {
	root := loaded.Node(manifest.RootNode)
	for index := range manifest.NodeID(root.ChildCount) {
		if node := loaded.Node(root.FirstChild + index); strings.HasSuffix(node.Name, checkpoint.DataFileSuffix) {
			ids, totalBytes = append(ids, root.FirstChild+index), totalBytes+node.Size
		}
	}
	if totalBytes < c.config.MinExtractedBytes || c.config.DisableFill || !c.config.FileSystem.CanExtract() {
		return nil, 0
	}
	return ids, totalBytes
}

// measureExtraction returns the memory that the open versions have claimed for extracted files, and its limit. The limit
// does not change as they are written or removed.
func (c *Cache) measureExtraction() (claimedBytes, limitBytes int64) {
	roomBytes := c.config.MeasureMachineRoom()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.measureExtractionLocked(roomBytes)
}

func (c *Cache) measureExtractionLocked(roomBytes int64) (claimedBytes, limitBytes int64) {
	var writtenBytes int64
	for _, e := range c.entries {
		if e.extractionBytes > 0 {
			claimedBytes, writtenBytes = claimedBytes+e.extractionBytes, writtenBytes+e.volume.GetExtractedBytes()
		}
	}
	return claimedBytes, min((2*c.memoryBudget.Load()+writtenBytes)/4, roomBytes+writtenBytes)
}

// claimExtraction reports whether all data files of e may be extracted. It closes versions that are out of use to make room.
func (c *Cache) claimExtraction(e *entry) bool {
	if e.dataFiles == nil {
		return false
	}
	roomBytes := c.config.MeasureMachineRoom()
	c.mutex.Lock()
	claimedBytes, limitBytes := c.measureExtractionLocked(roomBytes)
	displaced, isEnough := c.listExtractedUnusedLocked(claimedBytes-e.extractionBytes+e.dataBytes-limitBytes, e)
	if isEnough {
		e.extractionBytes = e.dataBytes
	}
	c.mutex.Unlock()
	if isEnough {
		c.evictEntries(displaced)
	}
	return isEnough
}

// listExtractedUnusedLocked returns the least valuable versions besides kept, until their claims amount to byteCount.
func (c *Cache) listExtractedUnusedLocked(byteCount int64, kept *entry) (entries []*entry, isEnough bool) {
	for _, e := range c.listUnusedLocked() {
		if byteCount > 0 && e != kept && e.extractionBytes > 0 {
			byteCount, entries = byteCount-e.extractionBytes, append(entries, e)
		}
	}
	return entries, byteCount <= 0
}

// balanceExtraction chooses the versions to install ahead, and closes unused ones whose memory is needed.
func (c *Cache) balanceExtraction() {
	c.mutex.Lock()
	hasClaim := false
	for _, e := range c.entries {
		hasClaim = hasClaim || e.extractionBytes > 0
	}
	c.mutex.Unlock()
	if !hasClaim && !c.plan.hasExtractableVersion() {
		return
	}
	claimedBytes, limitBytes := c.measureExtraction()
	c.plan.chooseInstalledAhead(limitBytes)
	c.mutex.Lock()
	displaced, _ := c.listExtractedUnusedLocked(claimedBytes-limitBytes-limitBytes/extractionSlackDivisor, nil)
	c.mutex.Unlock()
	c.evictEntries(displaced)
}

// listWorthInstalling includes the code of a large version, whose first run makes a third of its faults there.
func (e *entry) listWorthInstalling(ranking manifest.Ranking) []manifest.Range {
	if e.dataFiles != nil {
		return ranking.ListWorthInstalling(manifest.CodeWeight)
	}
	return ranking.ListWorthInstalling(manifest.StateWeight)
}

func (e *entry) isExtracted() bool {
	return e.dataFiles != nil && e.volume.GetExtractedBytes() == e.dataBytes
}

// extraction is a running Extract. It outlasts the spare fill that has begun it, if an awaited one follows.
type extraction struct {
	cancel context.CancelFunc
	// err is valid once ended is closed.
	ended chan struct{}
	err   error
}

// extractDataFiles returns when the data files are extracted or do not fit, or ctx ends. Only stopExtraction cancels the work.
func (e *entry) extractDataFiles(ctx context.Context, isAwaited bool) error {
	if e.extraction == nil {
		if e.hasNoExtractionRoom = !e.isExtracted() && !e.cache.claimExtraction(e); e.hasNoExtractionRoom {
			return nil
		}
		extractCtx, cancel := context.WithCancel(e.ctx)
		started := &extraction{cancel: cancel, ended: make(chan struct{})}
		go func() {
			defer close(started.ended)
			started.err = e.volume.Extract(extractCtx, e.dataFiles, imagefs.InstallOptions{
				IsAwaited: isAwaited, IsSpeculative: e.isSpeculative, IsFetching: e.isFetching.Load, CheckProgress: e.cache.checkMachineRoom,
			})
		}()
		e.extraction = started
	}
	select {
	case <-e.extraction.ended:
	case <-ctx.Done():
		return ctx.Err()
	}
	err := e.extraction.err
	e.stopExtraction()
	if e.hasNoExtractionRoom = errors.Is(err, errNoMemory); e.hasNoExtractionRoom {
		return nil
	}
	return err
}

func (c *Cache) checkMachineRoom() error {
	if c.config.MeasureMachineRoom() < 0 {
		return errNoMemory
	}
	return nil
}

// stopExtraction also releases the claim on the memory that has not been written.
func (e *entry) stopExtraction() {
	if e.extraction == nil {
		return
	}
	e.extraction.cancel()
	<-e.extraction.ended
	e.extraction = nil
	e.cache.mutex.Lock()
	defer e.cache.mutex.Unlock()
	e.extractionBytes = e.volume.GetExtractedBytes()
}

// hasFaultingSandboxes reports whether the sandboxes from before the extraction, which it cannot help, justify a second copy.
func (e *entry) hasFaultingSandboxes() bool {
	return int64(e.volume.GetExtractedFaultCount()-e.filledFaultCount) > e.dataBytes/bytesPerFault
}

func (e *entry) removeDataRanges(ranges []manifest.Range) []manifest.Range {
	return slices.DeleteFunc(ranges, func(current manifest.Range) bool { return slices.Contains(e.dataFiles, current.Start.Node) })
}
