package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/examples"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

const (
	// Each run's seed owns this many state seeds: one for each main function, and the rest for deploys under load.
	stateSeedsPerRun = 64
	maxFunctionCount = 32
	// Tail functions have their own range of state seeds, so they serve every run.
	firstTailSeed    = maxSeed * stateSeedsPerRun
	smallTailStateMB = 1
	// The tail has the code of the first tailExampleCount main functions, so one tail serves runs with and without searches.
	tailExampleCount = 3
	// timeoutMargin is added to the load's duration and hold to give the functions' timeout.
	timeoutMargin = 2 * time.Minute
)

func countTailFunctions(s report.Settings) int {
	return max(0, s.VersionCount-len(s.Functions))
}

// listFunctions returns the main functions and then the tail, most popular first. A name identifies
// the function's state, so the cluster's function list shows what is already deployed.
func listFunctions(s report.Settings) []workload.Function {
	var functions []workload.Function
	for index, exampleName := range s.Functions {
		example, _ := examples.Find(exampleName) // ValidateSettings has checked the name.
		function := workload.Function{
			Name: fmt.Sprintf("%s-%s-%d-%d", s.Profile, exampleName, s.Seed, index), Example: example,
			Seed: s.Seed*stateSeedsPerRun + uint64(index), StateMB: s.StateMB,
			Timeout: min(s.LeadIn+s.Duration+s.Hold+timeoutMargin, api.MaxTimeout), NoPreseed: !s.Preseed, NoReuse: !s.Reuse,
		}
		if s.Warmup {
			function.WarmupEvent = &workload.Event{HoldMs: 1, ScanPages: getScanPageCount(s)}
		}
		functions = append(functions, function)
	}
	tailCount := countTailFunctions(s)
	for rank := range tailCount {
		// The large versions are spread evenly over the ranks.
		stateMB := smallTailStateMB
		if (rank+1)*s.LargeTailCount/tailCount > rank*s.LargeTailCount/tailCount {
			stateMB = s.StateMB
		}
		example, _ := examples.Find(s.Functions[rank%min(len(s.Functions), tailExampleCount)])
		functions = append(functions, workload.Function{
			Name: fmt.Sprintf("tail-%d-%s-%dmb", rank, example.Name, stateMB), Example: example, Seed: firstTailSeed + uint64(rank), StateMB: stateMB,
			Timeout: api.MaxTimeout,
		})
	}
	return functions
}

// listReplacements returns the versions of the first main function that are deployed under load, in order.
func listReplacements(s report.Settings) []workload.Function {
	replacements := slices.Repeat(listFunctions(s)[:1], s.DeployCount)
	if s.HasRelease {
		replacements = listFunctions(s)[:1]
	}
	for index := range replacements {
		replacements[index].Seed += uint64(maxFunctionCount + index)
	}
	return replacements
}

// Deploy deploys those of this part's functions that the cluster lacks, parallelCount at a time.
// After an interruption it resumes where it stopped.
func Deploy(ctx context.Context, options Options, parallelCount int) error {
	cluster, err := options.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	deployer, err := workload.NewDeployer(cluster)
	if err != nil {
		return err
	}
	defer deployer.Close()
	// One of thousands of deploys may exhaust the client's tries, so only a pass that deploys nothing is final.
	for previousCount := math.MaxInt; ; {
		deployed, listErr := listCurrentVersions(ctx, cluster)
		missing := slices.DeleteFunc(selectPart(listFunctions(options.Settings), options.Part, options.PartCount), func(function workload.Function) bool {
			_, ok := deployed[function.Name]
			return ok
		})
		if listErr != nil || len(missing) >= previousCount {
			return cmp.Or(err, listErr)
		}
		if err != nil {
			fmt.Fprintln(options.Progress, err)
		}
		if err = deployUntilError(ctx, deployer, missing, parallelCount, options.Progress); err == nil {
			return nil
		}
		previousCount = len(missing)
	}
}

// deployUntilError begins no deploy after one has failed, and lets those in flight finish.
func deployUntilError(ctx context.Context, deployer *workload.Deployer, functions []workload.Function, parallelCount int, progress io.Writer) error {
	bar := newProgressBar(progress, len(functions), "Deploying")
	defer bar.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCount)
	for _, function := range functions {
		group.Go(func() error {
			if groupCtx.Err() != nil {
				return groupCtx.Err()
			}
			if _, err := deployer.Deploy(ctx, function); err != nil {
				return err
			}
			return bar.Add(1)
		})
	}
	return group.Wait()
}

func listCurrentVersions(ctx context.Context, cluster *client.Client) (map[string]api.Version, error) {
	versions, err := cluster.ListFunctions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list functions: %w", err)
	}
	byFunction := make(map[string]api.Version, len(versions))
	for _, version := range versions {
		byFunction[version.Function] = version
	}
	return byFunction, nil
}
