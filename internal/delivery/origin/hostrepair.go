package origin

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// maxSearchedHostCount and hostSearchTimeout bound one search for a chunk. The next search continues with the following hosts.
const (
	maxSearchedHostCount = 64
	hostSearchTimeout    = 2 * time.Second
)

// hostRepairer is a chunk.Source that reads the origin, and first uploads from a host's cache what the origin has lost.
// It reads one chunk from the hosts at a time.
type hostRepairer struct {
	service *Service

	mu sync.Mutex
	// hostIndex stays at a host for as long as that has the chunks.
	hostIndex int
}

func (r *hostRepairer) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	stored, err := r.service.backend.Get(ctx, hash)
	if !errors.Is(err, chunk.ErrNotFound) || r.service.config.ListHosts == nil {
		return stored, err
	}
	if stored = r.searchHosts(ctx, hash); stored == nil {
		return nil, err
	}
	if err := r.service.backend.upload(ctx, nil, []storedChunk{{hash: hash, stored: stored}}); err != nil {
		return nil, err
	}
	r.service.metrics.repairedChunks.Inc()
	return stored, nil
}

// searchHosts returns the verified chunk, or nil.
func (r *hostRepairer) searchHosts(ctx context.Context, hash chunk.Hash) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, hostSearchTimeout)
	defer cancel()
	hosts := r.service.config.ListHosts()
	for count := 0; count < min(len(hosts), maxSearchedHostCount) && ctx.Err() == nil; count++ {
		if stored, err := readCachedChunk(ctx, r.service.config.Endpoint, hosts[r.hostIndex%len(hosts)].Address, hash); err == nil {
			return stored
		}
		r.hostIndex++
	}
	return nil
}

// recoverChunks is backend.recoverChunks with the hosts as the last source.
func (r *hostRepairer) recoverChunks(ctx context.Context, hashes []chunk.Hash) error {
	if err := r.service.backend.recoverChunks(ctx, hashes); !errors.Is(err, chunk.ErrNotFound) {
		return err
	}
	if _, err := readChunks(ctx, r, hashes); err != nil {
		return err
	}
	return r.service.backend.recoverChunks(ctx, hashes)
}
