package exchange

import (
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file speaks to nodes of cluster version 1, which carry the exchange on a gRPC stream with one
// message for each reply. Such a reader sends faults and bulk requests on the same stream, promotes the
// latter, and limits them by credit.

// unlimitedCredit leaves the limit on bulk chunks to the reader's window.
const unlimitedCredit = 1 << 62

// ServerStream is the server's end of an exchange over gRPC.
type ServerStream = grpc.BidiStreamingServer[wire.ChunkRequests, wire.ChunkReply]

type grpcClientStream struct {
	grpc.BidiStreamingClient[wire.ChunkRequests, wire.ChunkReply]
}

func openGRPCStream(ctx context.Context, conn grpc.ClientConnInterface, service Service) (clientStream, error) {
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, string(service))
	if err != nil {
		return nil, err
	}
	opened := grpcClientStream{&grpc.GenericClientStream[wire.ChunkRequests, wire.ChunkReply]{ClientStream: stream}}
	opened.send(&wire.ChunkRequests{BulkCredit: unlimitedCredit})
	return opened, nil
}

func (s grpcClientStream) send(message *wire.ChunkRequests) { _ = s.Send(message) }

func (s grpcClientStream) isWritable() bool { return false }

func (s grpcClientStream) receive() (*wire.ChunkReplies, transport.RoundTrip, error) {
	reply, err := s.Recv()
	if err != nil || reply.Status == wire.ChunkStatus_CHUNK_STATUS_ALIVE {
		return &wire.ChunkReplies{}, transport.RoundTrip{}, err
	}
	return &wire.ChunkReplies{Replies: []*wire.ChunkReply{reply}}, transport.RoundTrip{}, nil
}

// grpcReader divides a gRPC stream between two sessions.
type grpcReader struct {
	endpoint    *transport.Endpoint
	stream      ServerStream
	fault, bulk *serverConn

	sendMu   sync.Mutex
	isClosed bool

	creditMu      sync.Mutex
	creditGranted sync.Cond
	credit        int64
}

// ServeGRPC answers the requests of one gRPC stream until it ends.
func (s *Server) ServeGRPC(stream ServerStream) error {
	reader := &grpcReader{endpoint: s.endpoint, stream: stream}
	reader.creditGranted.L = &reader.creditMu
	reader.fault, reader.bulk = s.newServerConn(false), s.newServerConn(true)
	reader.fault.sendNext = func() { reader.send(transport.ClassFault, reader.fault.loadReplies(nil, 0)) }
	reader.bulk.sendNext = reader.sendNextBulk
	defer reader.close()
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := reader.handleMessage(message); err != nil {
			return status.Errorf(codes.InvalidArgument, "chunk requests from %s: %v", reader.fault.reader, err)
		}
	}
}

func (r *grpcReader) close() {
	r.fault.close()
	r.bulk.close()
	r.addCredit(unlimitedCredit)
	r.sendMu.Lock()
	defer r.sendMu.Unlock()
	r.isClosed = true
}

func (r *grpcReader) handleMessage(message *wire.ChunkRequests) error {
	if message.Probe {
		r.send(transport.ClassControl, []*wire.ChunkReply{{Status: wire.ChunkStatus_CHUNK_STATUS_ALIVE}})
	}
	promoted, err := chunk.SplitHashes(message.PromotedHashes)
	if err != nil {
		return err
	}
	faults := &wire.ChunkRequests{Reader: message.Reader, CancelledHashes: message.CancelledHashes}
	bulk := &wire.ChunkRequests{Reader: message.Reader, CancelledHashes: message.CancelledHashes}
	for _, group := range message.Requests {
		// A request replaces an earlier one of either class.
		target, other := faults, bulk
		if group.Bulk {
			target, other = bulk, faults
		}
		target.Requests = append(target.Requests, group)
		other.CancelledHashes = append(other.CancelledHashes[:len(other.CancelledHashes):len(other.CancelledHashes)], group.Hashes...)
	}
	if err := r.bulk.handleMessage(bulk); err != nil {
		return err
	}
	for _, hash := range promoted {
		if request, found := r.bulk.withdrawRequest(hash); found {
			faults.Requests = append(faults.Requests, &wire.ChunkRequest{
				Version: request.Version[:], Hashes: hash[:], Level: request.Level, Direct: request.IsDirect, Report: request.Report,
			})
		}
	}
	r.addCredit(message.BulkCredit)
	return r.fault.handleMessage(faults)
}

func (r *grpcReader) addCredit(byteCount int64) {
	r.creditMu.Lock()
	defer r.creditMu.Unlock()
	r.credit = min(r.credit, unlimitedCredit-1) + byteCount
	r.creditGranted.Broadcast()
}

func (r *grpcReader) sendNextBulk() {
	r.creditMu.Lock()
	for r.credit <= 0 {
		r.creditGranted.Wait()
	}
	r.creditMu.Unlock()
	replies := r.bulk.loadReplies(nil, 0)
	r.addCredit(-int64(sumStoredBytes(replies)))
	r.send(transport.ClassBulk, replies)
}

func (r *grpcReader) send(class transport.Class, replies []*wire.ChunkReply) {
	if r.endpoint.WaitToSend(r.stream.Context(), class, sumStoredBytes(replies)) != nil {
		return
	}
	r.sendMu.Lock()
	defer r.sendMu.Unlock()
	for _, reply := range replies {
		if reply.Bulk = class == transport.ClassBulk; !r.isClosed {
			_ = r.stream.Send(reply) // A failed stream also fails Recv, which ends the sessions.
		}
	}
}
