package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// stragglerTimeout is how long an operation that has its majority waits for the other replicas.
// Repair brings them whatever they miss.
const stragglerTimeout = 250 * time.Millisecond

// replicaCall operates on one store's share of some chunks, and returns those that the store lacks.
type replicaCall func(ctx context.Context, store *wire.Store, share []storedChunk) (missing []chunk.Hash, err error)

type replicaResult struct {
	store   *wire.Store
	missing []chunk.Hash
	err     error
}

// callReplicas calls every replica of chunks, and returns the chunks that fewer than a majority of their
// replicas have. It fails unless a majority of every chunk's replicas answers, or if storeNames is set and differs from this
// store's list, because a deploy is committed for its host's list.
func (d *disk) callReplicas(ctx context.Context, storeNames []string, chunks []storedChunk, call replicaCall) ([]chunk.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	stores := d.config.Router.Stores()
	if ownNames := wire.ListMemberKeys(stores); len(storeNames) > 0 && !slices.Equal(storeNames, ownNames) {
		return nil, status.Errorf(codes.Unavailable, "the caller lists the stores %v, and this store lists %v", storeNames, ownNames)
	}
	shares := map[*wire.Store][]storedChunk{}
	for _, shared := range chunks {
		for _, store := range getReplicaSet(stores, shared.hash) {
			shares[store] = append(shares[store], shared)
		}
	}
	results := make(chan replicaResult, len(shares))
	for store, share := range shares {
		go func() {
			missing, err := call(ctx, store, share)
			results <- replicaResult{store: store, missing: missing, err: err}
		}()
	}

	votes := newTally(listHashes(chunks), min(len(stores), replicaCount)/2+1)
	var failures, refusal error
	refusalCount := 0
	var stragglers <-chan time.Time
collect:
	for range shares {
		select {
		case result := <-results:
			if result.err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", result.store.Name, result.err))
				if status.Code(result.err) == codes.FailedPrecondition {
					refusal, refusalCount = result.err, refusalCount+1
				}
			} else if votes.add(listHashes(shares[result.store]), result.missing); stragglers == nil && votes.hasQuorum() {
				stragglers = time.After(stragglerTimeout)
			}
		case <-stragglers:
			break collect
		case <-ctx.Done():
			break collect
		}
	}
	if !votes.hasQuorum() && refusalCount > min(len(stores), replicaCount)-votes.quorum {
		return nil, refusalError{errors.New(status.Convert(refusal).Message())}
	} else if !votes.hasQuorum() {
		// The failures are not wrapped, because the code of a single refusal would end the retries.
		return nil, fmt.Errorf("fewer than %d replicas among %d stores answered: %s", votes.quorum, len(stores), fmt.Sprint(errors.Join(failures, ctx.Err())))
	}
	return votes.listMissing(), nil
}

// tally counts, for each chunk, the replicas that answered and those that have it.
type tally struct {
	hashes                   []chunk.Hash
	quorum                   int
	answerCounts, copyCounts map[chunk.Hash]int
}

func newTally(hashes []chunk.Hash, quorum int) *tally {
	return &tally{hashes: hashes, quorum: quorum, answerCounts: map[chunk.Hash]int{}, copyCounts: map[chunk.Hash]int{}}
}

// add records one store's answer. A hash that is listed twice counts once.
func (t *tally) add(asked, missing []chunk.Hash) {
	hasCopy := make(map[chunk.Hash]bool, len(asked))
	for _, hash := range asked {
		hasCopy[hash] = true
	}
	for _, hash := range missing {
		hasCopy[hash] = false
	}
	for hash, isPresent := range hasCopy {
		t.answerCounts[hash]++
		if isPresent {
			t.copyCounts[hash]++
		}
	}
}

func (t *tally) hasQuorum() bool {
	return !slices.ContainsFunc(t.hashes, func(hash chunk.Hash) bool { return t.answerCounts[hash] < t.quorum })
}

func (t *tally) listMissing() []chunk.Hash {
	return slices.DeleteFunc(slices.Clone(t.hashes), func(hash chunk.Hash) bool { return t.copyCounts[hash] >= t.quorum })
}
