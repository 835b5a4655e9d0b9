package imagefs

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// startPackCount packs (up to 4 MiB) precede the first start. The rest overlap with it.
	startPackCount = 64
	// Up to packWindow packs are awaited at once, because stripes arrive at different rates, and
	// packConcurrency of those are decompressed and installed at once.
	packWindow      = 512
	packConcurrency = 4
	// maxEagerTableChunks is the largest chunk table (2 MiB) that is fetched whole.
	maxEagerTableChunks = 32
	// tableDelay keeps the chunk table, which can be as large as a working set, off the links while
	// other hosts still wait for their first start. A fault ends the delay.
	tableDelay = 500 * time.Millisecond
)

func (v *Volume) loadWorkingSetRoots(hashes []chunk.Hash) []*manifest.WorkingSetRoot {
	roots := make([]*manifest.WorkingSetRoot, len(hashes))
	var group sync.WaitGroup
	for index, hash := range hashes {
		group.Go(func() {
			root, err := manifest.LoadWorkingSetRoot(v.ctx, v.source, hash)
			roots[index] = root
			v.reportSkippedHint(err)
		})
	}
	group.Wait()
	return slices.DeleteFunc(roots, func(root *manifest.WorkingSetRoot) bool { return root == nil })
}

// listStartChunks returns the chunks that precede the first start.
func listStartChunks(sets []*manifest.WorkingSetRoot) []chunk.Hash {
	var indexes, packs []chunk.Hash
	for _, set := range sets {
		indexes, packs = append(indexes, set.IndexChunks...), append(packs, set.PackChunks...)
	}
	return append(indexes, packs[:min(len(packs), startPackCount)]...)
}

func (v *Volume) installInitialSets(roots []*manifest.WorkingSetRoot) {
	packs := v.indexWorkingSets(roots)
	close(v.indexed)
	startCount := min(len(packs), startPackCount)
	v.installPacks(packs[:startCount], true, packConcurrency)
	close(v.startable)
	var laterHashes []chunk.Hash
	for _, key := range packs[startCount:] {
		laterHashes = append(laterHashes, key.set.PackChunks[key.index])
	}
	v.source.startPrefetch(v.ctx, laterHashes, chunk.AccessShared)
	// This process outranks its sandboxes, so unless it leaves them half of the processors, the first one
	// does not run until the last pack is installed.
	v.installPacks(packs[startCount:], false, min(max(runtime.NumCPU()/2, 1), packConcurrency))
	close(v.installed)
	time.AfterFunc(tableDelay, v.prefetchTable)
}

// ListNeighbours is manifest.Manifest.ListNeighbours for the first working set. It must follow WaitStartable.
func (v *Volume) ListNeighbours() (state, code []manifest.Range) {
	return v.manifest.ListNeighbours(v.startPages)
}

// HasEagerTable reports whether the volume fetches its whole chunk table unasked.
func (v *Volume) HasEagerTable() bool { return len(v.manifest.TableChunks) <= maxEagerTableChunks }

// startTablePrefetch subscribes to the whole chunk table, which faults would otherwise fetch one
// segment at a time.
func (v *Volume) startTablePrefetch() {
	if !v.HasEagerTable() || v.ctx.Err() != nil {
		return
	}
	v.source.startPrefetch(v.ctx, v.manifest.TableChunks, chunk.AccessShared)
	go func() {
		// After an error, the next fault that needs a segment fetches it.
		_ = v.manifest.LoadTable(v.ctx)
	}()
}

// indexWorkingSets verifies working sets, marks their pages as pending and returns their packs.
func (v *Volume) indexWorkingSets(roots []*manifest.WorkingSetRoot) (packs []blockKey) {
	for _, root := range roots {
		set, err := v.manifest.LoadWorkingSet(v.ctx, root)
		if err != nil {
			v.reportSkippedHint(err)
			for _, hash := range slices.Concat(root.IndexChunks, root.PackChunks) {
				v.source.takeDelivery(hash)
			}
			continue
		}
		v.mutex.Lock()
		if v.pendingPages == nil {
			v.startPages = set.Pages
			v.pendingPages = make(map[manifest.Page]blockKey, len(set.Pages))
		}
		v.workingSetPages = append(v.workingSetPages, set.Pages)
		for index := range set.PackChunks {
			pack := blockKey{set, index}
			packs = append(packs, pack)
			for _, page := range set.GetPackPages(index) {
				v.pendingPages[page] = pack
			}
		}
		v.mutex.Unlock()
	}
	return packs
}

// installPacks stops fetching at the first error, so that a lost working set costs one timeout.
func (v *Volume) installPacks(packs []blockKey, isStart bool, concurrency int) {
	workSlots := make(chan struct{}, concurrency)
	group, ctx := errgroup.WithContext(v.ctx)
	group.SetLimit(packWindow)
	for _, key := range packs {
		group.Go(func() error {
			defer v.clearPendingPages(key)
			hash := key.set.PackChunks[key.index]
			v.source.waitDelivery(ctx, hash)
			workSlots <- struct{}{}
			defer func() { <-workSlots }()
			if ctx.Err() != nil {
				v.source.takeDelivery(hash)
				return nil
			}
			return v.installPack(key, isStart)
		})
	}
	v.reportSkippedHint(group.Wait())
}

func (v *Volume) installPack(key blockKey, isStart bool) error {
	pack, err := v.acquireBlock(key)
	if err != nil {
		return err
	}
	pages := key.set.GetPackPages(key.index)
	v.storePages(pages, *pack.data)
	v.fileSystem.metrics.workingSetPages.Add(float64(len(pages)))
	firstFile, hasFirstFile := v.manifest.FindPath(v.config.FirstFile)
	if !isStart || !hasFirstFile || !slices.ContainsFunc(pages, func(page manifest.Page) bool { return page.Node == firstFile }) {
		v.blocks.release(pack)
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.startPacks = append(v.startPacks, pack)
	return nil
}

func (v *Volume) clearPendingPages(key blockKey) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, page := range key.set.GetPackPages(key.index) {
		delete(v.pendingPages, page)
	}
	if len(v.pendingPages) == 0 {
		v.pendingPages = nil
	}
}

// findPack returns a pack that holds page and is either on its way or in memory.
func (v *Volume) findPack(page manifest.Page) (blockKey, bool) {
	<-v.indexed
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if key, isPending := v.pendingPages[page]; isPending {
		return key, true
	}
	for _, pack := range v.startPacks {
		if slices.Contains(pack.key.set.GetPackPages(pack.key.index), page) {
			return pack.key, true
		}
	}
	return blockKey{}, false
}

func (v *Volume) reportSkippedHint(err error) {
	if err != nil && v.ctx.Err() == nil {
		v.fileSystem.metrics.skippedWorkingSets.Inc()
		v.fileSystem.logger.Warn("working set skipped", "version", v.config.Manifest, "error", err)
	}
}
