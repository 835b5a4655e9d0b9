package gateway

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/health"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// versionTimeout leaves the rest of inspectTimeout to the schedulers, whose requests name the version.
	versionTimeout = inspectTimeout / 4

	listedFunctionCount = 50
	// The newestFunctionCount latest deploys are listed whatever their traffic.
	newestFunctionCount = 5

	metricStartLatency = "burst_ledger_start_latency_seconds"
	metricReruns       = "burst_ledger_reruns_total"
	metricDequeued     = "burst_ledger_dequeued_total"
	metricOriginBytes  = "burst_origin_read_bytes_total"
)

// sampler adds an overview's queries to those of the status.
type sampler struct {
	*statusCollector
	// Both are guarded by mu. versions are those of the requested function.
	overview api.Overview
	versions []api.Version
}

func (g *Gateway) getOverview(_ http.ResponseWriter, r *http.Request) (any, error) {
	function := r.URL.Query().Get("function")
	if err := api.ValidateFunctionName(function); function != "" && err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), inspectTimeout)
	defer cancel()
	s := &sampler{statusCollector: g.newStatusCollector(), overview: api.Overview{Totals: map[string]*api.Totals{}, Hosts: map[string]api.HostOverview{}}}
	s.listsFunctions, s.getSampledVersion = true, sync.OnceValue(func() *wire.Version { return s.sampleVersion(ctx, function) })
	s.waitForMembership(ctx)
	s.startSamples(ctx)
	var err error
	if s.overview.Status, err = s.collectStatus(ctx); err != nil {
		return nil, err
	}

	for name, host := range s.hosts {
		s.overview.Hosts[name] = api.HostOverview{
			StoredPermille: host.StoredPermille, InstalledPermille: host.InstalledPermille, PeerBytes: host.PeerBytes,
			IsUnmeasured: host.StoredPermille == 0 && (host.HasVersion || host.IsVersionArriving),
		}
	}
	roster := s.selectRoster()
	s.overview.IsCatalogAvailable, s.overview.IsActivityComplete = roster.GetIsLeader(), s.isActivityComplete(roster)
	loads := describeFunctions(roster.GetDeployedUnixMs(), s.unfinishedCounts, s.queues, s.observation.Functions)
	s.overview.Detail = s.describeDetail(loads)
	s.overview.Functions, s.overview.FunctionCount = selectFunctions(loads, r.URL.Query().Get("search"))
	return s.overview, nil
}

// isActivityComplete is false if a store did not answer, or has started within the window and after a deploy.
func (s *sampler) isActivityComplete(roster *wire.RosterReport) bool {
	for _, report := range s.activityReports {
		covered := time.Duration(report.WindowMs) * time.Millisecond
		startUnixMs := s.Clock.Now().Add(-covered).UnixMilli()
		isEarlier := func(unixMs int64) bool { return unixMs < startUnixMs }
		if covered < activityWindow-clock.WindowSlotDuration && slices.ContainsFunc(slices.Collect(maps.Values(roster.GetDeployedUnixMs())), isEarlier) {
			return false
		}
	}
	return len(s.activityReports) == len(s.Router.Stores())
}

// startSamples ignores errors: the status names the nodes that do not answer, and their fields stay unset.
func (s *sampler) startSamples(ctx context.Context) {
	addresses := map[string]string{}
	for _, store := range s.Router.Stores() {
		addresses[store.Name] = store.Address
	}
	for _, gateway := range s.Members.View().Gateways() {
		addresses[gateway.Name] = gateway.Address
	}
	for name, address := range addresses {
		s.queries.Go(func() { s.sampleNode(ctx, name, address) })
	}
	s.queries.Go(func() {
		if manifest := s.getSampledVersion().GetManifest(); manifest != nil {
			if readBytes, err := origin.GetReadBytes(ctx, s.Endpoint, s.Router, chunk.Hash(manifest)); err == nil {
				s.update(func() { s.overview.Version.OriginReadBytes = &readBytes })
			}
		}
	})
}

