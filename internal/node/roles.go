package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/exchange"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/gateway"
	"github.com/burst-runtime/burst/internal/host"
	"github.com/burst-runtime/burst/internal/machine/cpuload"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/scheduler"
	"github.com/burst-runtime/burst/internal/scheduling/policy"
	"github.com/burst-runtime/burst/internal/store/catalog"
	"github.com/burst-runtime/burst/internal/store/dispatch"
	"github.com/burst-runtime/burst/internal/store/placer"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

func (n *node) addRoles() error {
	// Every node exports these counters, whatever its roles.
	exchange.RegisterHashFailures(n.metrics)
	if !n.config.HasRole(api.RoleStore) {
		origin.RegisterReadBytes(n.metrics)
	}
	for role, add := range map[string]func() error{
		api.RoleStore: n.addStore, api.RoleScheduler: n.addScheduler, api.RoleGateway: n.addGateway, api.RoleHost: n.addHost,
	} {
		if !n.config.HasRole(role) {
			continue
		}
		if err := add(); err != nil {
			return fmt.Errorf("start role %s: %w", role, err)
		}
	}
	return nil
}

func (n *node) addStore() error {
	n.router.ServeDetours()
	var originService *origin.Service
	catalogService, err := catalog.New(catalog.Config{
		Endpoint: n.endpoint, Router: n.router, Clock: n.clock, CellSize: n.config.CellSize, AbsentHostRetention: n.config.AbsentHostRetention,
		Logger: n.logger, Metrics: n.metrics,
		IsReread: func(version *wire.Version) bool { return originService.IsReread(version) },
	})
	if err != nil {
		return err
	}
	slotPlacer, err := placer.New(placer.Config{
		Endpoint: n.endpoint, Members: n.members, Policy: n.getPlacementOptions(), Metrics: n.metrics,
	})
	if err != nil {
		return err
	}
	isNewCluster := len(n.stores) == 1 && n.stores[0].Name == n.config.Name && !replication.HasDatabase(n.config.DataDirectory)
	var replicationNode *replication.Node
	dispatchService, err := dispatch.New(dispatch.Config{
		Endpoint: n.endpoint, Router: n.router, Members: n.members, Placer: slotPlacer, Clock: n.clock,
		LinkBitsPerSecond: n.config.getLinkBitsPerSecond(), ResultRetention: n.config.ResultRetention, Logger: n.logger, Metrics: n.metrics,
		ResultQuotaBytes: n.config.ResultQuotaBytes, FunctionMetrics: n.functionMetrics,
		GetDiskSpace: func() *wire.StoreSpace { return replicationNode.GetDiskSpace() },
		ExchangeSpace: func(own *wire.StoreSpace) (map[string]*wire.StoreSpace, bool) {
			return replicationNode.ExchangeSpace(own)
		},
	})
	if err != nil {
		return err
	}
	replicationNode, err = replication.New(replication.Config{
		Endpoint: n.endpoint, DataDirectory: n.config.DataDirectory, Zone: n.config.Zone, Stores: n.stores, ShardCount: n.config.ShardCount,
		FailureTimeout: n.config.FailureTimeout, TrustDisk: n.config.TrustDisk, Logger: n.logger, Metrics: n.metrics, Abort: abortProcess,
		Bootstrap: replication.BootstrapMode(n.config.Bootstrap), BootstrapDelay: bootstrapDelay, ListFoundingCommands: n.listFoundingCommands,
		ResultRetention:  cmp.Or(n.config.ResultRetention, dispatch.DefaultResultRetention),
		IsOriginComplete: func(ctx context.Context, members []*wire.Store) bool { return originService.IsCompleteOn(ctx, members) },
		GetChunkSize:     func() *wire.ChunkSize { return originService.GetChunkSize() },
		NewStateMachine: func(groupID uint32) replication.StateMachine {
			if groupID == router.CatalogGroup {
				return catalogService.NewStateMachine(groupID)
			}
			return dispatchService.NewStateMachine(groupID)
		},
	})
	if err != nil {
		return err
	}
	originService, err = origin.New(origin.Config{
		Endpoint: n.endpoint, Router: n.router, DataDirectory: n.config.DataDirectory, URL: n.config.Origin, Logger: n.logger, Metrics: n.metrics,
		MeasureUtilization: new(cpuload.Monitor).GetProcessUtilization, IsNewCluster: isNewCluster,
		WaitToWrite: replicationNode.WaitForBulkTurn,
		ListHosts:   func() []*wire.Member { return n.members.View().Hosts() },
		// New invocations are refused one margin above the reserve, and deploys one margin before that. Recovery comes before both.
		GetReservedBytes: func(isRecovery bool) int64 {
			space := replicationNode.GetDiskSpace()
			if isRecovery {
				return space.GetReserveBytes() + space.GetMarginBytes()/2
			}
			return space.GetReserveBytes() + 2*space.GetMarginBytes()
		},
	})
	if err != nil {
		return err
	}
	n.tasks = append(n.tasks, slotPlacer.Run, dispatchService.Run, replicationNode.Run, originService.Run, n.members.ShareAmongStores(n.router.Stores))
	return nil
}

