package imagefs

import (
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// serveFault answers a read by the kernel.
func (v *Volume) serveFault(threadID int, userID uint32, id manifest.NodeID, buffer []byte, offset int64) (int, error) {
	start := time.Now()
	cost := v.getFaultCost(manifest.Page{Node: id, Index: uint32(offset / manifest.PageSize)})
	byteCount, err := v.readFile(id, buffer, offset, true)
	duration := time.Since(start)
	v.fileSystem.metrics.faultSeconds.Observe(duration.Seconds())
	v.chargeFault(userID, cost, duration)
	if err != nil {
		v.fileSystem.metrics.readErrors.Inc()
		v.config.OnReadError(threadID, err)
	}
	return byteCount, err
}

// readFile fills buffer from offset up to the end of the file.
func (v *Volume) readFile(id manifest.NodeID, buffer []byte, offset int64, isFault bool) (int, error) {
	buffer = buffer[:max(0, min(int64(len(buffer)), v.manifest.Node(id).Size-offset))]
	for remaining := buffer; len(remaining) > 0; {
		page := manifest.Page{Node: id, Index: uint32(offset / manifest.PageSize)}
		pageOffset := int(offset % manifest.PageSize)
		length := min(len(remaining), manifest.PageSize-pageOffset)
		if err := v.readPage(page, remaining[:length], pageOffset, isFault); err != nil {
			return 0, fmt.Errorf("read %s at offset %d: %w", v.manifest.GetPath(id), offset, err)
		}
		remaining, offset = remaining[length:], offset+int64(length)
	}
	return len(buffer), nil
}

// isLocal predicts that readPage will not wait for the network.
func (v *Volume) isLocal(page manifest.Page) bool {
	select {
	case <-v.indexed:
	default:
		return false
	}
	if _, isPending := v.findPack(page); isPending || v.config.Disk == nil {
		return false
	}
	chunkIndex, isData := v.manifest.FindChunk(page)
	if !isData {
		return true
	}
	hash, isKnown := v.manifest.PeekChunkHash(chunkIndex)
	return isKnown && v.config.Disk.Has(hash)
}

// readPage never waits for the notifier, which may itself be waiting for this page.
func (v *Volume) readPage(page manifest.Page, buffer []byte, pageOffset int, isFault bool) error {
	if key, found := v.findPack(page); found {
		if isFault {
			v.source.expediteDelivery(v.ctx, key.set.PackChunks[key.index])
		}
		position := slices.Index(key.set.GetPackPages(key.index), page)
		if v.copyFromBlock(key, buffer, position*manifest.PageSize+pageOffset) == nil {
			return nil
		}
	}
	v.recordPage(page)
	installsRange := isFault && v.config.Subscribe != nil && v.countFault(page)
	start, data := v.manifest.GetRangeStart(page), zeroChunk[:]
	release := func() {}
	if chunkIndex, found := v.manifest.FindChunk(page); found {
		b, err := v.acquireBlock(blockKey{index: chunkIndex})
		if err != nil {
			return err
		}
		data, release = *b.data, func() { v.blocks.release(b) }
	}
	copy(buffer, data[int(page.Offset()-start.Offset())+pageOffset:])
	if !installsRange || !v.fileSystem.notifier.tryStart(func(device notifyDevice) { v.storeNeighbours(device, page, data); release() }) {
		release()
	}
	return nil
}

func (v *Volume) copyFromBlock(key blockKey, buffer []byte, offset int) error {
	b, err := v.acquireBlock(key)
	if err != nil {
		return err
	}
	defer v.blocks.release(b)
	copy(buffer, (*b.data)[offset:])
	return nil
}
