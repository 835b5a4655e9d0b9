package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/gateway/health"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// inspectTimeout is how long a status request waits for a silent node.
const inspectTimeout = 2 * time.Second

var roleNames = map[wire.Role]string{
	wire.Role_ROLE_GATEWAY: api.RoleGateway, wire.Role_ROLE_SCHEDULER: api.RoleScheduler, wire.Role_ROLE_HOST: api.RoleHost,
}

// statusCollector collects the answers of many nodes into one status. It calls no host that is not draining.
type statusCollector struct {
	*Gateway
	// getSampledVersion returns the version that hosts and usableSlotCount refer to, or nil. It may block.
	getSampledVersion func() *wire.Version
	listsFunctions    bool
	queries           sync.WaitGroup

	mu          sync.Mutex // guards the fields below
	status      api.Status
	observation health.Observation
	nodes       map[string]*api.Node
	hosts       map[string]*wire.HostStatus
	// replicationViews and rosters hold the answers of the stores. Any store answers, also when no group has a leader.
	replicationViews []*wire.StoreClusterStatus
	rosters          []*wire.RosterReport
	unfinishedCounts map[string]uint64
	// storeNames are those of the store directory, in any state.
	storeNames      []string
	queues          map[string]api.QueueLoad
	usableSlotCount uint32
	readiness       map[string]*wire.HostReadiness
	storeWarnings   []string
	// deadStores holds the stores that others have replaced, and that no operator has removed.
	deadStores []*wire.StoreEntry
	// activityReports has an entry for each store that answered, by name.
	activityReports map[string]*wire.ActivityReport
}

func (g *Gateway) getStatus(_ http.ResponseWriter, r *http.Request) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), inspectTimeout)
	defer cancel()
	return g.newStatusCollector().collectStatus(ctx)
}

func (g *Gateway) newStatusCollector() *statusCollector {
	return &statusCollector{
		Gateway: g, getSampledVersion: func() *wire.Version { return nil }, observation: health.Observation{Functions: activity.Summaries{}},
		nodes: map[string]*api.Node{}, hosts: map[string]*wire.HostStatus{}, unfinishedCounts: map[string]uint64{},
		activityReports: map[string]*wire.ActivityReport{}, queues: map[string]api.QueueLoad{}, readiness: map[string]*wire.HostReadiness{},
	}
}

func (s *statusCollector) collectStatus(ctx context.Context) (api.Status, error) {
	if err := s.waitForStore(ctx); err != nil {
		return api.Status{}, err
	}
	s.waitForMembership(ctx)
	view, stores := s.Members.View(), s.Router.Stores()
	for _, member := range slices.Concat(view.Gateways(), view.Schedulers(), view.Hosts()) {
		describeMember(s.addNode(member.Name), member)
	}
	for _, store := range stores {
		node := s.addNode(store.Name)
		node.Roles, node.Address, node.Zone = append(node.Roles, api.RoleStore), cmp.Or(node.Address, store.Address), store.Zone
	}
	s.status.ShardCount, s.status.ClusterVersion = s.Router.ShardCount(), s.Endpoint.GetClusterVersion()

	s.queries.Go(func() { s.queryOrigin(ctx) })
	for _, store := range stores {
		s.startNodeQuery(store.Name, func() error { return s.queryStore(ctx, store) })
	}
	for _, scheduler := range view.Schedulers() {
		s.startNodeQuery(scheduler.Name, func() error { return s.queryScheduler(ctx, scheduler) })
	}
	for _, gateway := range view.Gateways() {
		s.startNodeQuery(gateway.Name, func() error { return s.queryGateway(ctx, gateway) })
	}
	for _, member := range slices.Concat(view.Gateways(), view.Schedulers()) {
		// The queries above report a node that does not answer.
		s.queries.Go(func() {
			_, _ = s.queryNodeInfo(ctx, member.Name, s.Endpoint.Conn(member.Address, transport.ClassControl))
		})
	}
	for _, member := range slices.Concat(view.Gateways(), view.Hosts()) {
		if member.Draining {
			s.queries.Go(func() { s.queryDrain(ctx, member) })
		}
	}
	for index := range uint32(s.status.ShardCount) {
		s.queries.Go(func() { s.queryShard(ctx, index+1) })
	}
	s.queries.Wait()
	if s.isCutOff() {
		return api.Status{}, errors.New("the gateway reaches no other gateway, scheduler or store, so it may be cut off from a cluster that works")
	}

	var reports []*wire.ActivityReport
	for _, store := range stores {
		reports = append(reports, s.activity.update(store.Name, s.activityReports[store.Name])...)
	}
	s.observation.Functions.Add(reports...)
	s.queryCacheShortage(ctx)
	s.addReplication()
	s.addAbsentNodes()
	s.observation.PrewarmSlots = s.selectRoster().GetPrewarmSlots()
	if missingCount := len(view.Hosts()) - len(s.hosts); missingCount > 0 {
		s.addConditions(api.ConditionHostsUnreported, fmt.Sprintf("%d hosts have no session with a scheduler", missingCount))
	}
	s.addConditions(api.ConditionDataLost, s.observation.Losses...)
	s.addConditions(api.ConditionStoreProblem, s.observation.StoreProblems...)
	s.addConditions(api.ConditionSpaceExhausted, s.observation.SpaceProblems...)
	s.observation.StoreProblems = slices.Concat(s.observation.StoreProblems, s.storeWarnings) // A drain does not wait for these.
	slices.SortFunc(s.status.Conditions, func(a, b api.Condition) int { return strings.Compare(a.Text, b.Text) })
	s.status.Conditions = slices.Compact(s.status.Conditions)
	for _, condition := range s.status.Conditions {
		s.status.Problems = append(s.status.Problems, condition.Text)
	}
	for _, name := range slices.SortedFunc(maps.Keys(s.nodes), compareNames) {
		s.status.Nodes = append(s.status.Nodes, *s.nodes[name])
	}
	return health.AssessStatus(s.status, s.observation), nil
}

