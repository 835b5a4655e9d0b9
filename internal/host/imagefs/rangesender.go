package imagefs

import (
	"bufio"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/retry"
)

const (
	// rangesPerBatch bounds the chunks that wait in memory for an installer.
	rangesPerBatch = 256
	// A pass over the ranges of a Fill, which arrive in about their order, ends once it has missed maxMissingCount.
	maxMissingCount = 4096
	// passTimePerMissingRange keeps the search for new chunks below a tenth of a processor.
	passTimePerMissingRange, minPassTime    = 20 * time.Microsecond, 10 * time.Millisecond
	demandPollInterval, maxSpeculativePause = 100 * time.Millisecond, 2 * time.Second
	hugePageBytes                           = 2 << 20
)

// rangeSender writes the requests of one job to its installer.
type rangeSender struct {
	installJob
	volume *Volume
	writer *bufio.Writer
	// heldSlots is the semaphore of which the job has a slot, or nil.
	heldSlots *semaphore.Weighted
	// pauses is nil until a speculative job has found the CPUs busy.
	pauses *retry.Backoff
	// previousNode is the file of the last request.
	previousNode manifest.NodeID
	// uncheckedBytes may be installed before the next CheckProgress.
	uncheckedBytes int64
	// allocatedSizes has the end of the last huge page that has been written in each of outputs.
	allocatedSizes []int64
}

func (s *rangeSender) isSpeculative() bool { return s.IsSpeculative != nil && s.IsSpeculative() }

// acquireSlot has separate limits because, on busy processors, an idle installer does not end.
func (s *rangeSender) acquireSlot(ctx context.Context) error {
	f := s.volume.fileSystem
	for ; s.isSpeculative() && ctx.Err() == nil; clock.Sleep(ctx, demandPollInterval) {
		if f.speculativeInstallerSlots.TryAcquire(1) {
			s.heldSlots = f.speculativeInstallerSlots
			return nil
		}
	}
	slots := f.idleInstallerSlots
	if s.IsAwaited {
		slots = f.installerSlots
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	s.heldSlots = slots
	return nil
}

func (s *rangeSender) releaseSlot() {
	if s.heldSlots != nil {
		s.heldSlots.Release(1)
		s.heldSlots = nil
	}
}

// yieldIfBusy pauses a speculative job, for longer each time, unless over a quarter of the CPUs are free. Demand ends the pause.
func (s *rangeSender) yieldIfBusy(ctx context.Context) {
	if !s.isSpeculative() || s.volume.fileSystem.countFreeCPUs() > runtime.NumCPU()/4 {
		return
	}
	if s.pauses == nil {
		s.pauses = retry.NewBackoff(demandPollInterval, maxSpeculativePause)
	}
	for end := time.Now().Add(s.pauses.NextBackOff()); time.Now().Before(end) && s.isSpeculative() && clock.Sleep(ctx, demandPollInterval); {
	}
}

// sendRanges passes over the ranges until none is left.
func (s *rangeSender) sendRanges(ctx context.Context) error {
	for pending := s.ranges; ; {
		startedAt, isFetching := time.Now(), s.IsFetching != nil && s.IsFetching()
		var missing []manifest.Range
		for len(pending) > 0 && (s.outputs != nil || len(missing) < maxMissingCount) {
			batch := pending[:min(len(pending), rangesPerBatch)]
			absent, err := s.sendLocalRanges(ctx, batch)
			if err == nil && !isFetching {
				absent, err = nil, s.sendFetchedRanges(ctx, absent)
			}
			if err != nil {
				return err
			}
			if len(pending) > len(batch) {
				s.yieldIfBusy(ctx)
			}
			pending, missing = pending[len(batch):], append(missing, absent...)
		}
		if len(missing) == 0 {
			return nil
		}
		pause := max(minPassTime, time.Duration(len(missing))*passTimePerMissingRange) - time.Since(startedAt)
		if err := s.waitForChunks(ctx, pause); err != nil {
			return err
		}
		pending = append(missing, pending...)
	}
}

// waitForChunks lets a version that is on the disk go first.
func (s *rangeSender) waitForChunks(ctx context.Context, pause time.Duration) error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	s.releaseSlot()
	clock.Sleep(ctx, pause)
	return s.acquireSlot(ctx)
}

