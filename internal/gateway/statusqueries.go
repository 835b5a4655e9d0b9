package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/gateway/health"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// startNodeQuery marks the node as down if query fails.
func (s *statusCollector) startNodeQuery(name string, query func() error) {
	s.queries.Go(func() {
		if err := query(); err != nil {
			s.update(func() {
				s.nodes[name].Down = true
				s.status.Conditions = append(s.status.Conditions, api.Condition{Code: api.ConditionNodeUnreachable, Node: name, Text: name + ": " + status.Convert(err).Message()})
			})
		}
	})
}

// describeEmptyStore returns "" unless err is the answer to GetStatus of an empty store that starts no new cluster.
func describeEmptyStore(err error) string {
	if status.Code(err) != codes.FailedPrecondition {
		return ""
	}
	return "no running store has data: " + status.Convert(err).Message()
}

// waitForStore waits until the router has reached a store of a cluster. Its error has the reason of any that waits with an empty disk.
func (s *statusCollector) waitForStore(ctx context.Context) error {
	if s.Router.ShardCount() > 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	losses := make([]string, len(s.Router.Seeds()))
	var queries sync.WaitGroup
	for index, address := range s.Router.Seeds() {
		queries.Go(func() {
			_, err := wire.NewStoreAdminClient(s.Endpoint.Conn(address, transport.ClassControl)).GetStatus(ctx, &wire.Empty{})
			losses[index] = describeEmptyStore(err)
		})
	}
	err := s.Router.WaitReady(ctx)
	cancel()
	queries.Wait()
	switch loss := cmp.Or(losses...); {
	case err == nil:
		return nil
	case loss != "":
		return errors.New(loss)
	case s.Router.HasRefusedSoleStore():
		return fmt.Errorf("gateway %s: %w", s.Endpoint.Name(), router.ErrSoleStore)
	}
	return errNoStore
}

// queryNodeInfo also notes whether the node's certificate has expired, and whether it lacks a lease.
func (s *statusCollector) queryNodeInfo(ctx context.Context, name string, conn grpc.ClientConnInterface) (*wire.NodeInfo, error) {
	info, err := wire.NewNodeClient(conn).GetNodeInfo(ctx, &wire.Empty{})
	s.update(func() {
		if s.checkCertificateLocked(name, info.GetCertificateExpiryUnix()); info.GetLacksLease() {
			s.observation.NodesWithoutLease = append(s.observation.NodesWithoutLease, name)
		}
	})
	return info, err
}

// checkCertificateLocked takes an expiry of zero for an unknown one. Open connections outlast it, so nothing else shows it.
func (s *statusCollector) checkCertificateLocked(name string, expiryUnix int64) {
	if expiryUnix != 0 && time.Now().Unix() > expiryUnix {
		s.observation.ExpiredCertificates = append(s.observation.ExpiredCertificates, name)
	}
}

func (s *statusCollector) queryStore(ctx context.Context, store *wire.Store) error {
	conn := s.Endpoint.GetNodeConn(store.Name, store.Address, transport.ClassControl)
	info, err := s.queryNodeInfo(ctx, store.Name, conn)
	if err != nil {
		return err
	}
	s.update(func() {
		if s.nodes[store.Name].URL = info.HttpUrl; info.LacksClusterTime {
			s.observation.StoresWithoutClusterTime = append(s.observation.StoresWithoutClusterTime, store.Name)
		}
	})
	view, err := wire.NewStoreAdminClient(conn).GetStatus(ctx, &wire.Empty{})
	if loss := describeEmptyStore(err); loss != "" {
		s.update(func() { s.observation.Losses = []string{loss} })
	}
	if err != nil {
		return err
	}
	s.update(func() { s.replicationViews = append(s.replicationViews, view) })

	roster, err := wire.NewRosterClient(conn).GetRoster(ctx, &wire.RosterRequest{ListsFunctions: s.listsFunctions})
	if err != nil {
		return err
	}
	report, err := wire.NewLedgerClient(conn).GetActivity(ctx, &wire.Empty{})
	if err != nil {
		return err
	}
	s.update(func() {
		s.rosters = append(s.rosters, roster)
		for _, member := range roster.DuplicateMembers {
			s.observation.DuplicateNodes = append(s.observation.DuplicateNodes, member.Name+" at "+member.Address)
		}
		s.activityReports[store.Name] = report
	})
	return nil
}

func (s *statusCollector) queryOrigin(ctx context.Context) {
	replication := origin.GetReplication(ctx, s.Endpoint, s.Router) // A timeout also names the silent store.
	s.update(func() {
		if s.observation.AreChunksReplicated = replication.IsReplicated; !replication.IsReplicated && len(s.Router.Stores()) > 1 {
			s.addConditions(api.ConditionChunksUnderReplicated, "origin: not every chunk has three replicas")
		}
		s.addConditions(api.ConditionOriginProblem, replication.Problems...)
		s.observation.OriginFindings = slices.Concat(replication.Problems, replication.Warnings)
	})
}

