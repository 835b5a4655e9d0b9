//go:build linux && amd64

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/examples/heap"
	"github.com/burst-runtime/burst/internal/bench"
	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// generatorGCPercent trades memory for fewer collections in the load generator, where each one adds lag.
const generatorGCPercent = 400

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a benchmark profile and check every answer",
		Long: `Run a benchmark profile and check every answer.

With BURST_ENDPOINT set, the load goes to that cluster. With --dir, it goes to the local cluster
that runs there. Otherwise a temporary local cluster is started for the run.

The exit status is not zero if a promise was violated. A missed goal is only reported.`,
	}
	for _, profile := range bench.ListProfiles() {
		run := newBenchRun(profile)
		profileCommand := &cobra.Command{
			Use: profile.Settings.Profile, Short: profile.Summary,
			RunE: func(command *cobra.Command, _ []string) error { return run.execute(command.Context()) },
		}
		profileCommand.Flags().SortFlags = false
		run.addFlags(profileCommand.Flags())
		command.AddCommand(profileCommand)
	}
	command.AddCommand(newBenchCheckoutCommand(), newBenchMergeCommand())
	return command
}

// benchRun holds the flags of one profile.
type benchRun struct {
	settings            report.Settings
	target              loadTarget
	output              reportOutput
	crashFraction       float64
	killCommand         string
	national            nationalRun
	isDeployOnly        bool
	parallelDeployCount int
	part                string
	startAt             unixTime
	recordingPath       string
}

func newBenchRun(profile bench.Profile) *benchRun {
	return &benchRun{
		settings: profile.Settings, crashFraction: profile.CrashFraction, parallelDeployCount: 8, part: "1/1",
		target: loadTarget{options: localcluster.Options{
			Hosts: profile.HostCount, HostCores: profile.HostCores, CoreCount: profile.ControlCoreCount,
			Zones: profile.ZoneCount, Stores: 2 * profile.ZoneCount, Schedulers: profile.ZoneCount, Gateways: profile.ZoneCount,
		}},
	}
}

func (r *benchRun) addFlags(flags *pflag.FlagSet) {
	s := &r.settings
	flags.Uint64Var(&s.Seed, "seed", 0, "selects the functions' state, the keys and the send times (default: random)")
	flags.IntVar(&s.StartCount, "starts", s.StartCount, "invocations in the measured load; 0 derives them from the cluster's slots")
	flags.DurationVar(&s.Duration, "duration", s.Duration, "time over which they are sent")
	flags.DurationVar(&s.Hold, "hold", s.Hold, "time that each handler stays busy (in a burst, 0 means the duration plus 1s)")
	flags.IntVar(&s.StateMB, "state-mb", s.StateMB, "state of each function, in MiB")
	flags.StringSliceVar(&s.Functions, "functions", s.Functions, "example functions to call")
	flags.BoolFunc("search", "call the functions that read 1,000 to 10,000 scattered records: "+strings.Join(heap.SearchNames, ","), func(text string) error {
		isSearch, err := strconv.ParseBool(text)
		if isSearch {
			s.Functions = heap.SearchNames
		}
		return err
	})
	flags.IntVar(&s.RunningCount, "running", s.RunningCount, "invocations that already run when the load begins")
	flags.DurationVar(&s.LeadIn, "lead-in", s.LeadIn, "time for which they have been running")
	flags.IntVar(&s.EventBytes, "event-bytes", s.EventBytes, "pad each event to this size")
	flags.BoolVar(&s.Warmup, "warmup", s.Warmup, "deploy with a warm-up event")
	flags.BoolVar(&s.Preseed, "preseed", s.Preseed, "let the deploy preseed hosts")
	flags.BoolVar(&s.Reuse, "reuse", s.Reuse, "let invocations reuse idle sandboxes")
	switch s.Profile {
	case report.ProfileBurst:
		flags.BoolVar(&s.HasRelease, "release", false, "stage a version of the first function; during the load, give it 5%, promote it and roll it back")
	case report.ProfileOnsale:
		flags.IntVar(&s.VersionCount, "versions", s.VersionCount, "live versions, including the long tail")
		flags.IntVar(&s.LargeTailCount, "large-versions", s.LargeTailCount, "long-tail versions with --state-mb of state; the others have 1 MiB")
		flags.IntVar(&s.TailRate, "tail-rate", s.TailRate, "long-tail invocations per second")
		flags.Float64Var(&s.DeployFraction, "deploy-at", s.DeployFraction, "fraction of the duration after which the deploy begins; negative for the lead-in")
	case report.ProfileNational:
		r.addNationalFlags(flags)
	case report.ProfileMixed:
		flags.IntVar(&s.VersionCount, "versions", s.VersionCount, "live versions; those beyond --functions have 1 MiB of state")
	case report.ProfileFresh:
		flags.DurationVar(&s.Silence, "silence", s.Silence, "time from the last deploy's acknowledgement to the load, unless --start-at is set")
	case report.ProfileSilent:
		flags.DurationVar(&s.Silence, "silence", s.Silence, "time from the deploy to the load, unless --start-at is set")
		flags.IntVar(&s.VersionCount, "versions", s.VersionCount, "live versions; those beyond --functions get no traffic, and compete for the disks")
		flags.IntVar(&s.LargeTailCount, "large-versions", s.LargeTailCount, "of those, the ones with --state-mb of state; the others have 1 MiB")
	case report.ProfileRateOverload:
		flags.IntVar(&s.Capacity, "capacity", s.Capacity, "invocations per second that the cluster completes in the sustained profile with --reuse")
		flags.IntVar(&s.RetryCount, "retries", s.RetryCount, "further tries of a refused invocation, each sent at once")
	case report.ProfileCompute:
		flags.DurationVar(&s.Spin, "spin", s.Spin, "CPU time of each handler")
	case report.ProfileRedeploy:
		flags.IntVar(&s.DeployCount, "deploys", s.DeployCount, "deploys during the load")
	case report.ProfileBroadcast:
		flags.IntVar(&s.WorkingSetMB, "working-set-mb", s.WorkingSetMB, "size of the working set on the wire")
	}
	flags.Float64Var(&r.crashFraction, "crash-at", r.crashFraction, "fraction of the duration after which the busiest chunk server is killed; 0 means never")
	flags.StringVar(&r.killCommand, "kill-command", "", "shell command that kills the host $BURST_NODE at $BURST_NODE_URL, or for national its zone $BURST_ZONE, in a remote cluster")
	flags.IntVar(&s.LinkMbit, "link-mbit", s.LinkMbit, "link cap of each node: applied to a temporary cluster, and only reported for another")
	r.target.addFlags(flags)
	flags.BoolVar(&r.isDeployOnly, "deploy-only", false, "deploy the functions that the cluster lacks, and send no load")
	flags.IntVar(&r.parallelDeployCount, "parallel-deploys", r.parallelDeployCount, "deploys in flight at once")
	flags.StringVar(&r.part, "part", r.part, "do share `I/N` of the work; all parts need the same flags and --seed")
	flags.Var(&r.startAt, "start-at", "Unix time, in seconds, at which the measured load begins")
	flags.StringVar(&r.recordingPath, "record", "", "write every sample to `FILE`, for burst bench merge")
	r.output.addFlags(flags)
}

