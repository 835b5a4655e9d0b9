package origin

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// A holder that keeps its lease is never reported as lost, although a firewall may keep every other host from it. Once a chunk's budget
// is spent, its readers would be redirected there for ever. The store therefore asks such a holder itself, which costs no read
// of the origin. See journal/bugs/unreachable-holder-withheld-chunks.md.

// holderStateLifetime is how long the result of a probe, or the timeout of a read, stands for a holder's other chunks.
const holderStateLifetime = 2 * ownerProbeTimeout

type holderState int

const (
	holderReachable holderState = iota
	// holderSilent accepts connections and answers nothing, as a paused or starved process does. Its lease decides.
	holderSilent
	holderUnreachable
)

// holderRelay is safe for concurrent use.
type holderRelay struct {
	endpoint *transport.Endpoint
	probes   singleflight.Group
	// states maps an address to its holderState, for holderStateLifetime.
	states sync.Map
}

// isDeadEnd reports whether a redirect names only holders that the reader has already found silent, after a search.
func isDeadEnd(c claim, holders []string) bool {
	return c.report.GetSearched() && time.Duration(c.report.SilenceMs)*time.Millisecond >= provenSilence && len(holders) > 0 &&
		!slices.ContainsFunc(holders, func(holder string) bool { return !slices.Contains(c.report.SilentHolders, holder) })
}

// readFromHolders returns the verified chunk, or else the holders that lack it or accept no connection from this store either.
func (r *holderRelay) readFromHolders(ctx context.Context, hash chunk.Hash, holders []string) (stored []byte, lostHolders []string) {
	for _, address := range holders {
		switch r.getState(ctx, address) {
		case holderUnreachable:
			lostHolders = append(lostHolders, address)
		case holderReachable:
			readCtx, cancel := context.WithTimeout(ctx, ownerProbeTimeout)
			stored, err := readCachedChunk(readCtx, r.endpoint, address, hash)
			switch cancel(); {
			case err == nil:
				return stored, nil
			case status.Code(err) == codes.NotFound:
				lostHolders = append(lostHolders, address)
			case status.Code(err) == codes.DeadlineExceeded:
				r.setState(address, holderSilent)
			}
		}
	}
	return nil, lostHolders
}

func (r *holderRelay) getState(ctx context.Context, address string) holderState {
	state, _, _ := r.probes.Do(address, func() (any, error) {
		if state, isKnown := r.states.Load(address); isKnown {
			return state, nil
		}
		state := holderReachable
		if probeConnection(ctx, r.endpoint, address) != nil {
			state = holderUnreachable
		}
		r.setState(address, state)
		return state, nil
	})
	return state.(holderState)
}

func (r *holderRelay) setState(address string, state holderState) {
	r.states.Store(address, state)
	time.AfterFunc(holderStateLifetime, func() { r.states.CompareAndDelete(address, state) })
}

// readCachedChunk returns a verified chunk from the cache of the host at address.
func readCachedChunk(ctx context.Context, endpoint *transport.Endpoint, address string, hash chunk.Hash) ([]byte, error) {
	batch, err := wire.NewHostCacheClient(endpoint.Conn(address, transport.ClassBulk)).ReadCachedChunk(ctx, &wire.HashList{Hashes: hash[:]})
	if err != nil {
		return nil, err
	}
	if len(batch.Stored) != 1 {
		return nil, status.Errorf(codes.Internal, "host %s has sent %d chunks, expected 1", address, len(batch.Stored))
	}
	return batch.Stored[0], chunk.Verify(hash, batch.Stored[0])
}
