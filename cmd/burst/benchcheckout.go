//go:build linux && amd64

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/internal/bench/checkout"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// checkoutRun holds the flags of `burst bench checkout`.
type checkoutRun struct {
	options                 checkout.Options
	target                  loadTarget
	cores, only, reportPath string
}

func newBenchCheckoutCommand() *cobra.Command {
	r := &checkoutRun{options: checkout.Options{Progress: os.Stderr}, target: loadTarget{options: localcluster.Options{Hosts: localcluster.DefaultHosts}}}
	command := &cobra.Command{
		Use:   "checkout --application DIR",
		Short: "A step of orders through four functions, Redis and HTTPS, beside the same handlers as warm servers",
		Long: `A step of orders through four functions, Redis and HTTPS, beside the same handlers as warm servers.

examples/checkout/build.sh builds the application. node, redis-server and redis-cli must be on PATH.
The cluster is a temporary one, or the local one in --dir. The exit status is not zero if an order failed or had a wrong outcome.`,
		RunE: func(command *cobra.Command, _ []string) error { return r.execute(command.Context()) },
	}
	flags, s := command.Flags(), &r.options.Settings
	flags.SortFlags = false
	flags.StringVar(&r.options.ApplicationDirectory, "application", "", "output `DIR` of examples/checkout/build.sh")
	flags.Uint64Var(&s.Seed, "seed", 0, "selects the orders and their send times (default: random)")
	flags.IntVar(&s.Rate, "rate", 400, "orders per second in the step")
	flags.DurationVar(&s.Duration, "duration", 10*time.Second, "length of the step")
	flags.DurationVar(&s.LeadIn, "lead-in", 5*time.Second, "time at 5 orders per second before the step")
	flags.DurationVar(&s.Recovery, "recovery", 3*time.Second, "time at 5 orders per second after the step")
	flags.DurationVar(&s.FloorWarmup, "floor-warmup", 10*time.Second, "time at --rate that warms the floor's servers")
	flags.IntVar(&s.RetryCount, "retries", 0, "further tries of a refused order, each sent at once")
	flags.IntVar(&s.BystanderRate, "bystander-rate", 0, "requests per second to another function during the step")
	flags.Float64Var(&s.CrashFraction, "crash-at", 0, "fraction of the step after which the host with the most sandboxes is killed; 0 means never")
	flags.BoolVar(&s.ConnectsPerCall, "connect-per-call", false, "open a new Redis connection for each seat hold")
	flags.StringArrayVar(&r.options.DeployFlags, "deploy-flag", nil, "further burst deploy flag for one package, as `PACKAGE:FLAG`, such as shop:--no-reuse")
	flags.StringVar(&r.cores, "cores", "", "confine the benchmark and all that it starts to a `LIST` of CPUs, such as 0-15")
	flags.StringVar(&r.only, "only", "", "measure only one `SIDE`: cluster or floor")
	r.target.addFlags(flags)
	flags.Lookup("slots").Usage = `slots of each host of the temporary cluster (default: that of "burst node")`
	flags.StringVar(&r.reportPath, "report", "", "also write the report as JSON to `FILE`")
	return command
}

func (r *checkoutRun) execute(ctx context.Context) error {
	if r.cores != "" {
		return restartOnCores(r.cores)
	}
	if !slices.Contains([]string{"", "cluster", "floor"}, r.only) {
		return fmt.Errorf("--only %q must be cluster or floor", r.only)
	}
	r.options.Settings.Seed = chooseSeed(r.options.Settings.Seed)
	report, err := checkout.NewReport(r.options)
	if err := errors.Join(r.options.Settings.Validate(), err); err != nil {
		return err
	}
	debug.SetGCPercent(generatorGCPercent)
	if r.only != "floor" {
		if report.Cluster, err = r.measureCluster(ctx); err != nil {
			return err
		}
	}
	if r.only != "cluster" {
		if report.Floor, err = checkout.MeasureFloor(ctx, r.options); err != nil {
			return err
		}
	}
	writeReport := report.WriteText
	if isJSONOutput {
		writeReport = report.WriteJSON
	}
	return errors.Join(writeReport(getDataOutput()), writeFileIfNamed(r.reportPath, report.WriteJSON), report.GetViolation())
}

func (r *checkoutRun) measureCluster(ctx context.Context) (_ *checkout.Result, err error) {
	// Redis and the provider listen on loopback, so a remote cluster cannot reach them.
	r.target.isAlwaysTemporary = r.target.directory == ""
	if _, err := r.target.open(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.target.close(ctx)) }()
	r.options.Cluster, r.options.KillHost = r.target.cluster, r.target.killNode
	return checkout.MeasureCluster(ctx, r.options)
}

// restartOnCores replaces this process, because Go counts its CPUs when it starts.
func restartOnCores(cores string) error {
	taskset, lookErr := exec.LookPath("taskset")
	executable, err := os.Executable()
	if err := errors.Join(lookErr, err); err != nil {
		return err
	}
	return syscall.Exec(taskset, slices.Concat([]string{taskset, "--cpu-list", cores, executable}, os.Args[1:], []string{"--cores="}), os.Environ())
}
