package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

// fakeStore announces itself, and names httpURL unless that is empty.
type fakeStore struct {
	wire.UnimplementedStoreRoutingServer
	wire.UnimplementedNodeServer
	store   *wire.Store
	httpURL atomic.Value
}

func (s *fakeStore) WatchLeaders(_ *wire.WatchLeadersRequest, stream wire.StoreRouting_WatchLeadersServer) error {
	err := stream.Send(&wire.LeaderAnnouncement{DirectoryVersion: 1, Stores: []*wire.Store{s.store}, ShardCount: 1})
	<-stream.Context().Done()
	return err
}

func (s *fakeStore) GetNodeInfo(context.Context, *wire.Empty) (*wire.NodeInfo, error) {
	if httpURL := s.httpURL.Load().(string); httpURL != "" {
		return &wire.NodeInfo{HttpUrl: httpURL}, nil
	}
	return nil, status.Error(codes.Unavailable, "restarting")
}

func TestNodePortsFollowAStoresHTTPPortAndKeepItWhileTheStoreIsDown(t *testing.T) {
	storeEndpoint, endpoint := transporttest.NewEndpoint(t, "store"), transporttest.NewEndpoint(t, "host")
	store := &fakeStore{store: &wire.Store{Name: "store", Address: storeEndpoint.Address()}}
	wire.RegisterStoreRoutingServer(storeEndpoint, store)
	wire.RegisterNodeServer(storeEndpoint, store)
	routes, err := router.New(router.Config{Endpoint: endpoint, Seeds: []string{storeEndpoint.Address()}})
	require.NoError(t, err)
	transporttest.Start(t, storeEndpoint.Serve, routes.Run)
	ports := &nodePorts{config: &Config{Endpoint: endpoint, Router: routes, Members: membership.NewStaticWatcher(nil)}}
	for _, step := range []struct {
		httpURL      string
		expectedPort uint16
	}{{"http://127.0.0.1:1", 1}, {"http://127.0.0.1:2", 2}, {"", 2}} {
		store.httpURL.Store(step.httpURL)
		require.Eventually(t, func() bool {
			ports.queriedAt = time.Time{}
			return len(ports.listHosts(t.Context(), step.expectedPort)) == 1
		}, time.Minute, time.Millisecond)
	}
}
