package schedulerclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

const waitTimeout = 30 * time.Second

// emptyHost has no versions. Its other commands are never called.
type emptyHost struct{ Host }

func (emptyHost) UpdatePlan(*wire.PlanUpdate)                 {}
func (emptyHost) GetLoad() *wire.HostLoad                     { return &wire.HostLoad{} }
func (emptyHost) ListVersions() []chunk.Hash                  { return nil }
func (emptyHost) ListMemoryEstimates() []*wire.MemoryEstimate { return nil }

type fakeScheduler struct {
	address string
	// streams receives each stream after its first report.
	streams      chan *transport.Stream
	planRequests chan struct{}
}

func startFakeScheduler(t *testing.T, name string) *fakeScheduler {
	endpoint := transporttest.NewEndpoint(t, name)
	s := &fakeScheduler{address: endpoint.Address(), streams: make(chan *transport.Stream, 16), planRequests: make(chan struct{}, 16)}
	endpoint.RegisterStream(wire.HostReportsService, transport.StreamOptions{IsLossless: true}, func(stream *transport.Stream) {
		_ = transport.ReceiveBatches(stream, func(report *wire.HostReport) {
			if report.Member != nil {
				s.streams <- stream
			}
			if report.NeedsPlan {
				s.planRequests <- struct{}{}
			}
		})
	})
	transporttest.Start(t, endpoint.Serve)
	return s
}

func receive[T any](t *testing.T, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(waitTimeout):
		require.FailNow(t, "the scheduler has received nothing")
	}
	return value
}

func TestHostAsksTheActiveSchedulerForItsPlanAfterAnothersPlan(t *testing.T) {
	t.Parallel()
	first, second := startFakeScheduler(t, "first"), startFakeScheduler(t, "second")
	endpoint, members := transporttest.NewEndpoint(t, "host"), membership.NewStaticWatcher(nil)
	activate := func(active *fakeScheduler) { // A draining scheduler is the standby.
		members.SetView(membership.NewView([]*wire.Member{
			{Name: "host", Role: wire.Role_ROLE_HOST, Cell: "cell", Address: endpoint.Address(), Epoch: 1},
			{Name: "first", Role: wire.Role_ROLE_SCHEDULER, Address: first.address, Epoch: 2, Draining: active != first},
			{Name: "second", Role: wire.Role_ROLE_SCHEDULER, Address: second.address, Epoch: 3, Draining: active != second},
		}))
	}
	activate(first)
	client := New(Config{Endpoint: endpoint, Members: members, Host: emptyHost{}})
	client.SetLease(membership.State{Epoch: 1, Cell: "cell", Valid: true})
	transporttest.Start(t, endpoint.Serve, client.Run)
	firstStream := receive(t, first.streams)
	receive(t, second.streams)

	activate(second)
	receive(t, second.planRequests)

	firstStream.Send(&wire.HostCommands{Plan: []*wire.PlanEntry{{}}})
	receive(t, second.planRequests)
	require.Empty(t, first.planRequests)
}
