package host

import (
	"context"
	"errors"
	"strings"
	"syscall"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/host/builder"
	"github.com/burst-runtime/burst/internal/wire"
)

var _ wire.HostServer = service{}

// service is the host's gRPC interface.
type service struct {
	wire.UnsafeHostServer
	*Host
}

func (s service) Build(stream wire.Host_BuildServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if first.GetSpec() == nil {
		return status.Error(codes.InvalidArgument, "the first message of a build has no spec")
	}
	defer s.processors.Boost()()
	reader := &bundleReader{stream: stream}
	var response *wire.BuildResponse
	// A host that reaches no store, or whose disk has stalled, fails before it reads the bundle, so the gateway asks another.
	err = origin.RunWhileReachable(stream.Context(), s.config.Endpoint, s.config.Router, func(ctx context.Context) error {
		return runUntilFault(ctx, s.diskWatch.getFault, func(ctx context.Context) (err error) {
			response, err = s.builder.Build(ctx, first.GetSpec(), first.GetSource(), reader)
			return err
		})
	})
	if err == nil {
		return stream.SendAndClose(response)
	}
	code := codes.Unavailable
	switch {
	case errors.Is(err, builder.ErrBusy), errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		code = codes.ResourceExhausted
	case builder.IsFunctionFault(err):
		return status.Error(codes.InvalidArgument, strings.ToValidUTF8(err.Error(), "\uFFFD"))
	}
	s.config.Logger.Warn("build failed", "function", first.GetSpec().Function, "error", err)
	return status.Errorf(code, "build on %s: %v", s.config.Endpoint.Name(), err)
}

func (s service) GetHandlerTime(_ context.Context, request *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
	return s.runs.GetHandlerTime(request), nil
}

// bundleReader reads the bundle from the messages that follow the spec. Its first Read tells the
// gateway that the build is admitted.
type bundleReader struct {
	stream     wire.Host_BuildServer
	unread     []byte
	isAdmitted bool
}

func (r *bundleReader) Read(buffer []byte) (int, error) {
	if !r.isAdmitted {
		r.isAdmitted = true
		if err := r.stream.SendHeader(nil); err != nil {
			return 0, err
		}
	}
	for len(r.unread) == 0 {
		request, err := r.stream.Recv()
		if err != nil {
			return 0, err
		}
		r.unread = request.GetBundle()
	}
	byteCount := copy(buffer, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
