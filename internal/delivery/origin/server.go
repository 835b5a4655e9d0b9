package origin

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/wire"
)

var errNoReplica = status.Error(codes.FailedPrecondition, "this store keeps no replica because its origin is a bucket; give every store the same --origin")

// server implements wire.OriginServer.
type server struct {
	wire.UnimplementedOriginServer
	service  *Service
	exchange exchange.Server
	disk     *disk // nil when the origin is a bucket
}

type storedChunk struct {
	hash   chunk.Hash
	stored []byte
}

func encodeBatch(chunks []storedChunk) (batch *wire.ChunkBatch, byteCount int) {
	batch = &wire.ChunkBatch{}
	for _, added := range chunks {
		batch.Hashes = append(batch.Hashes, added.hash[:]...)
		batch.Stored = append(batch.Stored, added.stored)
		byteCount += len(added.stored)
	}
	return batch, byteCount
}

func listHashes(chunks []storedChunk) []chunk.Hash {
	hashes := make([]chunk.Hash, len(chunks))
	for index := range chunks {
		hashes[index] = chunks[index].hash
	}
	return hashes
}

func parseHashes(joined []byte) ([]chunk.Hash, error) {
	hashes, err := chunk.SplitHashes(joined)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return hashes, nil
}

func verifyBatch(batch *wire.ChunkBatch, metrics *metrics) ([]storedChunk, error) {
	hashes, err := parseHashes(batch.Hashes)
	if err != nil {
		return nil, err
	}
	if len(hashes) != len(batch.Stored) {
		return nil, status.Errorf(codes.InvalidArgument, "batch has %d hashes and %d chunks", len(hashes), len(batch.Stored))
	}
	chunks := make([]storedChunk, len(hashes))
	for index, stored := range batch.Stored {
		if len(stored) > chunk.MaxStoredSize {
			return nil, status.Errorf(codes.InvalidArgument, "chunk %s has %d bytes, the limit is %d", hashes[index], len(stored), chunk.MaxStoredSize)
		}
		if err := chunk.Verify(hashes[index], stored); err != nil {
			metrics.hashFailures.Inc()
			return nil, status.Error(codes.InvalidArgument, err.Error())
		}
		chunks[index] = storedChunk{hash: hashes[index], stored: stored}
	}
	return chunks, nil
}

func (s *server) Exchange(stream exchange.ServerStream) error {
	return s.exchange.Serve(stream)
}

func (s *server) DecideClaim(_ context.Context, request *wire.ChunkClaim) (*wire.ClaimVerdict, error) {
	hash, hashErr := chunk.HashFromBytes(request.Hash)
	version, versionErr := chunk.HashFromBytes(request.Version)
	if err := errors.Join(hashErr, versionErr); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	c := claim{hash: hash, version: version, reader: request.Reader, report: request.Report}
	if request.Revoked != nil {
		s.service.arbiter.revokeLocally(c, verdict(request.Revoked.Verdict))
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
	missing, err := s.service.backend.retain(ctx, hashes)
	return &wire.HashList{Hashes: chunk.JoinHashes(missing)}, err
}

func (s *server) Upload(ctx context.Context, batch *wire.ChunkBatch) (*wire.Empty, error) {
	chunks, err := verifyBatch(batch, s.service.metrics)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.service.backend.upload(ctx, chunks)
}

func (s *server) FindMissing(ctx context.Context, request *wire.FindMissingRequest) (*wire.HashList, error) {
	if s.disk == nil {
		return nil, errNoReplica
	}
	hashes, err := parseHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	missing, err := s.disk.replica.findMissing(ctx, hashes, request.Retain)
	return &wire.HashList{Hashes: chunk.JoinHashes(missing)}, err
}

func (s *server) WriteReplica(_ context.Context, batch *wire.ChunkBatch) (*wire.Empty, error) {
	if s.disk == nil {
		return nil, errNoReplica
	}
	chunks, err := verifyBatch(batch, s.service.metrics)
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, s.disk.writeReplica(chunks)
}

func (s *server) ReadReplica(ctx context.Context, request *wire.HashList) (*wire.ChunkBatch, error) {
	hash, err := chunk.HashFromBytes(request.Hashes)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	stored, err := s.service.backend.read(ctx, hash)
	if errors.Is(err, chunk.ErrNotFound) {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	batch, _ := encodeBatch([]storedChunk{{hash: hash, stored: stored}})
	return batch, err
}

func (s *server) MergeReadCounts(_ context.Context, request *wire.ReadCounts) (*wire.ReadCounts, error) {
	s.service.counts.merge(request.Counts)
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
	complete := &wire.OriginReplicationStatus{Scrubbed: true, SynchronizedGenerations: map[string]uint64{}}
	for _, store := range s.service.config.Router.Stores() {
		complete.SynchronizedGenerations[store.Name] = 0
	}
	return complete, nil
}