// buildOptions checks the flags. The result lacks the cluster's address.
func (r *benchRun) buildOptions() (bench.Options, error) {
	options := bench.Options{
		Settings: r.settings, StartAt: time.Time(r.startAt), Progress: os.Stderr,
		CrashAt: time.Duration(r.crashFraction * float64(r.settings.Duration)),
	}
	_, err := fmt.Sscanf(r.part, "%d/%d", &options.Part, &options.PartCount)
	switch isSplit := options.PartCount > 1; {
	case err != nil || options.Part < 1 || options.Part > options.PartCount:
		return options, fmt.Errorf("--part %q must be I/N with 1 <= I <= N", r.part)
	case (isSplit || r.isDeployOnly) && (r.settings.Seed == 0 || r.target.isTemporary()):
		return options, errors.New("--part and --deploy-only need --seed, and a cluster in BURST_ENDPOINT or --dir")
	case isSplit && !r.isDeployOnly && (options.StartAt.IsZero() || r.recordingPath == ""):
		return options, errors.New("--part needs --start-at and --record")
	case r.crashFraction < 0 || r.crashFraction > 1:
		return options, fmt.Errorf("--crash-at %g must be between 0 and 1", r.crashFraction)
	case r.parallelDeployCount < 1 || r.target.options.Hosts < 1:
		return options, fmt.Errorf("--parallel-deploys %d and --hosts %d must be at least 1", r.parallelDeployCount, r.target.options.Hosts)
	}
	if r.settings.Profile == report.ProfileNational {
		if err := r.validateNationalFlags(); err != nil {
			return options, err
		}
	}
	options.Settings.Seed = chooseSeed(r.settings.Seed)
	return options, bench.ValidateSettings(options.Settings)
}

func chooseSeed(seed uint64) uint64 {
	if seed == 0 {
		return 1 + rand.Uint64N(1e9)
	}
	return seed
}

