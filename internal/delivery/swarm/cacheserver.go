package swarm

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// cacheServer implements wire.HostCacheServer, from which stores repair the origin, and relay the chunks of a host that its peers cannot reach.
type cacheServer struct {
	wire.UnimplementedHostCacheServer
	node *Node
}

func (s cacheServer) ReadCachedChunk(ctx context.Context, request *wire.HashList) (*wire.ChunkBatch, error) {
	hash, err := chunk.HashFromBytes(request.Hashes)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	isFetching := false // A fetch ends after its chunk has entered the cache.
	s.node.fetcher.updateFetch(hash, func(*fetch) { isFetching = true })
	stored, found := s.node.cache.Get(hash)
	if !found && isFetching {
		return nil, status.Errorf(codes.Unavailable, "chunk %s may be on its way to this host", hash)
	}
	if !found {
		return nil, status.Errorf(codes.NotFound, "chunk %s is not in this host's cache", hash)
	}
	return &wire.ChunkBatch{Hashes: hash[:], Stored: [][]byte{stored}}, s.node.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, len(stored))
}
