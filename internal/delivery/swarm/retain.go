package swarm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/cache"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxHoldCount is the most chunks in one Hold call.
	maxHoldCount = 1024
	// holdTimeout exceeds fetchTimeout, so it ends only a call to a host that has stopped answering.
	holdTimeout = 30 * time.Second
	// retainConcurrency is the number of owners that fetch for one Retain call at once. It bounds the share
	// of the stores' links that a copy takes which nobody waits for.
	retainConcurrency = 8
)

// Retain returns when the owners in this host's cell hold the chunks. A chunk whose owner fails goes to
// the backup. No chunk is brought to this host unless it is one of those two.
func (n *Node) Retain(ctx context.Context, version chunk.Hash, hashes []chunk.Hash) error {
	failedHashes, ownerErr := n.retainAtRank(ctx, version, hashes, 0)
	if failedHashes, backupErr := n.retainAtRank(ctx, version, failedHashes, 1); len(failedHashes) > 0 {
		return fmt.Errorf("retain %d chunks of version %s: %w", len(failedHashes), version, errors.Join(ownerErr, backupErr))
	}
	return nil
}

// retainAtRank asks the host at index rank of each chunk's ListOwners. It returns the chunks that are
// not held, and the first error.
func (n *Node) retainAtRank(ctx context.Context, version chunk.Hash, hashes []chunk.Hash, rank int) (failedHashes []chunk.Hash, err error) {
	plan, shares := n.fetcher.getTopology().plan, map[string][]chunk.Hash{}
	for _, hash := range hashes {
		address := n.fetcher.self
		if owners := plan.ListOwners(hash); rank < len(owners) {
			address = owners[rank]
		}
		shares[address] = append(shares[address], hash)
	}
	var group errgroup.Group
	group.SetLimit(retainConcurrency)
	failedShares := make(chan []chunk.Hash, len(shares))
	for address, share := range shares {
		group.Go(func() error {
			for batch := range slices.Chunk(share, maxHoldCount) {
				if err := n.requestHold(ctx, address, version, batch); err != nil {
					failedShares <- share
					return fmt.Errorf("host %s: %w", address, err)
				}
			}
			return nil
		})
	}
	err = group.Wait()
	for range len(failedShares) {
		failedHashes = append(failedHashes, <-failedShares...)
	}
	return failedHashes, err
}

func (n *Node) requestHold(ctx context.Context, address string, version chunk.Hash, hashes []chunk.Hash) error {
	if address == n.fetcher.self {
		return n.holdChunks(ctx, version, hashes)
	}
	if !n.fetcher.getTopology().isMember(address) {
		return errors.New("it has left the cluster")
	}
	if health, _ := n.fetcher.hosts.GetPeer(address).GetHealth(); health == exchange.Disconnected {
		return errors.New("its connection has failed")
	}
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	client := wire.NewRetentionClient(n.config.Endpoint.Conn(address, transport.ClassFault))
	_, err := client.Hold(ctx, &wire.HoldRequest{Version: version[:], Hashes: chunk.JoinHashes(hashes)})
	return err
}

func (n *Node) holdChunks(ctx context.Context, version chunk.Hash, hashes []chunk.Hash) error {
	missing := slices.DeleteFunc(slices.Clone(hashes), n.cache.MarkOwned)
	return n.subscribe(ctx, version, missing, true, func(index int, _ []byte) { n.cache.MarkOwned(missing[index]) })
}

// getCacheClassLocked returns the class of a chunk that has arrived. The host keeps it as its owner also if
// it stood in for the owner, or if the origin now names it as a holder.
func (f *fetcher) getCacheClassLocked(current *fetch, isFromStore bool) cache.Class {
	switch {
	case isFromStore, current.level != tree.LocalLevel, f.getTopology().plan.GetStripe(current.hash).Owner == f.self:
		return cache.ClassOwned
	case current.isFill:
		return cache.ClassFilled
	default:
		return cache.ClassRead
	}
}

// GetEvictedOwnedBytes returns the total size of the chunks that this host owned and had to evict.
func (n *Node) GetEvictedOwnedBytes() uint64 { return n.cache.GetEvictedOwnedBytes() }

type retentionServer struct {
	wire.UnimplementedRetentionServer
	node *Node
}

// Hold implements wire.RetentionServer.
func (s retentionServer) Hold(ctx context.Context, request *wire.HoldRequest) (*wire.Empty, error) {
	version, versionErr := chunk.HashFromBytes(request.Version)
	hashes, hashesErr := chunk.SplitHashes(request.Hashes)
	if err := errors.Join(versionErr, hashesErr); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return &wire.Empty{}, s.node.holdChunks(ctx, version, hashes)
}
