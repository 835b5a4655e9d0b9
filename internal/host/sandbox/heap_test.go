package sandbox

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/examples/heap"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// BenchmarkHeapStart starts the default functions of burst bench, 20 times a second. CPU time and faults
// cover the host and the sandbox, from the fork to the exit. Give it a count, such as -benchtime 100x.
func BenchmarkHeapStart(b *testing.B) {
	const stateMB, startInterval = 300, 50 * time.Millisecond
	for _, shape := range heap.Shapes[:3] {
		b.Run(shape.Name, func(b *testing.B) {
			function := newRuntimeFixture(shape.Runtime, shape.Name+".handler", func() (string, error) { return "../../../examples/heap/" + shape.Runtime, nil })
			if shape.Runtime == golang.spec.Runtime {
				function = newRuntimeFixture(shape.Runtime, "", func() (string, error) { return buildGoFunction(shape.Name) })
			}
			function.spec.Env = map[string]string{"STATE_SEED": "1", "RECORD_COUNT": strconv.Itoa(shape.CountRecords(stateMB))}
			image := function.openImage(b)
			var latencies []time.Duration
			var memory map[string]float64
			var initial [2]unix.Rusage
			for b.Loop() {
				startedAt := time.Now()
				s := restore(b, image)
				result, err := s.Invoke(b.Context(), runtimeapi.Invocation{
					ID: "id", Event: fmt.Appendf(nil, `{"key": %d, "hold_ms": 0}`, len(latencies)), Timeout: testTimeout,
				})
				require.NoError(b, err)
				require.Empty(b, result.FunctionError, "%s", result.Body)
				latencies = append(latencies, time.Since(startedAt))
				if len(latencies) == 1 {
					memory = readKilobytes(b, s, "status")
				}
				killAndWait(s)
				if len(latencies) == 1 {
					initial = readUsage(b)
				}
				time.Sleep(startInterval - time.Since(startedAt))
			}
			for index, usage := range readUsage(b) {
				name, before, count := []string{"host", "copy"}[index], initial[index], float64(len(latencies)-1)
				b.ReportMetric(float64(usage.Utime.Nano()+usage.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e6/count, name+"-cpu-ms")
				b.ReportMetric(float64(usage.Minflt-before.Minflt)/count, name+"-faults")
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(memory["RssAnon:"], "private-KiB")
			b.ReportMetric(memory["RssFile:"], "shared-KiB")
			b.ReportMetric(memory["VmPTE:"], "pagetable-KiB")
			b.ReportMetric(float64(len(image.process.Mappings)), "mappings")
			b.ReportMetric(float64(len(image.process.Threads)), "threads")
		})
	}
}