// sendLocalRanges returns the ranges whose contents are not on this host.
func (s *rangeSender) sendLocalRanges(ctx context.Context, batch []manifest.Range) (absent []manifest.Range, err error) {
	v := s.volume
	if s.outputs != nil && v.hasFill.Load() {
		if batch, err = s.copyCachedRanges(batch); err != nil {
			return nil, err
		}
	}
	hashes, _, err := v.ListChunkHashes(ctx, batch)
	if err != nil {
		return nil, err
	}
	isOnDisk := make([]bool, len(hashes))
	for index, hash := range hashes {
		if isOnDisk[index] = v.source.isOnDisk(hash); isOnDisk[index] {
			v.config.Disk.StartRead(hash)
		}
	}
	buffer := acquireBuffer()
	defer bufferPool.Put(buffer)
	for _, current := range batch {
		var stored []byte
		isFound := current.ChunkIndex == manifest.NoChunk
		if !isFound {
			if isOnDisk[0] {
				stored, isFound = v.config.Disk.GetInto(*buffer, hashes[0])
			}
			hashes, isOnDisk = hashes[1:], isOnDisk[1:]
		}
		if !isFound {
			absent = append(absent, current)
		}
		// Zeros in place of a missing range allocate its huge page while the chunks are on their way, and in step with CheckProgress.
		if isFound || s.outputs != nil && current.Start.Offset() >= s.allocatedSizes[slices.Index(s.outputIDs, current.Start.Node)] {
			if err := s.sendChunk(current.Start, stored); err != nil {
				return nil, err
			}
		}
	}
	return absent, nil
}

// copyCachedRanges saves a second decompression. It returns the ranges that are not in the page cache.
func (s *rangeSender) copyCachedRanges(batch []manifest.Range) (others []manifest.Range, _ error) {
	isCached := s.volume.findCachedRanges(batch)
	for index := 0; index < len(batch); index++ {
		start, rangeCount := batch[index].Start, 1
		if !isCached[index] {
			others = append(others, batch[index])
			continue
		}
		for index+1 < len(batch) && isCached[index+1] && batch[index+1].Start == s.volume.advanceRange(start, rangeCount) {
			index, rangeCount = index+1, rangeCount+1
		}
		if err := s.sendRequest(operationCopy, start, rangeCount, nil); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// sendFetchedRanges fetches the whole batch before any of it is written, so that a slow installer holds no request window.
func (s *rangeSender) sendFetchedRanges(ctx context.Context, batch []manifest.Range) error {
	storedChunks := make(map[manifest.Page][]byte, len(batch))
	if err := s.volume.fetchRanges(ctx, batch, func(start manifest.Page, stored []byte) { storedChunks[start] = stored }); err != nil {
		return err
	}
	for _, current := range batch {
		if err := s.sendChunk(current.Start, storedChunks[current.Start]); err != nil {
			return err
		}
	}
	return nil
}

// sendChunk takes nil for a range of zeros.
func (s *rangeSender) sendChunk(start manifest.Page, stored []byte) error {
	if s.outputs != nil {
		return s.sendRequest(operationWrite, start, 1, stored)
	}
	if !s.volume.fileSystem.faults.tryBeginStore(s.volume, start) {
		s.volume.installOnNextFault(start)
		return nil
	}
	return s.sendRequest(operationStore, start, 1, stored)
}

func (s *rangeSender) sendRequest(operation installOperation, start manifest.Page, rangeCount int, stored []byte) error {
	v := s.volume
	if s.uncheckedBytes <= 0 && s.CheckProgress != nil {
		if err := s.CheckProgress(); err != nil {
			return err
		}
		s.uncheckedBytes = int64(rangesPerBatch * v.manifest.ChunkSize())
	}
	request := installRequest{
		operation: operation, inode: v.getInode(start.Node), fileSize: v.manifest.Node(start.Node).Size, offset: start.Offset(),
		length: v.clipLength(start, rangeCount*v.manifest.ChunkSize()), stored: stored,
	}
	if start.Node != s.previousNode {
		request.path, s.previousNode = v.getFilePath(start.Node), start.Node
	}
	newBytes := int64(request.length)
	if s.outputs != nil {
		request.outputIndex = slices.Index(s.outputIDs, start.Node)
		allocatedSize := &s.allocatedSizes[request.outputIndex]
		end := max(*allocatedSize, (request.offset+newBytes+hugePageBytes-1)&^(hugePageBytes-1))
		newBytes, *allocatedSize = max(newBytes, end-*allocatedSize), end
	}
	s.uncheckedBytes -= newBytes
	v.fileSystem.metrics.fillPages.Add(float64(countPages(request.length)))
	return request.writeTo(s.writer)
}
