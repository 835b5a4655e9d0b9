// Package origin keeps the durable copy of every chunk and bounds how often it is read.
//
// The Service runs on every store. By default each chunk has three replicas, on the stores that rank
// first for it; an upload is acknowledged when a majority of them has synced it, and stores repair each
// other in the background. With an S3 URL the bucket keeps the chunks and the stores only front it.
// Either way a chunk's first-ranked store owns its read budget, which is soft state. Another store
// that is asked for the chunk consults the owner.
package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const defaultCollectionGrace = time.Hour

// StoreLister names the stores. *router.Router implements it.
type StoreLister interface {
	Stores() []*wire.Store
}

// ListRemovedStores returns the unlisted stores that may hold the only copies of a chunk, if lister knows them. A store
// leaves the list before its chunks are copied. Readers ask these after all others, and a miss is final only with their answers.
func ListRemovedStores(lister StoreLister) []*wire.Store {
	if removed, isSupported := lister.(interface{ ListRemovedStores() []*wire.Store }); isSupported {
		return removed.ListRemovedStores()
	}
	return nil
}

// Router names the stores and reaches the catalog. *router.Router implements it.
type Router interface {
	StoreLister
	router.GroupCaller
}

// Config configures a Service.
type Config struct {
	Endpoint      *transport.Endpoint
	Router        Router
	DataDirectory string
	// URL is empty to keep chunks on the stores' disks, or s3://BUCKET[/PREFIX][?endpoint=URL&region=NAME].
	URL string
	// CollectionGrace is both the interval between collections, and how long after its last upload a
	// chunk that no version references is kept. The default is one hour.
	CollectionGrace time.Duration
	// BucketScrubInterval is the least mean time between two checks of a bucket's objects. The default is 10 s.
	BucketScrubInterval time.Duration
	// IsNewCluster means that this store is about to create a cluster, which cannot own a bucket's prefix yet.
	IsNewCluster bool
	// WaitToWrite, unless it is nil, paces the chunks that uploads and repair write to this store's disk.
	WaitToWrite func(ctx context.Context, byteCount int) error
	// GetReservedBytes, if set, returns the free space of the data directory that chunks must leave to other data.
	// isRecovery is set for chunks of a live version, which may take more than those of a deploy.
	GetReservedBytes func(isRecovery bool) int64
	// ListHosts, if set, returns the hosts from whose caches lost chunks are repaired.
	ListHosts func() []*wire.Member
	// MeasureUtilization, if set, makes the hosts' fills yield to the store's other work.
	MeasureUtilization func() float64
	Logger             *slog.Logger
	Metrics            prometheus.Registerer
}

// backend is where the chunks of the whole origin are kept, as seen from one store.
type backend interface {
	// read returns this store's verified copy of a chunk, or an error that wraps chunk.ErrNotFound.
	// Beside an error it returns any bytes that the origin sent in vain. It may use the capacity of buffer.
	read(ctx context.Context, buffer []byte, hash chunk.Hash) ([]byte, error)
	// checkReadable returns the reason why read fails at once, or nil.
	checkReadable() error
	// Get reads a chunk from any replica.
	chunk.Source
	// retain implements Origin.Retain, and upload implements Origin.Upload for verified chunks. storeNames is the caller's list of stores.
	retain(ctx context.Context, storeNames []string, hashes []chunk.Hash) (missing []chunk.Hash, err error)
	upload(ctx context.Context, storeNames []string, chunks []storedChunk) error
	// sweep deletes this store's share of the chunks that marker finds to be garbage.
	sweep(ctx context.Context, marker *marker) error
	// getGeneration returns a value that changes whenever the backend may have lost chunks. advanceGeneration changes it.
	getGeneration() uint64
	advanceGeneration()
	// checkOwnership fails if this cluster may not keep chunks at getLocation.
	getLocation() string
	checkOwnership(ctx context.Context) (warning string, err error)
	// newAbsenceFinder serves one pass of the audit.
	newAbsenceFinder(stores []*wire.Store) absenceFinder
	// recoverChunks returns nil when chunks that were absent are present.
	recoverChunks(ctx context.Context, hashes []chunk.Hash) error
	// run does background work until ctx ends, then releases the backend.
	run(ctx context.Context) error
}