func (s *statusCollector) addConditions(code string, texts ...string) {
	for _, text := range texts {
		s.status.Conditions = append(s.status.Conditions, api.Condition{Code: code, Text: text})
	}
}

// waitForMembership waits for the first view of a gateway that has just started, and adds a problem if none arrives.
func (s *statusCollector) waitForMembership(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout/4) // The queries need the remaining time.
	defer cancel()
	if !s.status.IsMembershipUnknown && !s.Members.IsReady() && s.Members.WaitReady(ctx) != nil {
		s.status.IsMembershipUnknown = true
		s.addConditions(api.ConditionMembershipUnknown, api.MembershipUnknownProblem)
	}
}

// isCutOff reports whether other nodes were queried and none answered.
func (s *statusCollector) isCutOff() bool {
	queried := slices.DeleteFunc(slices.Collect(maps.Values(s.nodes)), func(node *api.Node) bool {
		return node.Address == s.Endpoint.Address() || slices.Equal(node.Roles, []string{api.RoleHost})
	})
	return len(queried) > 0 && !slices.ContainsFunc(queried, func(node *api.Node) bool { return !node.Down })
}

// compareNames puts host-2 before host-10.
func compareNames(a, b string) int {
	const digits = "0123456789"
	if len(a) != len(b) && strings.TrimRight(a, digits) == strings.TrimRight(b, digits) {
		return len(a) - len(b)
	}
	return strings.Compare(a, b)
}

func (s *statusCollector) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *statusCollector) addNode(name string) *api.Node {
	if s.nodes[name] == nil {
		s.nodes[name] = &api.Node{Name: name}
	}
	return s.nodes[name]
}

func describeMember(node *api.Node, member *wire.Member) {
	node.Roles = append(node.Roles, roleNames[member.Role])
	node.Address, node.URL, node.Zone, node.Draining = member.Address, member.HttpUrl, member.Zone, member.Draining
	node.Cell, node.Slots = cmp.Or(member.Cell, node.Cell), max(member.Slots, node.Slots)
	node.SupportedVersion = selectLowerVersion(node.SupportedVersion, getSupportedVersion(member))
}

// getSupportedVersion gives a registration from before cluster version 6 the version of the last release that made one.
func getSupportedVersion(member *wire.Member) uint32 {
	return cmp.Or(member.SupportedVersion, clusterversion.V6-1)
}

func countLiveStores(view *wire.StoreClusterStatus) (count int) {
	for _, store := range view.Stores {
		if store.IsLive {
			count++
		}
	}
	return count
}

