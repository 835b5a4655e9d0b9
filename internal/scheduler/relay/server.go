package relay

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxRelayedBytes bounds the calls in flight, because an outage of the stores makes every host hedge.
	maxRelayedBytes = 64 << 20
	// callOverheadBytes is charged in addition to the request, which also bounds the count.
	callOverheadBytes = 32 << 10
)

// Server implements wire.RunRelayServer. It keeps no state about runs.
type Server struct {
	wire.UnimplementedRunRelayServer
	config       Config
	hosts        *membership.HostConnections
	relayedBytes *semaphore.Weighted
	relayedCalls *prometheus.CounterVec
}

// NewServer registers the relay on the endpoint. registerer may be nil.
func NewServer(config Config, registerer prometheus.Registerer) *Server {
	s := &Server{
		config:       config,
		hosts:        membership.NewHostConnections(config.Endpoint, config.Router),
		relayedBytes: semaphore.NewWeighted(maxRelayedBytes),
		relayedCalls: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "burst_scheduler_relayed_total",
			Help: "Calls between a shard leader and a host that were answered through this scheduler, by call: release, complete or list_outdated.",
		}, []string{"call"}),
	}
	wire.RegisterRunRelayServer(config.Endpoint, s)
	return s
}

// Run closes the connections to departed hosts until ctx ends.
func (s *Server) Run(ctx context.Context) {
	s.config.Members.Follow(ctx, s.hosts.DisconnectDeparted)
}

// Release implements wire.RunRelayServer.
func (s *Server) Release(ctx context.Context, request *wire.ReleaseRequest) (*wire.ReleaseResponse, error) {
	host := s.config.Members.View().MemberByEpoch(request.HostEpoch)
	if host == nil {
		return nil, status.Errorf(codes.Unavailable, "relay release: no host is in epoch %d", request.HostEpoch)
	}
	return forwardCall(s, "release", request, func() (*wire.ReleaseResponse, error) {
		return wire.NewHostClient(s.hosts.Connect(host.Address)).Release(ctx, request)
	})
}

// Complete implements wire.RunRelayServer.
func (s *Server) Complete(ctx context.Context, request *wire.CompleteRequest) (*wire.Empty, error) {
	if request.Run == nil {
		return nil, status.Error(codes.InvalidArgument, "relay result: the request names no run")
	}
	return forwardCall(s, "complete", request, func() (*wire.Empty, error) { return completeAtLeader(ctx, s.config.Router, request) })
}

func forwardCall[Response any](s *Server, label string, request proto.Message, call func() (*Response, error)) (*Response, error) {
	byteCount := int64(proto.Size(request) + callOverheadBytes)
	if !s.relayedBytes.TryAcquire(byteCount) {
		return nil, status.Errorf(codes.ResourceExhausted, "the relay has reached its limit of %d bytes in flight", maxRelayedBytes)
	}
	defer s.relayedBytes.Release(byteCount)
	response, err := call()
	if err == nil {
		s.relayedCalls.WithLabelValues(label).Inc()
	}
	return response, err
}
