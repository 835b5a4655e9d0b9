package verify

import (
	"context"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/workload"
	"github.com/burst-runtime/burst/internal/verify/history"
)

const (
	// functionTimeout is far above any hold and pause, so every function error is the platform's fault.
	functionTimeout = 5 * time.Minute
	// cappedConcurrency is low enough that the load often reaches it.
	cappedConcurrency = 4
	deployTimeout     = 3 * time.Minute
	// reusedFunctionIndex is that of the function that reuses its sandboxes and has no cap.
	reusedFunctionIndex = 1
)

// listFunctions covers both runtimes, restores and reuse, preseeded and cold versions, and a cap.
func listFunctions(runName string, stateMB int, witnessAddress string) []workload.Function {
	functions := []workload.Function{
		{Example: examples.SeatHold, NoReuse: true, NoPreseed: true},
		reusedFunctionIndex: {Example: examples.Payment, WarmupEvent: &workload.Event{}},
		{Example: examples.SeatHold, MaxConcurrency: cappedConcurrency},
	}
	for index := range functions {
		function := &functions[index]
		function.Name = fmt.Sprintf("verify-%s-%d-%s", runName, index, function.Example.Name)
		function.StateMB, function.Timeout, function.WitnessAddress = stateMB, functionTimeout, witnessAddress
	}
	return functions
}

// deployLoop replaces the functions in turn, each time with new state.
type deployLoop struct {
	*runState
	deployer *workload.Deployer
	deploys  []history.Deploy
	// caller invokes right after each acknowledgement, when a stale version is most likely.
	caller *caller
}

// newDeployLoop deploys the first version of each function.
func newDeployLoop(ctx context.Context, s *runState) (*deployLoop, error) {
	deployer, err := workload.NewDeployer(s.cluster)
	if err != nil {
		return nil, err
	}
	if s.options.UpgradeBinary != "" {
		deployer.Send = s.deployWithClusterBinary
	}
	loop := &deployLoop{runState: s, deployer: deployer, caller: newCaller(s, s.options.ClientCount)}
	for range s.functions {
		if err := loop.deployNext(ctx); err != nil {
			deployer.Close()
			return nil, err
		}
	}
	return loop, nil
}

// deployRepeatedly starts deploys until loadCtx ends. A deploy may fail during a fault, and is recorded so.
func (l *deployLoop) deployRepeatedly(ctx, loadCtx context.Context) {
	for l.options.DeployInterval > 0 && probe.Sleep(loadCtx, l.options.DeployInterval) {
		_ = l.deployNext(ctx)
	}
}

func (l *deployLoop) deployNext(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, deployTimeout)
	defer cancel()
	function := l.functions[len(l.deploys)%len(l.functions)]
	function.Seed = uint64(l.origin.UnixMilli())*1000 + uint64(len(l.deploys))
	deploy := history.Deploy{Function: function.Name, Seed: function.Seed, Call: l.getElapsed(), IsUnderLoad: len(l.deploys) >= len(l.functions)}
	version, err := l.deployer.Deploy(ctx, function)
	deploy.Return = l.getElapsed()
	if err == nil {
		deploy.Version = version.Version
		l.caller.invokeEverywhere(ctx, function.Name)
		l.originReads.addVersion(ctx, version)
	} else {
		deploy.Error = err.Error()
	}
	l.deploys = append(l.deploys, deploy)
	l.finishedDeployCount.Add(1)
	return err
}
