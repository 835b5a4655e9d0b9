package imagefs

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// SubscribeFunc fetches a list of chunks, and passes each to deliver as it arrives: once, in any
// order, and one call at a time.
type SubscribeFunc func(ctx context.Context, hashes []chunk.Hash, access chunk.Access, deliver func(index int, stored []byte)) error

// Disk holds the chunks that need no other host. *cache.Cache implements it.
type Disk interface {
	Has(hash chunk.Hash) bool
	StartRead(hash chunk.Hash)
	GetInto(buffer []byte, hash chunk.Hash) (stored []byte, found bool)
}

// VolumeConfig names a version and says where its chunks come from.
type VolumeConfig struct {
	Manifest chunk.Hash
	// WorkingSets are installed in this order. One that is missing or invalid is skipped.
	WorkingSets []chunk.Hash
	// FirstFile, if set, is the path of a file that the caller reads through Open before WaitStartable. Its pages of
	// the working sets stay in memory until then.
	FirstFile string
	// Source serves faults.
	Source chunk.Source
	// Disk, if set, is read before Source and Subscribe.
	Disk Disk
	// Subscribe serves everything else: the manifest, working sets, readahead and fills. Without it,
	// every fault installs one page only, so that a trace is exact.
	Subscribe SubscribeFunc
	// GetLastArrivalTime, if set, returns when the host last received a chunk of the version.
	GetLastArrivalTime func() time.Time
	// OnReadError is called when a page cannot be fetched, before the reader gets the error. It must
	// not wait for the reader, which cannot exit until then. A thread that has waited for another thread's read of the
	// page repeats that read, so no thread gets an error without a call with its threadID.
	OnReadError func(threadID int, err error)
	// OnFillNeeded, if set, is called when the process of one StallMeter has faulted on so much of the version that a
	// fill is expected to end sooner than its further faults. It must not block.
	OnFillNeeded func()
}

// Volume is one version's directory tree, with page cache of its own. Concurrent use is safe.
type Volume struct {
	fileSystem *FileSystem
	config     VolumeConfig
	id         uint32
	name       string
	// ctx ends at Close.
	ctx      context.Context
	cancel   context.CancelFunc
	source   *prefetchSource
	manifest *manifest.Manifest
	blocks   blockCache
	stalls   stallAccounts
	// prefetchTable calls startTablePrefetch once.
	prefetchTable func()
	// hasFill is set from the first Fill on.
	hasFill atomic.Bool

	// indexed is closed when pendingPages covers the initial working sets.
	indexed chan struct{}
	// startPages is the first working set, once indexed is closed.
	startPages []manifest.Page
	// startable is closed when their first startPackCount packs are installed, and installed when all are.
	startable, installed chan struct{}

	mutex sync.Mutex
	// pendingPages maps each working-set page that is not installed yet to its pack.
	pendingPages map[manifest.Page]blockKey
	// startPacks holds the packs of config.FirstFile until WaitStartable.
	startPacks []*block
	// ranges is keyed by the first page of a chunk-sized range.
	ranges map[manifest.Page]rangeState
	trace  *pageTrace
	// workingSetPages has the pages of each working set.
	workingSetPages [][]manifest.Page
	// sample lists chunk-sized ranges in the order of their first fault; see AddSample.
	sample           []manifest.Page
	hasForeignSample bool
	invocationCount  int
	// extractedSizes has the files that Extract has completed.
	extractedSizes map[manifest.NodeID]int64
	// extractedFaultCount is the result of GetExtractedFaultCount.
	extractedFaultCount int
}

// OpenVolume returns once the version's tree is readable. Its working sets continue to arrive.
// It takes two serial fetches: all roots, then all that they name and that a start waits for.
func (f *FileSystem) OpenVolume(ctx context.Context, config VolumeConfig) (*Volume, error) {
	v := &Volume{
		fileSystem: f, config: config, name: rand.Text(),
		source:  newPrefetchSource(config, f.fetchTimeout),
		indexed: make(chan struct{}), startable: make(chan struct{}), installed: make(chan struct{}),
		ranges: map[manifest.Page]rangeState{}, extractedSizes: map[manifest.NodeID]int64{},
	}
	v.prefetchTable = sync.OnceFunc(v.startTablePrefetch)
	v.ctx, v.cancel = context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, v.cancel)()

	setsLoaded := make(chan []*manifest.WorkingSetRoot, 1)
	go func() { setsLoaded <- v.loadWorkingSetRoots(config.WorkingSets) }()
	root, err := manifest.LoadRoot(v.ctx, v.source, config.Manifest)
	var sets []*manifest.WorkingSetRoot
	if err == nil {
		sets = <-setsLoaded
		v.source.startPrefetch(v.ctx, slices.Concat(root.TreeChunks, listStartChunks(sets)), chunk.AccessBlocking)
		v.manifest, err = root.LoadTree(v.ctx, v.source)
	}
	if err != nil {
		v.cancel()
		return nil, fmt.Errorf("open volume: %w", err)
	}
	f.addVolume(v)
	go v.installInitialSets(sets)
	return v, nil
}

// Directory returns the path at which other processes find the tree.
func (v *Volume) Directory() string { return filepath.Join(v.fileSystem.directory, v.name) }

// Manifest returns the volume's manifest.
func (v *Volume) Manifest() *manifest.Manifest { return v.manifest }

// WaitStartable blocks until the first few megabytes of the working sets are in the page cache.
// A process that started earlier would fault on them one at a time.
func (v *Volume) WaitStartable(ctx context.Context) error {
	if err := waitClosed(ctx, v.startable); err != nil {
		return err
	}
	v.mutex.Lock()
	packs := v.startPacks
	v.startPacks = nil
	v.mutex.Unlock()
	for _, pack := range packs {
		v.blocks.release(pack)
	}
	return nil
}

// WaitInstalled blocks until the working sets of the VolumeConfig are installed or skipped.
func (v *Volume) WaitInstalled(ctx context.Context) error { return waitClosed(ctx, v.installed) }

// Close removes the directory and frees its page cache and its extracted files. Processes that use it must be dead.
func (v *Volume) Close() {
	v.cancel()
	v.removeExtractedFiles()
	v.fileSystem.removeVolume(v)
}

func waitClosed(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
