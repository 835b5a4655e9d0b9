// Package verify loads a cluster with concurrent clients and deploys while nodes fail, and records
// what the clients and a witness saw. Package history checks that record against the promises.
//
// The seed fixes the fault schedule and each client's choices. It does not fix their interleaving.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/bench"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// Options configures Run. The load lasts until FaultCount, MinInvocationCount and MinDuration are all reached.
type Options struct {
	ClientConfig client.Config
	// Cluster receives the faults. It is nil for a remote cluster, whose faults come from outside.
	Cluster *localcluster.Cluster
	// UpgradeBinary, if set, replaces the executable of each node of Cluster in turn, before the faults.
	UpgradeBinary string
	// UpgradesByRestart replaces all at once instead.
	UpgradesByRestart bool
	// RollsBackUpgrade returns each node to its earlier executable, and upgrades it again, before the upgrade is finalized.
	RollsBackUpgrade bool
	Seed             uint64
	// FaultKinds comes from SelectFaultKinds.
	FaultKinds         []string
	FaultCount         int
	MinInvocationCount int
	MinDuration        time.Duration
	ClientCount        int
	// MaxRate limits the new invocations per second of all clients together.
	MaxRate        int
	StateMB        int
	DeployInterval time.Duration
	// WitnessAddress is where the witness listens and where hosts reach it. Empty means no witness.
	WitnessAddress string
	// Progress receives messages for the user.
	Progress io.Writer
}

// Validate rejects options that Run cannot use.
func (o Options) Validate() error {
	if min(o.ClientCount, o.MaxRate, o.StateMB, len(o.FaultKinds)) < 1 || o.FaultCount < 0 {
		return fmt.Errorf("--clients %d, --rate %d, --state-mb %d and the number of --fault-kinds must be at least 1, and --faults %d at least 0",
			o.ClientCount, o.MaxRate, o.StateMB, o.FaultCount)
	}
	if o.RollsBackUpgrade && o.UpgradesByRestart {
		return errors.New("--upgrade-by-restart cannot be combined with --upgrade-and-roll-back")
	}
	return nil
}

// runState is the state that the clients, the deploy loop and the fault injector share.
type runState struct {
	options Options
	// runName makes function names and invocation IDs unique on a cluster that outlives the run.
	runName   string
	origin    time.Time
	cluster   *client.Client
	pool      *probe.Pool
	functions []workload.Function
	// faultCaller makes the invocations that are part of a fault.
	faultCaller *caller
	originReads originReadTracker

	invocationCount     atomic.Int64
	finishedDeployCount atomic.Int64
	hasFinalTimeout     atomic.Bool
}

func (s *runState) getElapsed() time.Duration { return time.Since(s.origin) }

// Run returns the history of one run. An error means that the run could not take place.
func Run(ctx context.Context, options Options) (_ *history.History, err error) {
	if options.UpgradeBinary != "" && options.Cluster == nil {
		return nil, errors.New("--upgrade needs a local cluster; unset BURST_ENDPOINT or pass --dir")
	}
	s := &runState{options: options, origin: time.Now()}
	s.runName = strconv.FormatInt(s.origin.UnixMilli(), 36)
	if s.cluster, err = client.New(options.ClientConfig); err != nil {
		return nil, err
	}
	defer s.cluster.Close()
	s.originReads.readUse = func(ctx context.Context, version api.Version) (report.VersionUse, error) {
		return bench.ReadVersionUse(ctx, s.cluster, version)
	}
	if s.pool, err = probe.Open(ctx, options.ClientConfig.Endpoints, options.ClientConfig.Token, 2*options.ClientCount); err != nil {
		return nil, err
	}
	defer s.pool.Close()
	if options.WitnessAddress == "" {
		return s.recordHistory(ctx, "")
	}

	witness, err := startWitness(options.WitnessAddress, s.origin)
	if err != nil {
		return nil, err
	}
	defer witness.listener.Close()
	record, err := s.recordHistory(ctx, witness.listener.Addr().String())
	if err != nil {
		return nil, err
	}
	for _, invocation := range record.Invocations {
		invocation.Runs = witness.getRuns(invocation.ID)
	}
	for _, queued := range record.Queued {
		queued.Runs = witness.getRuns(queued.ID)
	}
	for _, order := range record.Orders {
		order.Calls = witness.getRuns(order.ID)
	}
	return record, nil
}

