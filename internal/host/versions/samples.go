package versions

import (
	"context"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/imagefs"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// sampleTimeout bounds the wait for a peer. After it, faults have fetched most of what a sample would name.
	sampleTimeout = 250 * time.Millisecond
	maxPeerCount  = 2
)

// AskPeers opens version, and installs the pages that the hosts at addresses have faulted on first. It does not
// block, and does nothing if the version's opening has asked before.
func (c *Cache) AskPeers(version *wire.Version, addresses []string) {
	e := c.acquireEntry(version, false)
	defer c.releaseEntry(e)
	if !e.hasAskedPeers.Swap(true) {
		c.goroutines.Go(func() { e.addSample(e.fetchSamples(addresses[:min(len(addresses), maxPeerCount)])) })
	}
}

// GetSample returns the host's fault sample of a version; see imagefs.Volume.GetSample.
func (c *Cache) GetSample(version chunk.Hash) (sample []manifest.Page) {
	c.mutex.Lock()
	e := c.entries[version]
	if record := c.stored[version]; record != nil {
		sample = record.sample
	}
	c.mutex.Unlock()
	if e != nil && isClosed(e.startable) {
		return e.volume.GetSample()
	}
	return sample
}

func (e *entry) fetchSamples(addresses []string) []manifest.Page {
	ctx, cancel := context.WithTimeout(e.ctx, sampleTimeout)
	defer cancel()
	samples := make([][]manifest.Page, len(addresses))
	var group sync.WaitGroup
	for index, address := range addresses {
		// A sample is a hint, so an error needs no handling.
		group.Go(func() { samples[index], _ = e.cache.config.FetchSample(ctx, address, e.manifest) })
	}
	group.Wait()
	return imagefs.MergeSamples(samples)
}

// addSample waits for the working sets, which a start needs first.
func (e *entry) addSample(sample []manifest.Page) {
	if len(sample) > 0 && e.waitFor(e.ctx, e.startable) == nil {
		e.volume.AddSample(sample)
	}
}
