package sandbox

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// readUsage returns the usage of this process, and that of the sandboxes that have ended.
func readUsage(b *testing.B) (usages [2]unix.Rusage) {
	for index, who := range []int{unix.RUSAGE_SELF, unix.RUSAGE_CHILDREN} {
		require.NoError(b, unix.Getrusage(who, &usages[index]))
	}
	return usages
}

func readCPUTime(b *testing.B) (total time.Duration) {
	for _, usage := range readUsage(b) {
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

// BenchmarkSupervision reports the latency, and the CPU time of host and sandbox together, of the
// operations that tracing or freezing adds to. Give it a count, such as -benchtime 300x.
func BenchmarkSupervision(b *testing.B) {
	for _, function := range []runtimeFixture{python, golang, node} {
		image := function.openImage(b)
		// prepare counts only toward the CPU time. run returns the sandbox for the next iteration.
		measure := func(name string, prepare func(*Sandbox), run func(*Sandbox) *Sandbox) {
			b.Run(function.spec.Runtime+"/"+name, func(b *testing.B) {
				var latencies []time.Duration
				initialCPUTime, s := readCPUTime(b), restoreAndInvoke(b, image)
				for b.Loop() {
					prepare(s)
					startedAt := time.Now()
					s = run(s)
					latencies = append(latencies, time.Since(startedAt))
				}
				killAndWait(s)
				slices.Sort(latencies)
				b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
				b.ReportMetric(float64((readCPUTime(b)-initialCPUTime).Microseconds())/float64(len(latencies)), "cpu-µs/op")
			})
		}
		reuse := func(s *Sandbox) *Sandbox { invoke[any](b, s, ""); return s }
		measure("restore", killAndWait, func(*Sandbox) *Sandbox { return restoreAndInvoke(b, image) })
		measure("reuse", (*Sandbox).Freeze, reuse)
		measure("frozen", func(s *Sandbox) { s.Freeze(); time.Sleep(2 * freezeDelay) }, reuse)
	}
}

func killAndWait(s *Sandbox) {
	s.Kill()
	<-s.Done()
}
