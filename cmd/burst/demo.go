//go:build linux && amd64

package main

import (
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/burst-runtime/burst/internal/bench"
	"github.com/burst-runtime/burst/internal/bench/report"
)

// The demo's load leaves most of the machine free, so its latencies show the system and not a run queue.
const (
	demoDuration        = 5 * time.Second
	demoStartsPerCore   = 40
	demoMinHostCount    = 3
	demoMaxHostCount    = 8
	demoCoresPerHost    = 4
	demoBytesPerHost    = 1 << 30
	demoRunningFraction = 0.02
)

func newDemoCommand() *cobra.Command {
	run := newBenchRun(bench.GetProfile(report.ProfileBurst))
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a local cluster, deploy three functions, run a burst with a host crash, and report",
		RunE: func(command *cobra.Command, _ []string) error {
			coreCount := min(runtime.GOMAXPROCS(0), demoCoresPerHost*demoMaxHostCount)
			hostCount := max(demoMinHostCount, min(coreCount/demoCoresPerHost, int(bench.GetAvailableMemory()/demoBytesPerHost)))
			s := &run.settings
			s.StartCount, s.Duration = demoStartsPerCore*min(coreCount, demoCoresPerHost*hostCount), demoDuration
			s.RunningCount = int(demoRunningFraction * float64(s.StartCount))
			run.target.options.Hosts = hostCount
			run.target.isAlwaysTemporary, run.output.ignoreTiming = true, true

			printNotice("A Python, a Node.js and a Go function with %d MiB of state each take %d starts in %s, while the busiest host is killed.",
				s.StateMB, s.StartCount, s.Duration)
			return run.execute(command.Context())
		},
	}
	command.Flags().IntVar(&run.settings.StateMB, "state-mb", run.settings.StateMB, "state of each function, in MiB")
	return command
}
