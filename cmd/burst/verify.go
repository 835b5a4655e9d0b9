//go:build linux && amd64

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/verify"
	"github.com/burst-runtime/burst/internal/verify/history"
)

// verifyRun holds the flags of burst verify.
type verifyRun struct {
	options       verify.Options
	target        loadTarget
	historyPath   string
	ignoreTiming  bool
	upgrades      bool
	hasFaultCount bool
}

func newVerifyCommand() *cobra.Command {
	run := &verifyRun{target: loadTarget{options: localcluster.Options{Hosts: localcluster.DefaultHosts}}}
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the promises while nodes fail under load",
		Long: `Check the promises while nodes fail under load.

Concurrent clients invoke, retry and read while functions are redeployed and a seeded schedule of
faults hits every role, the stores' files and administrative requests. The recorded history is
then checked against each promise.

With BURST_ENDPOINT set, the load goes to that cluster for --duration, and the faults must come from
outside. With --dir, the local cluster that runs there is used. Otherwise a temporary one is started.`,
		RunE: func(command *cobra.Command, _ []string) error {
			var err error
			if run.options.FaultKinds, err = verify.SelectFaultKinds(run.options.FaultKinds); err != nil {
				return err
			}
			run.hasFaultCount = command.Flags().Changed("faults")
			return run.execute(command.Context())
		},
	}
	o, flags := &run.options, command.Flags()
	flags.SortFlags = false
	flags.Uint64Var(&o.Seed, "seed", 0, "selects the faults and the clients' choices (default: random)")
	flags.IntVar(&o.FaultCount, "faults", 0, "faults to inject into a local cluster (default: each kind once)")
	flags.StringSliceVar(&o.FaultKinds, "fault-kinds", []string{"*"}, "faults to draw from, as ROLE:ACTION with * as a wildcard; see docs/verification.md")
	flags.BoolVar(&run.upgrades, "upgrade", false, "before the faults, upgrade a local cluster to this executable, one node at a time, and finalize that")
	flags.BoolVar(&o.RollsBackUpgrade, "upgrade-and-roll-back", false, "the same, but roll each node back and upgrade it again before the upgrade is finalized")
	flags.BoolVar(&o.UpgradesByRestart, "upgrade-by-restart", false, "the same with all nodes at once, as releases up to 0.4 need")
	flags.IntVar(&o.MinInvocationCount, "invocations", 0, "go on until this many invocations were made")
	flags.DurationVar(&o.MinDuration, "duration", 30*time.Second, "go on for at least this long")
	flags.IntVar(&o.ClientCount, "clients", 64, "concurrent clients")
	flags.IntVar(&o.MaxRate, "rate", 500, "limit on new invocations per second")
	flags.IntVar(&o.StateMB, "state-mb", 16, "state of each function, in MiB")
	flags.DurationVar(&o.DeployInterval, "deploy-interval", 3*time.Second, "pause between deploys; 0 means none under load")
	flags.StringVar(&o.WitnessAddress, "witness", "", "`IP:PORT` of this machine that the hosts can reach (default: loopback for a local cluster, else no witness)")
	run.target.addFlags(flags)
	flags.StringVar(&run.historyPath, "history", "", "write the history to `FILE` as JSON lines")
	flags.BoolVar(&run.ignoreTiming, "ignore-timing", false, "report the rules that depend on timeouts without failing on them")
	return command
}

func (r *verifyRun) execute(ctx context.Context) (err error) {
	options := r.options
	options.Seed, options.Progress = chooseSeed(options.Seed), os.Stderr
	if err := options.Validate(); err != nil {
		return err
	}
	if r.upgrades || options.RollsBackUpgrade || options.UpgradesByRestart {
		if options.UpgradeBinary, err = os.Executable(); err != nil {
			return err
		}
	}
	// With all hosts the load fits; with one missing, some of it may be refused.
	if cluster := &r.target.options; cluster.Slots == 0 {
		cluster.Slots = (options.ClientCount+options.MaxRate/5)/max(cluster.Hosts, 1) + 1
	}
	r.target.options.GrowFromOneStore = verify.NeedsGrownCluster(options.FaultKinds)
	if options.ClientConfig, err = r.target.open(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.target.close(ctx)) }()
	if options.Cluster = r.target.cluster; options.Cluster != nil && options.WitnessAddress == "" {
		options.WitnessAddress = "127.0.0.1:0"
	}
	if options.FaultKinds, err = verify.RemoveUnfitFaultKinds(options.FaultKinds, options.Cluster); err != nil {
		return err
	}
	if !r.hasFaultCount {
		options.FaultCount = len(options.FaultKinds)
	}
	printNotice("Verifying with --seed %d", options.Seed)
	record, err := verify.Run(ctx, options)
	if err != nil {
		return err
	}
	summary := history.Check(record)
	if isJSONOutput {
		err = printJSON(summary)
	} else {
		err = summary.WriteText(getDataOutput())
	}
	if rules := summary.ListViolatedRules(r.ignoreTiming); len(rules) > 0 {
		err = errors.Join(err, fmt.Errorf("violated rules: %q", rules))
	}
	return errors.Join(err, writeFileIfNamed(r.historyPath, record.Write))
}