// Service is one store's part of the origin.
type Service struct {
	config  Config
	metrics *metrics
	backend backend
	counts  *readCounts
	arbiter *arbiter
	relay   holderRelay
	auditor *auditor
}

// New opens the store's chunks or the bucket, and registers the Origin service.
func New(config Config) (*Service, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.CollectionGrace = cmp.Or(config.CollectionGrace, defaultCollectionGrace)
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("open origin: %w", err)
	}
	if err := checkLocation(config); err != nil {
		return nil, fmt.Errorf("open origin: %w", err)
	}
	s := &Service{config: config, metrics: newMetrics(config.Metrics), relay: holderRelay{endpoint: config.Endpoint}}
	s.counts = loadReadCounts(filepath.Join(config.DataDirectory, "origin-read-counts"), config)
	s.arbiter, s.auditor = newArbiter(config, s.counts), newAuditor(s)
	handler := newServer(s)
	var err error
	if config.URL == "" {
		handler.disk, err = openDisk(config, s.metrics)
		s.backend = handler.disk
	} else {
		handler.bucket, err = openBucket(config, s.metrics)
		s.backend = handler.bucket
		handler.exchange.LoadConcurrency = bucketReadConcurrency
	}
	if err != nil {
		return nil, fmt.Errorf("open origin: %w", err)
	}
	handler.exchange.Register(config.Endpoint, exchange.StoreService)
	wire.RegisterOriginServer(config.Endpoint, handler)
	return s, nil
}

// Run audits and repairs replicas, collects garbage and shares read counts until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { s.counts.run(ctx) })
	running.Go(func() { s.auditor.run(ctx) })
	running.Go(func() { s.collectPeriodically(ctx) })
	return s.backend.run(ctx)
}

// IsReread reports whether the origin has sent so much of version that the fleet should keep it while it is retained.
func (s *Service) IsReread(version *wire.Version) bool {
	hash, err := chunk.HashFromBytes(version.Manifest)
	return err == nil && s.counts.isReread(hash, version.StoredBytes)
}

// HandleRequests implements exchange.Server.Handle. It defers the decision until the reply can be sent, so that a reader which dies in the
// middle of a subscription is charged only for what it was sent.
func (s *Service) HandleRequests(requests []exchange.Request) {
	for _, request := range requests {
		request.Enqueue(func(ctx context.Context, buffer []byte) *wire.ChunkReply {
			return s.answerClaim(ctx, buffer, claim{hash: request.Hash, version: request.Version, reader: request.Reader, report: request.Report})
		})
	}
}

func (s *Service) answerClaim(ctx context.Context, buffer []byte, c claim) *wire.ChunkReply {
	if s.backend.checkReadable() != nil {
		return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_UNAVAILABLE}
	}
	decision, holders, revoke := s.arbiter.decide(ctx, c)
	if decision == redirectToHolders && isDeadEnd(c, holders) {
		stored, lostHolders := s.relay.readFromHolders(ctx, c.hash, holders)
		if stored != nil {
			return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_OK, Stored: stored}
		}
		if len(lostHolders) > 0 {
			c.report = proto.CloneOf(c.report)
			c.report.LostHolders = append(c.report.LostHolders, lostHolders...)
			decision, holders, revoke = s.arbiter.decide(ctx, c)
		}
	}
	s.metrics.verdicts[decision].Inc()
	switch decision {
	case redirectToHolders:
		return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_REDIRECT, Holders: holders}
	case searchHolders:
		return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_SEARCH}
	}

	stored, err := s.backend.read(ctx, buffer, c.hash)
	s.metrics.readBytes.Add(float64(len(stored)))
	s.counts.add(c.version, len(stored))
	if err == nil {
		return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_OK, Stored: stored}
	}
	revoke()
	if errors.Is(err, chunk.ErrNotFound) {
		return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_MISS}
	}
	s.metrics.readErrors.Inc()
	s.metrics.readWarnings.Do(func() { s.config.Logger.Warn("origin read failed", "error", err) })
	return &wire.ChunkReply{Status: wire.ChunkStatus_CHUNK_STATUS_UNAVAILABLE}
}
