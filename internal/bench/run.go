package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

// Options configures Deploy and Run.
type Options struct {
	// Settings must have passed ValidateSettings.
	Settings report.Settings
	Gateways []string
	Token    string
	// IsLocal says that every node runs on this machine and shares its clock and its CPU.
	IsLocal bool
	// KillHost, if set, is called with the busiest chunk server CrashAt after the main traffic begins, or in
	// the replace profile with every host in turn. In the national profile it removes that host's whole zone.
	KillHost func(ctx context.Context, host api.Node) error
	CrashAt  time.Duration
	// JoinHosts, if set, starts Settings.JoiningHostCount empty hosts.
	JoinHosts func(context.Context) error
	// Part, from 1 to PartCount, selects this process's share. Part 1 also observes the cluster.
	Part, PartCount int
	// StartAt is the cluster time at which the main traffic begins. Zero means as soon as possible.
	StartAt time.Time
	// EarliestStart is a local time before which the main traffic does not begin, unless StartAt is set.
	EarliestStart time.Time
	// EarlierOriginReads holds, by version ID, the bytes that the origin sent before the benchmark itself emptied the hosts' caches.
	EarlierOriginReads map[string]uint64
	// Progress receives messages for the user.
	Progress io.Writer
}

func (o Options) newClient() (*client.Client, error) {
	return client.New(client.Config{Endpoints: o.Gateways, Token: o.Token})
}

// Run sends this part of the load to functions that Deploy has deployed. An error means that the
// benchmark could not run; violations are in the recording.
func Run(ctx context.Context, options Options) (report.Recording, error) {
	cluster, err := options.newClient()
	if err != nil {
		return report.Recording{}, err
	}
	defer cluster.Close()
	status, err := cluster.GetStatus(ctx)
	if status.IsMembershipUnknown {
		err = errors.New(api.MembershipUnknownProblem)
	}
	if err != nil {
		return report.Recording{}, fmt.Errorf("read cluster status: %w", err)
	}
	if err := checkZones(options, status); err != nil {
		return report.Recording{}, err
	}
	slotCount := 0
	for _, node := range status.Nodes {
		slotCount += int(node.Slots)
	}
	options.Settings = resolveSettings(options.Settings, slotCount)
	targets, versions, err := findTargets(ctx, cluster, options.Settings)
	if err != nil {
		return report.Recording{}, err
	}
	g := &generator{
		settings: options.Settings, targets: targets, sharesClock: options.IsLocal,
		arrivals: selectPart(buildSchedule(options.Settings), options.Part, options.PartCount),
	}
	if len(g.arrivals) == 0 {
		return report.Recording{}, fmt.Errorf("part %d of %d has no invocation to send", options.Part, options.PartCount)
	}
	g.prepareOracles()
	if g.pool, err = probe.Open(ctx, options.Gateways, options.Token, min(len(g.arrivals), 2*slotCount/options.PartCount)); err != nil {
		return report.Recording{}, err
	}
	defer g.pool.Close()
	if options.Settings.Profile == report.ProfileNational {
		balancerCtx, stopBalancer := context.WithCancel(ctx)
		defer stopBalancer()
		go g.pool.BalanceByHealth(balancerCtx)
	}
	var recording report.Recording
	if options.Part == 1 {
		recording, err = recordObservedLoad(ctx, g, &observer{options: options, cluster: cluster, scraper: newScraper(status.Nodes), versions: versions})
	} else {
		recording, err = recordLoad(ctx, options, g, func(context.Context, time.Time) {})
	}
	if err != nil {
		return recording, err
	}
	// The replays follow the last scrape, so their cost is not charged to the starts.
	recording.ReplayCount = g.replayResults(ctx)
	recording.ChangedCount, recording.Evidence = int(g.changedCount.Load()), g.evidence
	return recording, ctx.Err()
}

func findTargets(ctx context.Context, cluster *client.Client, settings report.Settings) ([]*target, []api.Version, error) {
	deployed, err := listCurrentVersions(ctx, cluster)
	if err != nil {
		return nil, nil, err
	}
	var targets []*target
	var versions []api.Version
	for _, function := range listFunctions(settings) {
		version, ok := deployed[function.Name]
		if !ok {
			return nil, nil, fmt.Errorf("function %s is not deployed: run the same command with --deploy-only first", function.Name)
		}
		targets = append(targets, &target{name: function.Name, example: function.Example.Name, versionID: version.Version, oracle: function.NewOracle()})
		versions = append(versions, version)
	}
	if settings.DeployCount > 0 || settings.HasRelease {
		if history, err := cluster.ListVersions(ctx, targets[0].name); err == nil && len(history) > 1 {
			return nil, nil, fmt.Errorf("an earlier run with --seed %d has replaced %s: use a new seed", settings.Seed, targets[0].name)
		}
		targets[0].replacements = map[uint64]*workload.Oracle{}
		for _, function := range listReplacements(settings) {
			targets[0].replacements[function.Seed] = function.NewOracle()
		}
	}
	return targets, versions, nil
}

