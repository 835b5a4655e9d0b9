package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// overviewCallTimeout keeps a silent node from delaying the dashboard's next sample.
	overviewCallTimeout  = 800 * time.Millisecond
	busiestFunctionCount = 6

	metricDecisions    = "burst_gateway_decision_seconds"
	metricStartLatency = "burst_ledger_start_latency_seconds"
	metricReruns       = "burst_ledger_reruns_total"
	metricOriginBytes  = "burst_origin_read_bytes_total"
)

// sampler collects one overview. It calls gateways, stores and schedulers, but no host.
type sampler struct {
	*Gateway
	calls sync.WaitGroup

	mu               sync.Mutex // guards the fields below
	overview         api.Overview
	hostStatuses     map[string]*wire.HostStatus
	unfinishedCounts map[string]uint64
}

func (g *Gateway) getOverview(w http.ResponseWriter, r *http.Request) error {
	function := r.URL.Query().Get("function")
	if err := api.ValidateFunctionName(function); function != "" && err != nil {
		return problem.New(http.StatusBadRequest, "%v", err)
	}
	if g.Router.ShardCount() == 0 {
		return errors.New("the gateway has not reached a store yet")
	}
	s := &sampler{
		Gateway:          g,
		overview:         api.Overview{Totals: map[string]*api.Totals{}, BusiestFunctions: []api.FunctionLoad{}, Problems: []string{}},
		hostStatuses:     map[string]*wire.HostStatus{},
		unfinishedCounts: map[string]uint64{},
	}
	view := g.Members.View()
	s.collectSamples(r.Context(), view, function)
	s.summarizeHosts(view)
	s.summarizeFunctions()
	slices.Sort(s.overview.Problems)
	return writeJSON(w, http.StatusOK, s.overview)
}

func (s *sampler) collectSamples(ctx context.Context, view *membership.View, function string) {
	addresses := map[string]string{}
	for _, store := range s.Router.Stores() {
		addresses[store.Name] = store.Address
	}
	for _, gateway := range view.Gateways() {
		addresses[gateway.Name] = gateway.Address
	}
	for name, address := range addresses {
		s.startCall(ctx, name, func(ctx context.Context) error { return s.sampleNode(ctx, name, address) })
	}
	for index := range uint32(s.Router.ShardCount()) {
		s.startCall(ctx, fmt.Sprintf("shard %d", index+1), func(ctx context.Context) error { return s.sampleShard(ctx, index+1) })
	}
	s.startCall(ctx, "catalog", func(callCtx context.Context) error {
		manifest, err := s.sampleVersion(callCtx, function)
		for _, scheduler := range view.Schedulers() {
			s.startCall(ctx, scheduler.Name, func(ctx context.Context) error { return s.sampleScheduler(ctx, scheduler, manifest) })
		}
		if manifest != nil {
			s.startCall(ctx, "origin", func(ctx context.Context) error { return s.sampleOrigin(ctx, chunk.Hash(manifest)) })
		}
		return err
	})
	s.calls.Wait()
}

func (s *sampler) startCall(ctx context.Context, subject string, call func(context.Context) error) {
	s.calls.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, overviewCallTimeout)
		defer cancel()
		if call(ctx) != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.overview.Problems = append(s.overview.Problems, subject)
		}
	})
}

func (s *sampler) sampleNode(ctx context.Context, name, address string) error {
	request := &wire.MetricsRequest{Names: []string{metricDecisions, metricStartLatency, metricReruns, metricOriginBytes}}
	response, err := wire.NewNodeClient(s.Endpoint.Conn(address, transport.ClassControl)).GetMetrics(ctx, request)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	totals := &api.Totals{StartCounts: []uint64{}}
	s.overview.Totals[name] = totals
	decisions := map[string]uint64{}
	for _, sample := range response.Samples {
		switch total := uint64(sample.Total); sample.Name {
		case metricDecisions:
			decisions[sample.Labels["decision"]] = total
		case metricReruns:
			totals.Reruns += total
		case metricOriginBytes:
			totals.OriginBytes = total
		case metricStartLatency:
			totals.StartCounts = append(sample.CumulativeCounts, total)
			for index := range sample.BucketBounds {
				sample.BucketBounds[index] *= 1000
			}
			s.overview.StartLatencyBoundsMs = sample.BucketBounds
		}
	}
	totals.Accepted, totals.Refused, totals.Unconfirmed = decisions["accepted"], decisions["refused"], decisions["unconfirmed"]
	return nil
}

func (s *sampler) sampleShard(ctx context.Context, shard uint32) error {
	backlog, age, err := s.getBacklog(ctx, shard)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overview.UnfinishedCount += backlog.GetUnfinishedCount()
	s.overview.OldestUnfinishedMs = max(s.overview.OldestUnfinishedMs, age.Milliseconds())
	for function, count := range backlog.GetUnfinishedCounts() {
		s.unfinishedCounts[function] += uint64(count)
	}
	return err
}

// sampleVersion returns no manifest if function is empty or unknown.
func (s *sampler) sampleVersion(ctx context.Context, function string) (manifest []byte, err error) {
	if function == "" {
		return nil, nil
	}
	version, err := callCatalog(ctx, s.Router, wire.CatalogClient.GetVersion, &wire.VersionKey{Function: function})
	if status.Code(err) == codes.NotFound {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overview.Version = new(describeVersion(version))
	return version.Manifest, nil
}

func (s *sampler) sampleOrigin(ctx context.Context, version chunk.Hash) error {
	readBytes, err := origin.GetReadBytes(ctx, s.Endpoint, s.Router, version)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.overview.Version.OriginReadBytes = &readBytes
	}
	return err
}

func (s *sampler) sampleScheduler(ctx context.Context, scheduler *wire.Member, manifest []byte) error {
	fleet, err := s.getSchedulerClient(scheduler).GetFleetStatus(ctx, &wire.FleetStatusRequest{Manifest: manifest})
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, host := range fleet.GetHosts() {
		s.hostStatuses[host.Name] = host
	}
	return err
}

func (s *sampler) summarizeHosts(view *membership.View) {
	s.overview.Hosts = make([]api.HostOverview, 0, len(view.Hosts()))
	for _, member := range view.Hosts() {
		reported, state := s.hostStatuses[member.Name], api.HostCold
		switch {
		case reported == nil:
			state = api.HostUnreachable
		case reported.HasVersion:
			state = api.HostCached
		case reported.IsVersionArriving:
			state = api.HostArriving
		}
		s.overview.Hosts = append(s.overview.Hosts, api.HostOverview{
			Name: member.Name, Cell: member.Cell, State: state, Slots: member.Slots,
			BusyCount: reported.GetBusyCount(), PeerBytes: reported.GetPeerBytes(),
		})
	}
}

func (s *sampler) summarizeFunctions() {
	loads := s.overview.BusiestFunctions
	for function, count := range s.unfinishedCounts {
		loads = append(loads, api.FunctionLoad{Function: function, UnfinishedCount: count})
	}
	slices.SortFunc(loads, func(a, b api.FunctionLoad) int {
		return cmp.Or(cmp.Compare(b.UnfinishedCount, a.UnfinishedCount), cmp.Compare(a.Function, b.Function))
	})
	s.overview.BusiestFunctions = loads[:min(len(loads), busiestFunctionCount)]
}
