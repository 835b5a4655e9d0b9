package origin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	readCountsFormat = 1
	// shareDelay is how long counts accumulate before they go to the other stores.
	shareDelay = 50 * time.Millisecond
	// saveInterval is long because a save syncs megabytes on the disk of the Raft log.
	saveInterval = time.Minute
	// fetchInterval separates the checks for stores whose counts this process has not fetched.
	fetchInterval = 200 * time.Millisecond
)

// readCounts is a grow-only counter of the bytes sent for each version, with one component for each
// store process. Stores send each other their own components and save all that they know, so that the
// total survives the loss of any store.
type readCounts struct {
	config    Config
	path      string
	processID uint64
	added     chan struct{}

	mu sync.Mutex
	// byteCounts is indexed by version, then by process.
	byteCounts map[chunk.Hash]map[uint64]uint64
	unshared   map[chunk.Hash]struct{}
	isUnsaved  bool
}

// loadReadCounts starts from zero if the saved counts cannot be read, as they are only statistics.
func loadReadCounts(path string, config Config) *readCounts {
	c := &readCounts{
		config: config, path: path, processID: rand.Uint64(), added: make(chan struct{}, 1),
		byteCounts: map[chunk.Hash]map[uint64]uint64{}, unshared: map[chunk.Hash]struct{}{},
	}
	if err := c.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		config.Logger.Warn("ignoring saved origin read counts", "path", path, "error", err)
	}
	return c
}

func (c *readCounts) load() error {
	encoded, err := os.ReadFile(c.path)
	if err != nil {
		return err
	}
	var saved wire.ReadCounts
	if err := proto.Unmarshal(encoded, &saved); err != nil {
		return err
	}
	if saved.Format != readCountsFormat {
		return fmt.Errorf("format is %d, expected %d", saved.Format, readCountsFormat)
	}
	c.merge(saved.Counts)
	return nil
}

func (c *readCounts) save() error {
	c.mu.Lock()
	isUnsaved := c.isUnsaved
	c.isUnsaved = false
	c.mu.Unlock()
	if !isUnsaved {
		return nil
	}
	encoded, err := proto.Marshal(&wire.ReadCounts{Format: readCountsFormat, Counts: c.listAllCounts()})
	if err != nil {
		return err
	}
	if err = renameio.WriteFile(c.path, encoded, 0o600); err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.isUnsaved = true
	}
	return err
}

func (c *readCounts) raiseLocked(version chunk.Hash, processID, byteCount uint64) {
	if c.byteCounts[version] == nil {
		c.byteCounts[version] = map[uint64]uint64{}
	}
	c.byteCounts[version][processID] = max(c.byteCounts[version][processID], byteCount)
	c.isUnsaved = true
}

func (c *readCounts) add(version chunk.Hash, byteCount int) {
	if byteCount == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.raiseLocked(version, c.processID, c.byteCounts[version][c.processID]+uint64(byteCount))
	c.unshared[version] = struct{}{}
	select {
	case c.added <- struct{}{}:
	default:
	}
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

// removeUnless forgets the versions for which isLive is false.
func (c *readCounts) removeUnless(isLive func(chunk.Hash) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for version := range c.byteCounts {
		if !isLive(version) {
			delete(c.byteCounts, version)
			c.isUnsaved = true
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
	var fetch sync.WaitGroup
	defer fetch.Wait()
	fetch.Go(func() { c.fetchCounts(ctx) })
	saveTicker := time.NewTicker(saveInterval)
	defer saveTicker.Stop()
	for ctx.Err() == nil {
		select {
		case <-c.added:
			if membership.SleepWithJitter(ctx, shareDelay) {
				c.publishCounts(ctx)
				continue
			}
		case <-saveTicker.C:
		case <-ctx.Done():
		}
		if err := c.save(); err != nil {
			c.config.Logger.Warn("cannot save origin read counts", "path", c.path, "error", err)
		}
	}
}
