package origin

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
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
	// replicaTimeout bounds one call to another store.
	replicaTimeout = 20 * time.Second
	// maxReplicaWrites bounds the batches that a slow disk holds after their coordinators have stopped waiting.
	maxReplicaWrites = 64

	replicaDirectoryName = "origin"
)

// disk is the backend that replicates chunks on the stores' own disks.
type disk struct {
	config      Config
	replica     *replica
	reader      *timedReader
	others      *ReplicaSource
	repairer    *repairer
	repairPacer *repairPacer
	writeSlots  *semaphore.Weighted
	chunkSize   atomic.Pointer[wire.ChunkSize]
}

func openDisk(config Config, metrics *metrics) (*disk, error) {
	local, err := openReplica(filepath.Join(config.DataDirectory, replicaDirectoryName), metrics)
	if err != nil {
		return nil, err
	}
	local.checkSpace = func(byteCount int64, isRecovery bool) error { return checkDiskSpace(config, byteCount, isRecovery) }
	promauto.With(config.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "burst_origin_stored_bytes", Help: "Size of this store's origin files.",
	}, func() float64 { return float64(local.log.SizeBytes()) })
	d := &disk{config: config, replica: local, repairPacer: newRepairPacer(config.Endpoint), writeSlots: semaphore.NewWeighted(maxReplicaWrites)}
	d.others = d.repairPacer.newSource(config.Router)
	d.reader = &timedReader{read: local.readInto, timeout: diskReadTimeout}
	d.repairer = newRepairer(d)
	return d, nil
}

func (d *disk) run(ctx context.Context) error {
	var running sync.WaitGroup
	running.Go(func() { d.replica.scrubPeriodically(ctx) })
	running.Go(func() { d.repairer.run(ctx) })
	running.Go(func() { d.measureChunks(ctx) })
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

func (d *disk) read(_ context.Context, buffer []byte, hash chunk.Hash) ([]byte, error) {
	return d.reader.readInto(buffer, hash)
}

func (d *disk) checkReadable() error { return d.reader.checkReadable() }

// Get implements chunk.Source.
func (d *disk) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	if stored, err := d.replica.read(hash); err == nil {
		return stored, nil
	}
	return d.others.Get(ctx, hash)
}

func (d *disk) writeReplica(ctx context.Context, chunks []storedChunk, isRecovery bool) error {
	if err := d.writeSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.writeSlots.Release(1)
	if wait := d.config.WaitToWrite; wait != nil {
		if err := wait(ctx, countStoredBytes(chunks)); err != nil {
			return err
		}
	}
	// Even a failed write may leave chunks that the other replicas lack.
	defer d.repairer.addUnchecked(listHashes(chunks))
	return d.replica.write(chunks, isRecovery)
}

func (d *disk) writeTo(ctx context.Context, store *wire.Store, chunks []storedChunk) error {
	if store.Name == d.config.Endpoint.Name() {
		return d.writeReplica(ctx, chunks, false)
	}
	batch, byteCount := encodeBatch(chunks)
	if err := d.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, byteCount); err != nil {
		return err
	}
	_, err := newBulkClient(d.config.Endpoint, store).WriteReplica(ctx, batch)
	return err
}

// findMissing implements Origin.FindMissing.
func (d *disk) findMissing(ctx context.Context, hashes []chunk.Hash, retain bool) ([]chunk.Hash, error) {
	if retain { // An upload skips a chunk that two replicas have, and the third may have collected it.
		defer d.repairer.addUnchecked(hashes)
	}
	return d.replica.findMissing(ctx, hashes, retain)
}

func (d *disk) findMissingOn(ctx context.Context, store *wire.Store, hashes []chunk.Hash, retain bool) ([]chunk.Hash, error) {
	if store.Name == d.config.Endpoint.Name() {
		return d.findMissing(ctx, hashes, retain)
	}
	missing, err := newBulkClient(d.config.Endpoint, store).FindMissing(ctx, &wire.FindMissingRequest{Hashes: chunk.JoinHashes(hashes), Retain: retain})
	if err != nil {
		return nil, err
	}
	return chunk.SplitHashes(missing.Hashes)
}

func (d *disk) retain(ctx context.Context, storeNames []string, hashes []chunk.Hash) ([]chunk.Hash, error) {
	chunks := make([]storedChunk, len(hashes))
	for index, hash := range hashes {
		chunks[index].hash = hash
	}
	return d.callReplicas(ctx, storeNames, chunks, func(ctx context.Context, store *wire.Store, share []storedChunk) ([]chunk.Hash, error) {
		return d.findMissingOn(ctx, store, listHashes(share), true)
	})
}

func (d *disk) upload(ctx context.Context, storeNames []string, chunks []storedChunk) error {
	_, err := d.callReplicas(ctx, storeNames, chunks, func(ctx context.Context, store *wire.Store, share []storedChunk) ([]chunk.Hash, error) {
		return nil, d.writeTo(ctx, store, share)
	})
	return err
}

func (d *disk) getGeneration() uint64 { return d.replica.generation.Load() }

func (d *disk) advanceGeneration() { d.replica.generation.Add(1) }

func (d *disk) getLocation() string { return diskLocation }

// checkOwnership has nothing to check, because the chunks lie beside the database that holds the cluster's ID.
func (d *disk) checkOwnership(context.Context) (string, error) { return "", nil }

func (d *disk) newAbsenceFinder(stores []*wire.Store) absenceFinder {
	return func(_ context.Context, hashes []chunk.Hash, _ bool) ([]chunk.Hash, error) {
		return d.replica.renewPresent(slices.DeleteFunc(hashes, func(hash chunk.Hash) bool { return !isReplica(stores, d.config.Endpoint.Name(), hash) })), nil
	}
}

func (d *disk) recoverChunks(ctx context.Context, hashes []chunk.Hash) error {
	return d.pullChunks(ctx, d.others, d.replica.renewPresent(slices.Clone(hashes)), true)
}

// sweep also deletes live chunks that have moved to other stores, once every replica has been found complete. A store
// that is not listed keeps them all.
func (d *disk) sweep(ctx context.Context, marker *marker) error {
	stores, self := d.config.Router.Stores(), d.config.Endpoint.Name()
	isComplete := slices.Contains(listNames(stores), self) && checkReplication(ctx, d.config.Endpoint, stores).IsReplicated
	hasRemovedLive := false
	d.replica.removeGarbage(marker.cutoff, func(hash chunk.Hash) bool {
		if !marker.live.Has(hash) {
			return true
		}
		hasMoved := isComplete && !isReplica(stores, self, hash)
		hasRemovedLive = hasRemovedLive || hasMoved
		return hasMoved
	})
	if hasRemovedLive { // The list of stores may change back.
		d.advanceGeneration()
	}
	return d.replica.compactSegments(ctx, isComplete)
}