func recordObservedLoad(ctx context.Context, g *generator, o *observer) (recording report.Recording, err error) {
	if o.deployer, err = workload.NewDeployer(o.cluster); err != nil {
		return recording, err
	}
	defer o.deployer.Close()
	defer o.scraper.httpClient.CloseIdleConnections()
	if o.options.Settings.HasRelease {
		if err := o.stageRelease(ctx); err != nil {
			return recording, err
		}
	}
	if recording, err = recordLoad(ctx, o.options, g, o.observeLoad); err != nil {
		return recording, err
	}
	o.options.Gateways = g.pool.ListHealthyGateways()
	if o.cluster, err = o.options.newClient(); err != nil {
		return recording, err
	}
	defer o.cluster.Close()
	machineCPUSeconds := recording.Observations.Usage.MachineCPUSeconds
	recording.Observations = o.finish(ctx, g.start)
	recording.Observations.Usage.MachineCPUSeconds = machineCPUSeconds
	return recording, nil
}

// recordLoad runs the generator, with observe beside it.
func recordLoad(ctx context.Context, options Options, g *generator, observe func(context.Context, time.Time)) (report.Recording, error) {
	clockError, err := g.setStart(ctx, options)
	if err != nil {
		return report.Recording{}, err
	}
	machineCPUBefore, processCPUBefore := readCPUSeconds()
	var tasks sync.WaitGroup
	progressCtx, stopProgress := context.WithCancel(ctx)
	tasks.Go(func() { observe(ctx, g.start) })
	tasks.Go(func() { g.showProgress(progressCtx, options.Progress) })
	g.sendAll(ctx)
	stopProgress()
	tasks.Wait()
	machineCPUAfter, processCPUAfter := readCPUSeconds()

	recording := report.Recording{
		Settings: options.Settings, StartUnixNs: options.StartAt.UnixNano(), Samples: g.samples,
		Generator: report.Generator{
			Part: options.Part, PartCount: options.PartCount, Hardware: DescribeHardware(),
			CPUSeconds: processCPUAfter - processCPUBefore, ClockErrorMs: report.ToMilliseconds(clockError),
		},
	}
	if options.StartAt.IsZero() {
		recording.StartUnixNs = g.start.Add(g.clockOffset).UnixNano()
	}
	if options.IsLocal {
		recording.Observations.Usage.MachineCPUSeconds = machineCPUAfter - machineCPUBefore - recording.Generator.CPUSeconds
	}
	return recording, ctx.Err()
}

// setStart fixes the local time of offset zero and returns the error bound of the clock estimate.
func (g *generator) setStart(ctx context.Context, options Options) (clockError time.Duration, err error) {
	leadIn := max(-g.arrivals[0].at, 2*baselineScrapeLead)
	if !options.StartAt.IsZero() {
		// A fresh estimate leaves no time for the clocks to drift apart.
		sleepUntil(ctx, options.StartAt.Add(-leadIn-2*time.Second))
	}
	if !options.IsLocal {
		var roundTrip time.Duration
		if g.clockOffset, roundTrip, err = g.pool.EstimateClockOffset(ctx); err != nil {
			return 0, err
		}
		clockError = roundTrip / 2
	}
	now := time.Now()
	g.start = now.Add(max(leadIn, options.EarliestStart.Sub(now)))
	if delay := g.start.Sub(options.EarliestStart); !options.EarliestStart.IsZero() && options.StartAt.IsZero() && delay > baselineScrapeLead {
		fmt.Fprintf(options.Progress, "Warning: the generator's setup delays the load by %s\n", delay.Round(time.Millisecond))
	}
	if !options.StartAt.IsZero() {
		available := options.StartAt.Sub(now) - g.clockOffset
		if available < leadIn {
			return 0, fmt.Errorf("--start-at is %s away after setup, and the profile needs %s before it", available.Round(time.Millisecond), leadIn)
		}
		g.start = now.Add(available)
	}
	g.idPrefix = fmt.Sprintf("%s-%d-", strconv.FormatInt(now.UnixMilli(), 36), options.Part)
	return clockError, nil
}