func (s *runState) recordHistory(ctx context.Context, witnessAddress string) (*history.History, error) {
	s.functions = listFunctions(s.runName, s.options.StateMB, witnessAddress)
	status, err := s.cluster.GetStatus(ctx)
	if status.IsMembershipUnknown {
		err = errors.New(api.MembershipUnknownProblem)
	}
	if err != nil {
		return nil, fmt.Errorf("read cluster status: %w", err)
	}
	retention := time.Duration(status.ResultRetentionMs) * time.Millisecond
	if err := errors.Join(s.checkLocalCluster(), checkRetention(retention, s.options.MinDuration)); err != nil {
		return nil, err
	}
	ctx, cancel := limitToRetention(ctx, retention)
	defer cancel()
	deploys, err := newDeployLoop(ctx, s)
	if err != nil {
		return nil, err
	}
	defer deploys.deployer.Close()
	var buyerOrders [][]*history.Order
	var operator *releaseOperator
	// The releases whose upgrade needs a restart do not keep the promise about calls.
	if witnessAddress != "" && !s.options.UpgradesByRestart {
		if err := s.deployShop(ctx, witnessAddress); err != nil {
			return nil, err
		}
		if operator, err = newReleaseOperator(ctx, s, witnessAddress); err != nil {
			return nil, err
		}
		buyerOrders = make([][]*history.Order, max(1, s.options.ClientCount/clientsPerBuyer))
	}
	s.faultCaller = newCaller(s, s.options.ClientCount+1)

	// Requests in flight when the load ends run to their end, so they use ctx and not loadCtx.
	loadCtx, stopLoad := context.WithCancel(ctx)
	var load sync.WaitGroup
	load.Go(func() { deploys.deployRepeatedly(ctx, loadCtx) })
	load.Go(func() { s.originReads.readRepeatedly(loadCtx) })
	limiter := rate.NewLimiter(rate.Limit(s.options.MaxRate), s.options.ClientCount)
	callers := make([]*caller, s.options.ClientCount)
	for index := range callers {
		callers[index] = newCaller(s, index)
		load.Go(func() {
			for limiter.Wait(loadCtx) == nil {
				callers[index].invokeOnce(ctx)
			}
		})
	}
	for index := range buyerOrders {
		load.Go(func() { buyerOrders[index] = s.placeOrders(ctx, loadCtx, index) })
	}
	var queued []*history.QueuedInvocation
	var payloads []*history.PayloadInvocation
	if operator != nil {
		load.Go(func() { payloads = s.sendPayloads(ctx, loadCtx) })
		load.Go(func() { queued = operator.runRounds(ctx, loadCtx) })
	}
	record := &history.History{
		BeganAt: s.origin, Seed: s.options.Seed, StateMB: s.options.StateMB, HasWitness: witnessAddress != "", HasOutsideFaults: s.options.Cluster == nil,
		Limits: s.listLimits(status), Faults: s.runUntilDone(ctx),
	}
	stopLoad()
	load.Wait()
	record.Duration, record.Orders, record.Queued = s.getElapsed(), slices.Concat(buyerOrders...), queued

	fmt.Fprintf(s.options.Progress, "%6.1f s  reading the final state of %d invocations\n", record.Duration.Seconds(), s.invocationCount.Load())
	record.Payloads = payloads
	load.Go(func() { s.readPayloads(ctx, payloads) })
	for _, caller := range append(callers, deploys.caller, s.faultCaller) {
		load.Go(func() { caller.readStates(ctx, caller.invocations) })
		record.Invocations = append(record.Invocations, caller.invocations...)
	}
	load.Wait()
	record.Deploys = deploys.deploys
	s.originReads.completeDeploys(ctx, record.Deploys, serviceTimeout)
	// A fault that failed may have left its node stopped.
	if err := s.checkNodesRunning(); err != nil && !hasFailedFault(record.Faults) {
		record.ExitError = err.Error()
	}
	return record, context.Cause(ctx)
}

func (s *runState) listLimits(status api.Status) history.Limits {
	limits := history.Limits{ByHost: map[string]int{}, ByFunction: map[string]int{}}
	for _, function := range s.functions {
		limits.ByFunction[function.Name] = function.MaxConcurrency
	}
	for _, node := range status.Nodes {
		limits.ByHost[node.Name] = int(node.Slots)
	}
	return limits
}

func hasFailedFault(faults []history.Fault) bool {
	return len(faults) > 0 && faults[len(faults)-1].Error != ""
}

// runUntilDone injects the faults and then waits for the minimum duration and invocation count.
func (s *runState) runUntilDone(ctx context.Context) (faults []history.Fault) {
	end := time.Now().Add(s.options.MinDuration)
	if cluster := s.options.Cluster; cluster != nil {
		plan := planFaults(s.options.Seed, s.options.FaultCount, s.options.FaultKinds, cluster.ListNodes())
		if s.options.UpgradeBinary != "" {
			plan = append(planUpgrade(s.options, cluster.ListNodes()), plan...)
		}
		faults = s.injectFaults(ctx, plan)
	}
	if hasFailedFault(faults) {
		return faults
	}
	for probe.Sleep(ctx, faultInterval) && (time.Now().Before(end) || s.invocationCount.Load() < int64(s.options.MinInvocationCount)) {
		fmt.Fprintf(s.options.Progress, "%6.1f s  %d invocations so far\n", s.getElapsed().Seconds(), s.invocationCount.Load())
	}
	return faults
}