func (s *sampler) sampleNode(ctx context.Context, name, address string) {
	request := &wire.MetricsRequest{Names: []string{invoker.MetricDecisions, metricStartLatency, metricReruns, metricDequeued, metricOriginBytes}}
	response, err := wire.NewNodeClient(s.Endpoint.Conn(address, transport.ClassControl)).GetMetrics(ctx, request)
	if err != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	totals := &api.Totals{StartCounts: []uint64{}}
	s.overview.Totals[name] = totals
	for _, sample := range response.Samples {
		switch total := uint64(sample.Total); sample.Name {
		case metricReruns:
			totals.Reruns += total
		case metricDequeued:
			totals.Dequeued = total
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
	totals.Accepted, totals.Refused, totals.Unconfirmed = invoker.CountDecisions(response.Samples, invoker.MetricDecisions)
}

// sampleVersion returns function's current version, or nil.
func (s *sampler) sampleVersion(ctx context.Context, function string) *wire.Version {
	if function == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	list, err := s.catalog.ListVersions(ctx, &wire.VersionKey{Function: function})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.overview.IsVersionUnknown = status.Code(err) != codes.NotFound
		return nil
	}
	s.overview.Version, s.versions = new(describeVersion(list.Versions[0])), describeVersions(list)
	return list.Versions[0]
}

// describeFunctions returns every function that is deployed, has an unfinished invocation or had a recent result.
func describeFunctions(deployedUnixMs map[string]int64, unfinishedCounts map[string]uint64, queues map[string]api.QueueLoad, summaries activity.Summaries) []api.FunctionLoad {
	names := slices.Concat(slices.Collect(maps.Keys(deployedUnixMs)), slices.Collect(maps.Keys(unfinishedCounts)), slices.Collect(maps.Keys(summaries)))
	names = slices.AppendSeq(names, maps.Keys(queues))
	slices.Sort(names)
	loads := []api.FunctionLoad{}
	for _, name := range slices.Compact(names) {
		summary := cmp.Or(summaries[name], &activity.Summary{})
		load := api.FunctionLoad{
			Function: name, State: health.AssessFunction(summary), UnfinishedCount: unfinishedCounts[name],
			ResultsPerSecond: summary.RatePerSecond, SuccessCount: summary.SuccessCount, FailureCount: summary.FailureCount, LastErrorType: summary.LastErrorType,
			DurationP50Ms: estimateMilliseconds(summary, 0.5), DurationP99Ms: estimateMilliseconds(summary, 0.99),
			QueueLoad: queues[name], RefusalCount: summary.RefusalCount, LastRefusalReason: summary.LastRefusalReason, LastRefusalAgeMs: summary.LastRefusalAge.Milliseconds(),
		}
		if unixMs, isDeployed := deployedUnixMs[name]; isDeployed {
			load.DeployedAt = time.UnixMilli(unixMs).UTC()
		}
		loads = append(loads, load)
	}
	return loads
}

func estimateMilliseconds(summary *activity.Summary, quantile float64) *float64 {
	if duration, isKnown := summary.EstimateDuration(quantile); isKnown {
		return new(1000 * duration.Seconds())
	}
	return nil
}

func countRequests(load api.FunctionLoad) uint64 {
	return load.SuccessCount + load.FailureCount + load.UnfinishedCount + load.QueuedCount + load.RefusalCount
}

// selectFunctions returns the listed loads whose name contains search, and the number of all that match.
func selectFunctions(loads []api.FunctionLoad, search string) (selected []api.FunctionLoad, matchCount int) {
	loads = slices.DeleteFunc(loads, func(load api.FunctionLoad) bool {
		return !strings.Contains(strings.ToLower(load.Function), strings.ToLower(search))
	})
	slices.SortStableFunc(loads, func(a, b api.FunctionLoad) int { return b.DeployedAt.Compare(a.DeployedAt) })
	isRequired := map[string]bool{search: true}
	for _, load := range loads[:min(len(loads), newestFunctionCount)] {
		isRequired[load.Function] = true
	}
	slices.SortStableFunc(loads, func(a, b api.FunctionLoad) int {
		return cmp.Or(health.CompareStates(a.State, b.State), cmp.Compare(countRequests(b), countRequests(a)))
	})
	selected = []api.FunctionLoad{}
	for rank, load := range loads {
		if rank < listedFunctionCount || isRequired[load.Function] {
			selected = append(selected, load)
		}
	}
	return selected, len(loads)
}