func (n *node) addScheduler() error {
	service, err := scheduler.New(scheduler.Config{
		Endpoint: n.endpoint, Router: n.router, Members: n.members, Policy: n.getPlacementOptions(), Logger: n.logger, Metrics: n.metrics,
	})
	if err != nil {
		return err
	}
	n.tasks = append(n.tasks, service.Run)
	n.addLease(wire.Role_ROLE_SCHEDULER)
	return nil
}

func (n *node) addGateway() error {
	handler, shedder, checkReady, run := gateway.Mount(n.mux, gateway.Config{
		Lease: n.addLease(wire.Role_ROLE_GATEWAY), HTTPAddress: n.httpAddress, DataDirectory: n.config.DataDirectory, AllowedRegistries: n.config.AllowedRegistries,
		Endpoint: n.endpoint, Router: n.router, Members: n.members, Clock: n.clock, Tokens: n.config.Tokens, Logger: n.logger, Metrics: n.metrics,
	})
	n.handler, n.shedder, n.tasks = handler, shedder, append(n.tasks, run, n.reportFinishedDrains)
	n.addJoinRoutes()
	// A draining gateway goes on serving, but tells its load balancer to stop sending.
	n.readinessChecks = append(n.readinessChecks, func() error {
		if n.members.View().Member(n.config.Name).GetDraining() {
			return errors.New("the node is draining")
		}
		return checkReady()
	})
	return nil
}

func (n *node) addHost() error {
	service, err := host.New(host.Config{
		Endpoint: n.endpoint, Router: n.router, Members: n.members, Clock: n.clock, DataDirectory: n.config.DataDirectory,
		Slots: n.config.Slots, CacheBytes: n.config.CacheBytes, StoreAheadMbit: n.config.StoreAheadMbit, ChunkSize: n.config.ChunkSize,
		DisableFill: n.config.DisableFill, OwnsProcess: len(n.config.Roles) == 1, Cell: n.config.Cell, Zone: n.config.Zone,
		HTTPURL: n.httpURL, InstanceID: n.config.InstanceID, UseCgroups: n.config.UseCgroups, Logger: n.logger, Metrics: n.metrics,
	})
	if err != nil {
		return err
	}
	n.tasks = append(n.tasks, service.Run, n.runExitReporter)
	n.readinessChecks = append(n.readinessChecks, service.CheckReady)
	n.describeHostWork, n.leaveAsHost = service.DescribeWork, service.Leave
	n.addFault("drop-caches", service.DropCaches)
	return nil
}

// addLease makes a role a member of the cluster. The host role keeps its own lease.
func (n *node) addLease(role wire.Role) *membership.Lease {
	lease := membership.NewLease(membership.LeaseConfig{
		Endpoint: n.endpoint, Router: n.router, Members: n.members, Member: &wire.Member{Role: role, Zone: n.config.Zone, HttpUrl: n.httpURL}, Logger: n.logger,
	})
	n.tasks, n.leases = append(n.tasks, lease.Run), append(n.leases, lease)
	n.readinessChecks = append(n.readinessChecks, func() error {
		if !lease.State().Valid {
			return errors.New("the node holds no lease from the catalog or the shards")
		}
		return nil
	})
	return lease
}

func (n *node) getPlacementOptions() policy.Options {
	options := n.config.Placement
	options.LinkBitsPerSecond = n.config.getLinkBitsPerSecond()
	return options
}

// abortProcess reports err as the command does. An orderly stop would wait for the goroutine that has found the damage.
func abortProcess(err error) {
	fmt.Fprintln(os.Stderr, "burst:", err)
	os.Exit(1)
}
