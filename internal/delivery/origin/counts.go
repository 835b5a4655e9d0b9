package origin

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// shareDelay is how long counts accumulate before they go to the other stores.
	shareDelay = 50 * time.Millisecond
	// saveDelay separates two writes of the counts. syncDelay is longer, because a sync delays those of the Raft log.
	saveDelay = 10 * time.Millisecond
	syncDelay = time.Second
	// fetchInterval separates the checks for stores whose counts this process has not fetched.
	fetchInterval = 200 * time.Millisecond
)

// readCounts is a grow-only counter of the bytes sent for each version, with one component for each
// store process. Stores send each other their own components and save all that they know, so that the
// total survives the loss of any store.
type readCounts struct {
	config    Config
	processID uint64
	// added signals run, and raised signals saveContinuously, which alone uses file.
	added, raised chan struct{}
	file          countsFile

	mu sync.Mutex
	// byteCounts is indexed by version, then by process.
	byteCounts map[chunk.Hash]map[uint64]uint64
	unshared   map[chunk.Hash]struct{}
	unsaved    map[countKey]struct{}
}

type countKey struct {
	version   chunk.Hash
	processID uint64
}

// loadReadCounts keeps what it can read of the saved counts, as they are only statistics.
func loadReadCounts(path string, config Config) *readCounts {
	c := &readCounts{
		config: config, processID: rand.Uint64(), added: make(chan struct{}, 1), file: countsFile{path: path}, raised: make(chan struct{}, 1),
		byteCounts: map[chunk.Hash]map[uint64]uint64{}, unshared: map[chunk.Hash]struct{}{}, unsaved: map[countKey]struct{}{},
	}
	saved, err := c.file.load()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("some saved origin read counts are unreadable", "path", path, "error", err)
	}
	c.merge(saved)
	return c
}

// save appends the counts that have risen, or rewrites the file. isRetry means that the last write or sync failed.
func (c *readCounts) save(isRetry bool) error {
	var raised []*wire.ReadCount
	c.mu.Lock()
	for key := range c.unsaved {
		raised = append(raised, &wire.ReadCount{Version: key.version[:], ProcessId: key.processID, ByteCount: c.byteCounts[key.version][key.processID]})
	}
	clear(c.unsaved)
	c.mu.Unlock()
	if len(raised) == 0 && !isRetry {
		return nil
	} else if c.file.needsRewrite() {
		return c.file.rewrite(c.listAllCounts())
	}
	return c.file.appendCounts(raised)
}

// saveContinuously writes each count as soon as it rises, because all stores can be killed at once.
func (c *readCounts) saveContinuously(ctx context.Context) {
	defer c.file.close()
	warnings := rate.Sometimes{Interval: time.Minute}
	var syncTime <-chan time.Time
	var err error
	for isLast := false; !isLast; {
		select {
		case <-syncTime:
			syncTime, err = nil, c.file.sync()
		case <-c.raised:
		case <-ctx.Done():
			isLast = true
		}
		if err = c.save(err != nil); err != nil {
			warnings.Do(func() { c.config.Logger.Warn("cannot save origin read counts", "path", c.file.path, "error", err) })
			clock.Sleep(ctx, syncDelay)
			sendSignal(c.raised)
		} else if syncTime == nil && c.file.isUnsynced {
			syncTime = time.After(syncDelay)
		}
		clock.Sleep(ctx, saveDelay)
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (c *readCounts) raiseLocked(version chunk.Hash, processID, byteCount uint64) {
	if c.byteCounts[version] == nil {
		c.byteCounts[version] = map[uint64]uint64{}
	}
	if byteCount > c.byteCounts[version][processID] {
		c.byteCounts[version][processID], c.unsaved[countKey{version, processID}] = byteCount, struct{}{}
		sendSignal(c.raised)
	}
}

func (c *readCounts) add(version chunk.Hash, byteCount int) {
	if byteCount == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.raiseLocked(version, c.processID, c.byteCounts[version][c.processID]+uint64(byteCount))
	c.unshared[version] = struct{}{}
	sendSignal(c.added)
}

// isReread reports whether the origin has sent a version 1.5 times. After one more complete read it is still within the bound of 3,
// and the fleet then pays for avoiding any further one. A storedBytes of zero is unknown. See journal/origin-read-budget.md.
func (c *readCounts) isReread(version chunk.Hash, storedBytes uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var totalBytes uint64
	for _, byteCount := range c.byteCounts[version] {
		totalBytes += byteCount
	}
	return storedBytes > 0 && 2*totalBytes >= 3*storedBytes
}

func (c *readCounts) merge(counts []*wire.ReadCount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, count := range counts {
		if version, err := chunk.HashFromBytes(count.Version); err == nil {
			c.raiseLocked(version, count.ProcessId, count.ByteCount)
		}
	}
}

func (c *readCounts) listCounts(version chunk.Hash) []*wire.ReadCount {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.listCountsLocked(version)
}

func (c *readCounts) listAllCounts() (counts []*wire.ReadCount) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for version := range c.byteCounts {
		counts = append(counts, c.listCountsLocked(version)...)
	}
	return counts
}

func (c *readCounts) listCountsLocked(version chunk.Hash) []*wire.ReadCount {
	var counts []*wire.ReadCount
	for processID, byteCount := range c.byteCounts[version] {
		counts = append(counts, &wire.ReadCount{Version: version[:], ProcessId: processID, ByteCount: byteCount})
	}
	return counts
}

// removeUnless forgets the versions for which isLive is false. They leave the file at its next rewrite.
func (c *readCounts) removeUnless(isLive func(chunk.Hash) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for version := range c.byteCounts {
		if !isLive(version) {
			delete(c.byteCounts, version)
		}
	}
}

// publishCounts sends the changed versions to every store, without waiting for any. A store that misses them
// still learns later totals, and GetReadBytes asks all stores.
func (c *readCounts) publishCounts(ctx context.Context) {
	changed := &wire.ReadCounts{}
	c.mu.Lock()
	for version := range c.unshared {
		changed.Counts = append(changed.Counts, c.listCountsLocked(version)...)
	}
	clear(c.unshared)
	c.mu.Unlock()
	for _, store := range c.config.Router.Stores() {
		if store.Name != c.config.Endpoint.Name() {
			go func() { _, _ = mergeReadCounts(ctx, c.config.Endpoint, store, changed) }()
		}
	}
}

// fetchCounts merges the counts of each other store once. Without them, stores that are killed in turn would lose
// whatever none had saved.
func (c *readCounts) fetchCounts(ctx context.Context) {
	isFetched := map[string]bool{c.config.Endpoint.Name(): true}
	for isFirst := true; isFirst || membership.SleepWithJitter(ctx, fetchInterval); isFirst = false {
		stores := slices.DeleteFunc(slices.Clone(c.config.Router.Stores()), func(store *wire.Store) bool { return isFetched[store.Name] })
		replies, _ := askStores(stores, func(store *wire.Store) (*wire.ReadCounts, error) { // A store that fails is asked again.
			counts, err := mergeReadCounts(ctx, c.config.Endpoint, store, &wire.ReadCounts{ListsAllVersions: true})
			c.merge(counts.GetCounts())
			return counts, err
		})
		for index, reply := range replies {
			isFetched[stores[index].Name] = reply != nil
		}
	}
}

func (c *readCounts) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { c.fetchCounts(ctx) })
	running.Go(func() { c.saveContinuously(ctx) })
	for {
		select {
		case <-c.added:
			if membership.SleepWithJitter(ctx, shareDelay) {
				c.publishCounts(ctx)
			}
		case <-ctx.Done():
			return
		}
	}
}