func (s *statusCollector) queryGateway(ctx context.Context, gateway *wire.Member) error {
	request := &wire.MetricsRequest{Names: []string{invoker.MetricRecentDecisions, invoker.MetricRecovery, metricSlow}}
	response, err := wire.NewNodeClient(s.Endpoint.Conn(gateway.Address, transport.ClassControl)).GetMetrics(ctx, request)
	acceptedCount, refusedCount, unconfirmedCount := invoker.CountDecisions(response.GetSamples(), invoker.MetricRecentDecisions)
	s.update(func() {
		s.observation.AcceptedCount += acceptedCount
		s.observation.RefusedCount += refusedCount
		s.observation.UnconfirmedCount += unconfirmedCount
		if slices.ContainsFunc(response.GetSamples(), func(sample *wire.MetricSample) bool { return sample.Name == metricSlow && sample.Total > 0 }) {
			s.observation.SlowGateways = append(s.observation.SlowGateways, gateway.Name)
		}
		if refusedCount+unconfirmedCount > 0 {
			s.observation.RecoveryAges = append(s.observation.RecoveryAges, invoker.GetRecoveryAge(response.Samples))
		}
	})
	return err
}

func (s *statusCollector) queryDrain(ctx context.Context, member *wire.Member) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout/2) // The queries that follow this round need time too.
	defer cancel()
	state, err := wire.NewNodeClient(s.Endpoint.Conn(member.Address, transport.ClassControl)).GetDrainState(ctx, &wire.Empty{})
	if err != nil {
		state = &wire.DrainState{RemainingWork: "it does not answer: " + status.Convert(err).Message()}
	}
	s.update(func() {
		s.nodes[member.Name].RemainingWork = state.RemainingWork
	})
}

func (s *statusCollector) queryScheduler(ctx context.Context, scheduler *wire.Member) error {
	fleet, err := s.getSchedulerClient(scheduler).GetFleetStatus(ctx, &wire.FleetStatusRequest{Version: s.getSampledVersion()})
	s.update(func() {
		s.usableSlotCount += fleet.GetUsableSlotCount()
		for _, host := range fleet.GetReadiness() {
			s.readiness[host.Name] = host
		}
		for _, host := range fleet.GetHosts() {
			if node := s.nodes[host.Name]; node != nil {
				node.BusyCount, node.IdleCount, node.Fault, node.HasSession = host.BusyCount, host.IdleCount, host.Fault, true
				s.checkCertificateLocked(host.Name, host.CertificateExpiryUnix)
				if s.hosts[host.Name] = host; host.LacksAwaitedCopies {
					s.observation.HostsWithoutCopies = append(s.observation.HostsWithoutCopies, host.Name)
				}
			}
		}
	})
	return err
}

func (s *statusCollector) queryShard(ctx context.Context, shard uint32) {
	backlog, err := router.CallMethod(ctx, s.Router, shard, wire.NewLedgerClient, wire.LedgerClient.GetShardStatus, &wire.ShardStatusRequest{Shard: shard})
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.status.UnavailableShardCount++
		s.addConditions(api.ConditionShardUnavailable, fmt.Sprintf("shard %d: %v", shard, err))
		return
	}
	if s.status.UnfinishedCount += backlog.UnfinishedCount; backlog.UnfinishedCount > 0 {
		age := s.Clock.Now().Sub(time.Unix(0, backlog.OldestArrivalUnixNs))
		s.status.OldestUnfinishedMs = max(s.status.OldestUnfinishedMs, age.Milliseconds())
	}
	s.status.ResultRetentionMs = max(s.status.ResultRetentionMs, backlog.ResultRetentionMs)
	for function, count := range backlog.UnfinishedCounts {
		s.unfinishedCounts[function] += uint64(count)
	}
	s.addBacklogsLocked(backlog.Backlogs)
	s.observation.AddSlotDemands(backlog)
	if backlog.SpaceShortage != "" {
		s.observation.SpaceProblems = append(s.observation.SpaceProblems, "new invocations are refused: "+backlog.SpaceShortage)
	}
}

// queryCacheShortage runs after the schedulers have answered. It reads the catalog only while a host evicts
// chunks that it owns.
func (s *statusCollector) queryCacheShortage(ctx context.Context) {
	hosts := slices.Collect(maps.Values(s.hosts))
	if !slices.ContainsFunc(hosts, (*wire.HostStatus).GetIsEvictingOwnedChunks) {
		return
	}
	// An unreachable catalog is a finding of its own.
	current, _ := s.catalog.ListVersions(ctx, &wire.VersionKey{})
	s.observation.OverflowingCells = health.ListOverflowingCells(hosts, current.GetVersions())
}
