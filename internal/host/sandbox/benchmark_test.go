package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// benchmarkFunctions answer an empty event at once.
var benchmarkFunctions = []runtimeFixture{
	python.withInit("import json, sqlite3, ssl; table = os.urandom(300 << 20)"),
	golang,
	node.withInit("globalThis.table = Array.from({length: 1e6}, (_, i) => ({i, name: 'seat' + i}))"),
}

func forEachImage(b *testing.B, run func(b *testing.B, image *Image)) {
	for _, function := range benchmarkFunctions {
		image := function.openImage(b)
		b.Run(function.spec.Runtime, func(b *testing.B) { run(b, image) })
	}
}

func restoreAndInvoke(b *testing.B, image *Image) *Sandbox {
	s, err := image.Restore(b.Context())
	require.NoError(b, err)
	invoke[any](b, s, "")
	return s
}

// BenchmarkRestoreLatency times a restore and its first response, one at a time.
func BenchmarkRestoreLatency(b *testing.B) {
	forEachImage(b, func(b *testing.B, image *Image) {
		var latencies []time.Duration
		var memory map[string]float64
		initialCPUTime := readCPUTime(b)
		for b.Loop() {
			start := time.Now()
			s := restoreAndInvoke(b, image)
			latencies = append(latencies, time.Since(start))
			if len(latencies) == 2 {
				memory = readKilobytes(b, s, "status")
			}
			s.Kill()
			<-s.Done()
		}
		b.ReportMetric((readCPUTime(b)-initialCPUTime).Seconds()*1e3/float64(b.N), "cpu-ms")
		slices.Sort(latencies)
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
		b.ReportMetric(memory["RssAnon:"], "private-KiB")
		b.ReportMetric(memory["VmPTE:"], "pagetable-KiB")
	})
}

// BenchmarkNewProcessID restores one snapshot alternately with a new process ID and, as format 1
// does for a Python process with threads, with the old one. It reports medians, from a prepared
// process to the first response, and of the CPU time until the sandbox is gone.
func BenchmarkNewProcessID(b *testing.B) {
	directory := python.withInit("import threading; threading.Thread(target=threading.Event().wait, daemon=True).start()").snapshot(b)
	variants := []struct {
		name                string
		image               *Image
		latencies, cpuTimes []time.Duration
	}{{name: "new", image: openImage(b, sharedManager, directory)}, {name: "old"}}
	variants[1].image = openImage(b, sharedManager, editSnapshot(b, directory, setFormat1))
	for b.Loop() {
		for index := range variants {
			variant, initialCPUTime := &variants[index], readCPUTime(b)
			mounts, err := variant.image.getMounts(b.Context())
			require.NoError(b, err)
			s, err := sharedManager.newSandbox(b.Context(), variant.image, 1024, variant.image.allowlist)
			require.NoError(b, err)
			require.NoError(b, s.process.WaitPrepared())
			start := time.Now()
			s.start(variant.image.entry, mounts)
			invoke[any](b, s, "")
			variant.latencies = append(variant.latencies, time.Since(start))
			s.Kill()
			<-s.Done()
			variant.cpuTimes = append(variant.cpuTimes, readCPUTime(b)-initialCPUTime)
		}
	}
	for _, variant := range variants {
		for unit, samples := range map[string][]time.Duration{"-p50-ms": variant.latencies, "-cpu-ms": variant.cpuTimes} {
			slices.Sort(samples)
			b.ReportMetric(samples[len(samples)/2].Seconds()*1e3, variant.name+unit)
		}
	}
}

// BenchmarkRestoreThroughput restores, invokes and kills copies on every core.
func BenchmarkRestoreThroughput(b *testing.B) {
	forEachImage(b, func(b *testing.B, image *Image) {
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				restoreAndInvoke(b, image).Kill()
			}
		})
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "restores/s")
	})
}

func readKilobytes(b *testing.B, s *Sandbox, file string) map[string]float64 {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", s.process.PID, file))
	require.NoError(b, err)
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		var name string
		var value float64
		if _, err := fmt.Sscanf(line, "%s %f kB", &name, &value); err == nil {
			values[name] = value
		}
	}
	return values
}

// BenchmarkColdStart times a fresh process, in the same isolation, to its first response.
func BenchmarkColdStart(b *testing.B) {
	for _, function := range benchmarkFunctions {
		b.Run(function.spec.Runtime, func(b *testing.B) {
			directory := function.newDirectory(b)
			for b.Loop() {
				s, err := sharedManager.Boot(b.Context(), directory, function.spec)
				require.NoError(b, err)
				invoke[any](b, s, "")
				s.Kill()
			}
		})
	}
}

// BenchmarkRestoreAndKeep restores Python copies that all stay alive. Give it a
// count, such as -benchtime 5000x, and run several at once to model several hosts.
func BenchmarkRestoreAndKeep(b *testing.B) {
	image := benchmarkFunctions[0].openImage(b)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			restoreAndInvoke(b, image)
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "restores/s")
}
