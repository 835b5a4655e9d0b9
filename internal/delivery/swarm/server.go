package swarm

import (
	"context"
	"errors"

	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/wire"
)

// server answers other hosts from the cache, or as soon as this host's own fetch ends.
type server struct {
	fetcher  *fetcher
	fills    *fillSet
	exchange exchange.Server
}

func (s *server) handleRequests(requests []exchange.Request) {
	if !requests[0].IsBulk {
		s.fills.observeFault()
	}
	isFetching := false
	for _, request := range requests {
		if s.fetcher.cache.Has(request.Hash) {
			s.enqueueCached(request)
		} else {
			s.joinFetch(request)
			isFetching = true
		}
	}
	if isFetching {
		s.fetcher.flush()
	}
}

func (s *server) joinFetch(request exchange.Request) {
	finish := func(reply *wire.ChunkReply, err error) {
		request.Enqueue(func(context.Context, []byte) *wire.ChunkReply {
			if errors.Is(err, errOriginUnreachable) {
				return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_UNAVAILABLE}
			}
			return s.buildReply(reply.GetStored(), reply.GetUtilization())
		})
	}
	joining := waiter{level: request.Level, mode: mode{isBulk: request.IsBulk, isDirect: request.IsDirect, priority: request.Priority}, isPending: request.IsPending, finish: finish}
	if !s.fetcher.join(request.Version, request.Hash, joining) {
		s.enqueueCached(request)
	} else if !request.IsBulk && request.Level != tree.OriginLevel {
		s.fetcher.metrics.forwardedFaults.Inc()
	}
}

// enqueueCached reads the chunk only when its turn comes, so a queued reply holds no memory.
func (s *server) enqueueCached(request exchange.Request) {
	request.Enqueue(func(_ context.Context, buffer []byte) *wire.ChunkReply {
		stored, found := s.fetcher.cache.GetInto(buffer, request.Hash)
		if !found {
			s.handleRequests([]exchange.Request{request})
			return nil
		}
		return s.buildReply(stored, 0)
	})
}

func (s *server) buildReply(stored []byte, sourceUtilization float32) *wire.ChunkReply {
	if stored == nil {
		return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_MISS}
	}
	s.fetcher.metrics.servedBytes.Add(float64(len(stored)))
	return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_OK, Stored: stored, Utilization: sourceUtilization}
}
