package sandbox

import (
	"fmt"
	"io"
	"net"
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

// BenchmarkEgress reports the CPU time of this process, which includes an echo server's, for one request of a Python function.
func BenchmarkEgress(b *testing.B) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.CopyBuffer(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}, make([]byte, 16))
			}()
		}
	}()
	function := python.withInit(fmt.Sprintf(`import socket
def send_requests(count):
    with socket.create_connection(("127.0.0.1", %d)) as connection:
        for _ in range(count):
            connection.sendall(b"query")
            assert connection.recv(16) == b"query"`, listener.Addr().(*net.TCPAddr).Port))
	function.spec.AllowEgress = []string{listener.Addr().String()}
	s := restore(b, function.openImage(b))
	for name, event := range map[string]string{"new connection": "for _ in range(%d): send_requests(1)", "kept connection": "send_requests(%d)"} {
		b.Run(name, func(b *testing.B) {
			initialCPUTime := readCPUTime(b)
			invoke[any](b, s, fmt.Sprintf(event, b.N))
			b.ReportMetric(float64((readCPUTime(b)-initialCPUTime).Microseconds())/float64(b.N), "host-cpu-µs/op")
		})
	}
}
