package origin

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// These bound the Retain and Upload calls that one store coordinates at once. The others wait in order
	// of arrival, so that an overload lengthens the queue and not the calls between stores.
	maxCoordinatedRetains = 32
	maxCoordinatedUploads = 16
	// uploadSlotTimeout is how long a caller that sends nothing, such as a paused host, keeps its slot.
	uploadSlotTimeout = 3 * time.Second
)

var errNoReplica = status.Error(codes.FailedPrecondition, "this store keeps no replica because its origin is a bucket; give every store the same --origin")

// server implements wire.OriginServer.
type server struct {
	wire.UnimplementedOriginServer
	service  *Service
	exchange exchange.Server
	// One of disk and bucket is set.
	disk   *disk
	bucket *bucket

	retainSlots, uploadSlots *semaphore.Weighted
}

func newServer(service *Service) *server {
	return &server{
		service:     service,
		exchange:    exchange.Server{Handle: service.HandleRequests, MeasureUtilization: service.config.MeasureUtilization},
		retainSlots: semaphore.NewWeighted(maxCoordinatedRetains),
		uploadSlots: semaphore.NewWeighted(maxCoordinatedUploads),
	}
}

func (s *server) DecideClaim(_ context.Context, request *wire.ChunkClaim) (*wire.ClaimVerdict, error) {
	hash, hashErr := chunk.HashFromBytes(request.Hash)
	version, versionErr := chunk.HashFromBytes(request.Version)
	if err := errors.Join(hashErr, versionErr); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	c := claim{hash: hash, version: version, reader: request.Reader, report: request.Report}
	if request.Revoked != nil {
		s.service.arbiter.revokeLocally(c)
		return request.Revoked, nil
	}
	decision, holders := s.service.arbiter.decideLocally(c)
	return &wire.ClaimVerdict{Verdict: uint32(decision), Holders: holders}, nil
}

func (s *server) Retain(ctx context.Context, request *wire.HashList) (*wire.HashList, error) {
	hashes, err := parseHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	if err := s.retainSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.retainSlots.Release(1)
	missing, err := s.service.backend.retain(ctx, request.Stores, hashes)
	return &wire.HashList{Hashes: chunk.JoinHashes(missing)}, err
}

// Upload queues its caller before the batch is sent, so that waiting uploads take no memory or bandwidth.
func (s *server) Upload(stream wire.Origin_UploadServer) error {
	if err := s.uploadSlots.Acquire(stream.Context(), 1); err != nil {
		return err
	}
	releaseSlot := sync.OnceFunc(func() { s.uploadSlots.Release(1) })
	defer releaseSlot()
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	slotTimer := time.AfterFunc(uploadSlotTimeout, releaseSlot)
	batch, err := stream.Recv()
	slotTimer.Stop()
	if err != nil {
		return err
	}
	chunks, err := verifyBatch(batch, s.service.metrics)
	if err != nil {
		return err
	}
	if err := s.service.backend.upload(stream.Context(), batch.Stores, chunks); err != nil {
		return err
	}
	return stream.SendAndClose(&wire.Empty{})
}

func (s *server) FindMissing(ctx context.Context, request *wire.FindMissingRequest) (*wire.HashList, error) {
	if s.disk == nil {
		return nil, errNoReplica
	}
	hashes, err := parseHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	missing, err := s.disk.findMissing(ctx, hashes, request.Retain)
	return &wire.HashList{Hashes: chunk.JoinHashes(missing)}, err
}

func (s *server) WriteReplica(ctx context.Context, batch *wire.ChunkBatch) (*wire.Empty, error) {
	if s.disk == nil {
		return nil, errNoReplica
	}
	chunks, err := verifyBatch(batch, s.service.metrics)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.disk.writeReplica(ctx, chunks, false)
}

func (s *server) ReadReplica(ctx context.Context, request *wire.HashList) (*wire.ChunkBatch, error) {
	hash, err := chunk.HashFromBytes(request.Hashes)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	stored, err := s.service.backend.read(ctx, nil, hash)
	if errors.Is(err, chunk.ErrNotFound) {
		if s.bucket != nil {
			if err := s.bucket.checkMissIsFinal(hash); err != nil {
				return nil, err
			}
		}
		return nil, status.Error(codes.NotFound, err.Error())
	}
	batch, _ := encodeBatch([]storedChunk{{hash: hash, stored: stored}})
	return batch, err
}

func (s *server) ReadReplicaForRepair(ctx context.Context, request *wire.HashList) (*wire.ChunkBatch, error) {
	batch, err := s.ReadReplica(ctx, request)
	if err == nil && s.disk != nil {
		err = s.disk.repairPacer.waitToSend(ctx, len(batch.Stored[0]))
	}
	return batch, err
}

func (s *server) PullReplicas(ctx context.Context, request *wire.PullReplicasRequest) (*wire.Empty, error) {
	if s.disk == nil {
		return nil, errNoReplica
	}
	hashes, err := parseHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	source := s.disk.repairPacer.newSource(singleStore{&wire.Store{Name: request.SourceName, Address: request.SourceAddress}})
	// Another store may have supplied some of them since the caller's check.
	missing, err := s.disk.replica.findMissing(ctx, hashes, true)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.disk.pullChunks(ctx, optionalSource{source}, missing, false)
}

func (s *server) MergeReadCounts(_ context.Context, request *wire.ReadCounts) (*wire.ReadCounts, error) {
	s.service.counts.merge(request.Counts)
	if request.ListsAllVersions {
		return &wire.ReadCounts{Counts: s.service.counts.listAllCounts()}, nil
	}
	version, err := chunk.HashFromBytes(request.Version)
	if err != nil {
		return &wire.ReadCounts{}, nil // The caller asks about no version.
	}
	return &wire.ReadCounts{Counts: s.service.counts.listCounts(version)}, nil
}

func (s *server) GetReplicationStatus(context.Context, *wire.Empty) (*wire.OriginReplicationStatus, error) {
	if s.disk != nil {
		return s.disk.repairer.getStatus(), nil
	}
	// A bucket replicates itself, so every store counts as synchronized in generation zero.
	complete := &wire.OriginReplicationStatus{
		ProcessId: s.service.counts.processID, Scrubbed: s.bucket.isScrubbed.Load(), Location: s.service.backend.getLocation(), SynchronizedGenerations: map[string]uint64{},
	}
	for _, store := range s.service.config.Router.Stores() {
		complete.SynchronizedGenerations[store.Name] = 0
	}
	return complete, nil
}

func (s *server) FindCheckObject(ctx context.Context, check *wire.CheckObject) (_ *wire.CheckObject, err error) {
	if s.bucket != nil {
		check.Exists, err = s.bucket.hasObject(ctx, s.bucket.getCheckKey(check.Name))
	}
	return check, err
}

func (s *server) AuditChunks(ctx context.Context, _ *wire.Empty) (*wire.OriginAudit, error) {
	if err := s.service.backend.checkReadable(); err != nil {
		return &wire.OriginAudit{Problem: fmt.Sprintf("store %s cannot read chunks: %v", s.service.config.Endpoint.Name(), err)}, nil
	}
	return s.service.auditor.requestAudit(ctx), nil
}