func (r *benchRun) execute(ctx context.Context) (err error) {
	options, err := r.buildOptions()
	if err != nil {
		return err
	}
	if cluster := &r.target.options; r.target.isTemporary() {
		if cluster.LinkMbit = r.settings.LinkMbit; cluster.Slots == 0 {
			cluster.Slots = bench.CountSlotsPerHost(r.settings, cluster.Hosts)
		}
		cluster.Hosts += r.settings.JoiningHostCount
		if err := bench.CheckLimits(cluster.Hosts, cluster.Slots, cluster.Hosts*cluster.Slots <= maxCgroupCount); err != nil {
			return err
		}
	}
	config, err := r.target.open(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.target.close(ctx)) }()
	options.Gateways, options.Token, options.IsLocal = config.Endpoints, config.Token, r.target.cluster != nil
	options.KillHost = r.selectKillHost()
	if err := r.prepareJoin(ctx, &options); err != nil {
		return err
	}

	if r.isDeployOnly || options.PartCount == 1 {
		if err := bench.Deploy(ctx, options, r.parallelDeployCount); err != nil || r.isDeployOnly {
			return err
		}
	}
	// A cluster that has served before holds the interpreter's chunks.
	if profile := r.settings.Profile; r.target.directory != "" && options.PartCount == 1 && (profile == report.ProfileCold || profile == report.ProfileBroadcast) {
		if options.EarlierOriginReads, err = bench.ReadEarlierOriginReads(ctx, options); err != nil {
			return err
		}
		if err := r.target.cluster.DropCaches(ctx); err != nil {
			return err
		}
	}
	if r.settings.Profile == report.ProfileFresh {
		options.EarliestStart = time.Now().Add(r.settings.Silence)
	} else if r.settings.Silence > 0 && options.StartAt.IsZero() {
		printNotice("Waiting for %s of silence", r.settings.Silence)
		if probe.Sleep(ctx, r.settings.Silence) && r.target.cluster != nil {
			if err := r.target.cluster.DropPageCache(); err != nil {
				return err
			}
		}
	}
	debug.SetGCPercent(generatorGCPercent)
	recording, err := bench.Run(ctx, options)
	if err != nil {
		return err
	}
	if err := writeFileIfNamed(r.recordingPath, recording.Write); err != nil || options.PartCount > 1 {
		return err
	}
	return r.output.write(recording)
}

func (r *benchRun) selectKillHost() func(context.Context, api.Node) error {
	switch {
	case r.crashFraction == 0:
		return nil
	case r.killCommand != "":
		return func(ctx context.Context, host api.Node) error {
			return runShellCommand(ctx, r.killCommand, "BURST_NODE="+host.Name, "BURST_NODE_URL="+host.URL, "BURST_ZONE="+host.Zone)
		}
	case r.target.cluster != nil && r.settings.Profile == report.ProfileReplace:
		return r.target.replaceNode
	case r.target.cluster != nil && r.settings.Profile == report.ProfileNational:
		return r.loseZone
	case r.target.cluster != nil:
		return r.target.killNode
	}
	return nil
}

func newBenchMergeCommand() *cobra.Command {
	var output reportOutput
	var crashTime unixTime
	var isCrashSilent bool
	command := &cobra.Command{
		Use: "merge FILE...", Short: "Build one report from the recordings of all parts of a run",
		RunE: func(_ *cobra.Command, paths []string) error {
			recordings := make([]report.Recording, len(paths))
			for index, path := range paths {
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				recordings[index], err = report.ReadRecording(file)
				if err := errors.Join(err, file.Close()); err != nil {
					return fmt.Errorf("read %s: %w", path, err)
				}
				if !time.Time(crashTime).IsZero() {
					recordings[index].SetOutsideCrash(time.Time(crashTime), isCrashSilent)
				}
			}
			return output.write(recordings...)
		},
	}
	command.Flags().Var(&crashTime, "crash-time", "Unix time, in seconds, of a host crash that was caused from outside")
	command.Flags().BoolVar(&isCrashSilent, "silent-crash", false, "the whole machine was lost at --crash-time, so the rerun goal is 3 s instead of 300 ms")
	output.addFlags(command.Flags())
	return command
}

// reportOutput holds the flags that say where a benchmark report goes.
type reportOutput struct {
	ignoreTiming, hasBreakdown bool
	jsonPath, plotPath         string
}

func (o *reportOutput) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.jsonPath, "report", "", "also write the report as JSON to `FILE`")
	flags.StringVar(&o.plotPath, "plot", "", "write a plot of latency over time to an SVG `FILE`")
	flags.BoolVar(&o.hasBreakdown, "breakdown", false, "also print each phase of an invocation, the slowest 1%, the hosts' progress and the nodes' stages")
	flags.BoolVar(&o.ignoreTiming, "ignore-timing", false, "report the 50 ms and 300 ms promises without failing on them")
}

// write returns an error if the report shows a violation.
func (o *reportOutput) write(recordings ...report.Recording) error {
	merged, err := report.Build(recordings...)
	if err != nil {
		return err
	}
	if isJSONOutput {
		err = merged.WriteJSON(getDataOutput())
	} else {
		err = merged.WriteText(getDataOutput(), o.hasBreakdown)
	}
	return errors.Join(err, writeFileIfNamed(o.jsonPath, merged.WriteJSON), writeFileIfNamed(o.plotPath, merged.WriteSVG), merged.GetViolation(o.ignoreTiming))
}

func writeFileIfNamed(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// unixTime is a flag that holds seconds since 1970, with an optional fraction.
type unixTime time.Time

func (t *unixTime) String() string { return "" }

func (t *unixTime) Type() string { return "TIME" }

func (t *unixTime) Set(text string) error {
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return errors.New("expected Unix time in seconds, as `date +%s` prints it")
	}
	*t = unixTime(time.UnixMilli(int64(seconds * 1000)))
	return nil
}