// addReplication adds the view of the store that sees the most live stores. Without any, every store is a problem
// already.
func (s *statusCollector) addReplication() {
	if len(s.replicationViews) == 0 {
		return
	}
	view := slices.MaxFunc(s.replicationViews, func(a, b *wire.StoreClusterStatus) int {
		return cmp.Compare(countLiveStores(a), countLiveStores(b))
	})
	s.observation.AreGroupsReplicated, s.observation.StoreProblems = view.FullyReplicated, view.Problems
	s.observation.HasCatalogLeader = slices.ContainsFunc(view.Groups, func(group *wire.GroupStatus) bool {
		return group.Group == router.CatalogGroup && group.Leader != ""
	})
	// This replaces the answer of any empty store, which is about to join the store of view.
	s.storeWarnings, s.observation.Losses = view.Warnings, view.Losses
	for _, store := range view.Stores {
		s.storeNames = append(s.storeNames, store.Entry.GetName())
		if store.Entry.State == wire.StoreState_STORE_STATE_DEAD {
			s.deadStores = append(s.deadStores, store.Entry)
		}
		if store.IsDiskStalled {
			s.storeWarnings = append(s.storeWarnings, store.Entry.Name+" completes no write, because its disk is stalled or full")
		}
		if node := s.nodes[store.Entry.GetName()]; node != nil {
			node.Draining = node.Draining || store.Entry.State == wire.StoreState_STORE_STATE_DRAINING
			node.IsInStoreDirectory, node.SupportedVersion = true, selectLowerVersion(store.SupportedVersion, node.SupportedVersion)
			node.HasCatalog, node.IsDemoted = slices.Contains(store.Groups, router.CatalogGroup), store.IsDemoted
			node.Shards = slices.DeleteFunc(slices.Clone(store.Groups), func(id uint32) bool { return id == router.CatalogGroup || id == router.DirectoryGroup })
			// The view must be of the placement for the zones that the status shows.
			if slices.Contains(node.Roles, api.RoleStore) && node.Zone != store.Entry.Zone {
				s.observation.AreGroupsReplicated = false
			}
		}
	}
	// A single store has nothing to wait for.
	if !view.FullyReplicated && len(view.Stores) > 1 {
		s.addConditions(api.ConditionGroupsUnderReplicated, "store replicas: not every group has three current replicas")
	}
}

// selectRoster returns the newest roster, or nil. Forgetting a node changes no revision, so the leader breaks a tie.
func (s *statusCollector) selectRoster() (newest *wire.RosterReport) {
	for _, roster := range s.rosters {
		if roster.Revision > newest.GetRevision() || roster.Revision == newest.GetRevision() && roster.IsLeader {
			newest = roster
		}
	}
	return newest
}

func (s *statusCollector) addAbsentNodes() {
	for _, absent := range s.selectRoster().GetAbsentNodes() {
		node := api.Node{Name: absent.Name, Roles: []string{}, Down: true, IsInStoreDirectory: slices.Contains(s.storeNames, absent.Name)}
		for _, member := range absent.LastMembers {
			describeMember(&node, member)
		}
		slices.Sort(node.Roles)
		if node.Draining = absent.Draining; absent.EndedUnixMs != 0 {
			node.DownSince = time.UnixMilli(absent.EndedUnixMs).UTC()
		}
		if absent.HasOpenDrain {
			node.RemainingWork = fmt.Sprintf("it is down, and may still hold requests from before the drain; if its process has ended, run `burst forget %s`", absent.Name)
		}
		if listed := s.nodes[absent.Name]; listed == nil {
			s.status.AbsentNodes = append(s.status.AbsentNodes, node)
		} else if listed.Down {
			// A store stays listed after its other roles have lost their leases.
			listed.RemainingWork = node.RemainingWork
			listed.DownSince, listed.Roles = node.DownSince, slices.Compact(slices.Sorted(slices.Values(slices.Concat(listed.Roles, node.Roles))))
		}
	}
	for _, store := range s.deadStores {
		if index := slices.IndexFunc(s.status.AbsentNodes, func(node api.Node) bool { return node.Name == store.Name }); index >= 0 {
			s.status.AbsentNodes[index].Roles = append(s.status.AbsentNodes[index].Roles, api.RoleStore)
		} else {
			s.status.AbsentNodes = append(s.status.AbsentNodes, api.Node{Name: store.Name, Roles: []string{api.RoleStore}, Address: store.Address, Zone: store.Zone, Down: true})
		}
	}
	slices.SortFunc(s.status.AbsentNodes, func(a, b api.Node) int { return compareNames(a.Name, b.Name) })
}
