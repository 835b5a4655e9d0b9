package origin

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/tree"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	replicaCount = 3
	// stragglerTimeout is how long an operation that has its majority waits for the other replicas.
	// Repair brings them whatever they miss.
	stragglerTimeout = 250 * time.Millisecond
	// replicaTimeout bounds one call to another store.
	replicaTimeout = 20 * time.Second
	// maxReplicaWrites bounds the batches that a slow disk holds after their coordinators have stopped waiting.
	maxReplicaWrites = 64

	replicaDirectoryName = "origin"
)

// disk is the backend that replicates chunks on the stores' own disks.
type disk struct {
	config     Config
	replica    *replica
	repairer   *repairer
	writeSlots *semaphore.Weighted
}

func openDisk(config Config, metrics *metrics) (*disk, error) {
	local, err := openReplica(filepath.Join(config.DataDirectory, replicaDirectoryName), metrics)
	if err != nil {
		return nil, err
	}
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_origin_stored_bytes", Help: "Size of this store's origin files.",
	}, func() float64 { return float64(local.log.SizeBytes()) })
	d := &disk{config: config, replica: local, writeSlots: semaphore.NewWeighted(maxReplicaWrites)}
	d.repairer = newRepairer(d)
	return d, nil
}

func (d *disk) run(ctx context.Context) error {
	var running sync.WaitGroup
	running.Go(func() { d.replica.scrubPeriodically(ctx) })
	running.Go(func() { d.repairer.run(ctx) })
	running.Wait()
	return d.replica.log.Close()
}

// getReplicaSet returns the stores that keep a chunk.
func getReplicaSet(stores []*wire.Store, hash chunk.Hash) []*wire.Store {
	if len(stores) <= replicaCount {
		return stores
	}
	return tree.RankStores(stores, hash)[:replicaCount]
}

func isReplica(stores []*wire.Store, name string, hash chunk.Hash) bool {
	return slices.ContainsFunc(getReplicaSet(stores, hash), func(store *wire.Store) bool { return store.Name == name })
}

func (d *disk) read(_ context.Context, hash chunk.Hash) ([]byte, error) {
	return d.replica.read(hash)
}

// Get implements chunk.Source.
func (d *disk) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	if stored, err := d.replica.read(hash); err == nil {
		return stored, nil
	}
	return ReplicaSource{Endpoint: d.config.Endpoint, Router: d.config.Router}.Get(ctx, hash)
}

func (d *disk) writeReplica(ctx context.Context, chunks []storedChunk) error {
	if err := d.writeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.writeSlots.Release(1)
	// Even a failed write may leave chunks that the other replicas lack.
	defer d.repairer.addUnchecked(listHashes(chunks))
	return d.replica.write(chunks)
}

func (d *disk) writeTo(ctx context.Context, store *wire.Store, chunks []storedChunk) error {
	if store.Name == d.config.Endpoint.Name() {
		return d.writeReplica(ctx, chunks)
	}
	batch, byteCount := encodeBatch(chunks)
	if err := d.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, byteCount); err != nil {
		return err
	}
	_, err := newBulkClient(d.config.Endpoint, store).WriteReplica(ctx, batch)
	return err
}

func (d *disk) findMissingOn(ctx context.Context, store *wire.Store, hashes []chunk.Hash, retain bool) ([]chunk.Hash, error) {
	if store.Name == d.config.Endpoint.Name() {
		return d.replica.findMissing(ctx, hashes, retain)
	}
	missing, err := newBulkClient(d.config.Endpoint, store).FindMissing(ctx, &wire.FindMissingRequest{Hashes: chunk.JoinHashes(hashes), Retain: retain})
	if err != nil {
		return nil, err
	}
	return chunk.SplitHashes(missing.Hashes)
}

func (d *disk) retain(ctx context.Context, hashes []chunk.Hash) ([]chunk.Hash, error) {
	chunks := make([]storedChunk, len(hashes))
	for index, hash := range hashes {
		chunks[index].hash = hash
	}
	return d.callReplicas(ctx, chunks, func(ctx context.Context, store *wire.Store, share []storedChunk) ([]chunk.Hash, error) {
		return d.findMissingOn(ctx, store, listHashes(share), true)
	})
}

func (d *disk) upload(ctx context.Context, chunks []storedChunk) error {
	_, err := d.callReplicas(ctx, chunks, func(ctx context.Context, store *wire.Store, share []storedChunk) ([]chunk.Hash, error) {
		return nil, d.writeTo(ctx, store, share)
	})
	return err
}

// replicaCall operates on one store's share of some chunks, and returns those that the store lacks.
type replicaCall func(ctx context.Context, store *wire.Store, share []storedChunk) (missing []chunk.Hash, err error)

type replicaResult struct {
	store   *wire.Store
	missing []chunk.Hash
	err     error
}

// callReplicas calls every replica of chunks, and returns the chunks that fewer than a majority of their
// replicas have. It fails unless a majority of every chunk's replicas answers.
func (d *disk) callReplicas(ctx context.Context, chunks []storedChunk, call replicaCall) ([]chunk.Hash, error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	stores := d.config.Router.Stores()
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
	var failures error
	var stragglers <-chan time.Time
collect:
	for range shares {
		select {
		case result := <-results:
			if result.err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", result.store.Name, result.err))
			} else if votes.add(listHashes(shares[result.store]), result.missing); stragglers == nil && votes.hasQuorum() {
				stragglers = time.After(stragglerTimeout)
			}
		case <-stragglers:
			break collect
		case <-ctx.Done():
			break collect
		}
	}
	if !votes.hasQuorum() {
		return nil, fmt.Errorf("fewer than %d replicas among %d stores answered: %w", votes.quorum, len(stores), errors.Join(failures, ctx.Err()))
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

// sweep also deletes live chunks that have moved to other stores, once all replicas are complete.
func (d *disk) sweep(ctx context.Context, marker *marker) error {
	stores := d.config.Router.Stores()
	isComplete := len(stores) > replicaCount && checkReplication(ctx, d.config.Endpoint, stores) == nil
	return d.replica.sweep(ctx, marker.cutoff, func(hash chunk.Hash) bool {
		return !marker.isLive(hash) || isComplete && !isReplica(stores, d.config.Endpoint.Name(), hash)
	})
}
