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

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// inspectTimeout is how long a status request waits for a silent node.
const inspectTimeout = 2 * time.Second

// statusCollector collects the answers of many nodes into one status.
type statusCollector struct {
	*Gateway
	view *membership.View

	mu     sync.Mutex // guards the fields below
	status api.Status
	nodes  map[string]*api.Node
	// scheduledHosts are the hosts that have a session with their cell's scheduler.
	scheduledHosts map[string]bool
	// replicationViews holds the answers of the stores. Any store answers, also when no group has a leader.
	replicationViews []*wire.StoreClusterStatus
}

func (g *Gateway) getStatus(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), inspectTimeout)
	defer cancel()
	if err := g.Router.WaitReady(ctx); err != nil {
		return errors.New("the gateway has not reached a store yet")
	}
	s := &statusCollector{Gateway: g, view: g.Members.View(), nodes: map[string]*api.Node{}, scheduledHosts: map[string]bool{}}
	return writeJSON(w, http.StatusOK, s.run(ctx))
}

func (s *statusCollector) run(ctx context.Context) api.Status {
	s.addMembers(api.RoleGateway, s.view.Gateways())
	s.addMembers(api.RoleScheduler, s.view.Schedulers())
	s.addMembers(api.RoleHost, s.view.Hosts())
	stores := s.Router.Stores()
	for _, store := range stores {
		s.addNode(api.RoleStore, store.Name, store.Address)
	}
	s.status.ShardCount, s.status.ClusterVersion = s.Router.ShardCount(), s.Router.ClusterVersion()
	// Stores and the origin can only take this back.
	s.status.FullyReplicated = min(len(s.view.Gateways()), len(s.view.Schedulers()), len(s.view.Hosts())) > 1

	var calls sync.WaitGroup
	startQuery := func(subject string, call func() error) {
		calls.Go(func() {
			if err := call(); err != nil {
				s.update(func() {
					s.status.FullyReplicated = false
					s.status.Problems = append(s.status.Problems, fmt.Sprintf("%s: %v", subject, err))
				})
			}
		})
	}
	startQuery("origin", func() error { return s.queryOrigin(ctx) })
	for _, store := range stores {
		startQuery(store.Name, func() error { return s.queryStore(ctx, store) })
	}
	for _, scheduler := range s.view.Schedulers() {
		startQuery(scheduler.Name, func() error { return s.queryScheduler(ctx, scheduler) })
	}
	for index := range s.status.ShardCount {
		startQuery(fmt.Sprintf("shard %d", index+1), func() error { return s.queryShard(ctx, uint32(index+1)) })
	}
	calls.Wait()

	s.addReplication()
	if missingCount := len(s.view.Hosts()) - len(s.scheduledHosts); missingCount > 0 {
		s.status.Problems = append(s.status.Problems, fmt.Sprintf("%d hosts have no session with a scheduler", missingCount))
	}
	slices.Sort(s.status.Problems)
	for _, name := range slices.SortedFunc(maps.Keys(s.nodes), compareNames) {
		s.status.Nodes = append(s.status.Nodes, *s.nodes[name])
	}
	return s.status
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

func (s *statusCollector) addNode(role, name, address string) *api.Node {
	node := s.nodes[name]
	if node == nil {
		node = &api.Node{Name: name, Address: address}
		s.nodes[name] = node
	}
	node.Roles = append(node.Roles, role)
	return node
}

func (s *statusCollector) addMembers(role string, members []*wire.Member) {
	for _, member := range members {
		node := s.addNode(role, member.Name, member.Address)
		node.URL, node.Draining, node.Cell, node.Slots = member.HttpUrl, member.Draining, member.Cell, member.Slots
	}
}

func (s *statusCollector) queryStore(ctx context.Context, store *wire.Store) error {
	conn := s.Endpoint.Conn(store.Address, transport.ClassControl)
	info, err := wire.NewNodeClient(conn).GetNodeInfo(ctx, &wire.Empty{})
	if err != nil {
		return err
	}
	view, err := wire.NewStoreAdminClient(conn).GetStatus(ctx, &wire.Empty{})
	s.update(func() {
		if s.nodes[store.Name].URL = info.HttpUrl; err == nil {
			s.replicationViews = append(s.replicationViews, view)
		}
	})
	return err
}

func countLiveStores(view *wire.StoreClusterStatus) (count int) {
	for _, store := range view.Stores {
		if store.IsLive {
			count++
		}
	}
	return count
}

// addReplication adds the view of the store that hears the most others. Without any, every store is a problem
// already. Stores of cluster version 1 describe no problems, so newer ones are preferred.
func (s *statusCollector) addReplication() {
	if len(s.replicationViews) == 0 {
		return
	}
	view := slices.MaxFunc(s.replicationViews, func(a, b *wire.StoreClusterStatus) int {
		return cmp.Or(cmp.Compare(countLiveStores(a), countLiveStores(b)), cmp.Compare(a.ClusterVersion, b.ClusterVersion))
	})
	s.status.FullyReplicated = s.status.FullyReplicated && view.FullyReplicated
	for _, store := range view.Stores {
		if node := s.nodes[store.Entry.GetName()]; node != nil {
			node.Draining = node.Draining || store.Entry.State == wire.StoreState_STORE_STATE_DRAINING
			node.SupportedVersion = store.SupportedVersion
		}
	}
	s.status.Problems = append(s.status.Problems, view.Problems...)
	// A single store has nothing to wait for.
	if !view.FullyReplicated && len(view.Stores) > 1 {
		s.status.Problems = append(s.status.Problems, "store replicas: not every group has three current replicas")
	}
}

func (s *statusCollector) queryOrigin(ctx context.Context) error {
	isReplicated, err := origin.IsFullyReplicated(ctx, s.Endpoint, s.Router)
	if err == nil && !isReplicated && len(s.Router.Stores()) > 1 {
		return errors.New("not every chunk has three replicas")
	}
	return err
}

func (s *statusCollector) queryScheduler(ctx context.Context, scheduler *wire.Member) error {
	fleet, err := s.getSchedulerClient(scheduler).GetFleetStatus(ctx, &wire.FleetStatusRequest{})
	s.update(func() {
		for _, host := range fleet.GetHosts() {
			if node := s.nodes[host.Name]; node != nil {
				node.BusyCount, node.IdleCount, node.HasSession = host.BusyCount, host.IdleCount, true
				s.scheduledHosts[host.Name] = true
			}
		}
	})
	return err
}

func (s *statusCollector) queryShard(ctx context.Context, shard uint32) error {
	backlog, age, err := s.getBacklog(ctx, shard)
	s.update(func() {
		s.status.UnfinishedCount += backlog.GetUnfinishedCount()
		s.status.OldestUnfinishedMs = max(s.status.OldestUnfinishedMs, age.Milliseconds())
		if line := api.SpaceProblemPrefix + backlog.GetSpaceShortage(); backlog.GetSpaceShortage() != "" && !slices.Contains(s.status.Problems, line) {
			s.status.Problems = append(s.status.Problems, line)
		}
	})
	return err
}

// getBacklog returns a shard's status and the age of its oldest unfinished invocation.
func (g *Gateway) getBacklog(ctx context.Context, shard uint32) (backlog *wire.ShardStatus, age time.Duration, err error) {
	err = g.Router.Call(ctx, shard, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		backlog, err = wire.NewLedgerClient(conn).GetShardStatus(ctx, &wire.ShardStatusRequest{Shard: shard})
		return err
	})
	if backlog.GetUnfinishedCount() > 0 {
		age = g.Clock.Now().Sub(time.Unix(0, backlog.OldestArrivalUnixNs))
	}
	return backlog, age, err
}
