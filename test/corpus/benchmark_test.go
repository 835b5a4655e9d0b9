package corpus

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// BenchmarkFirstInvocation restores a copy and invokes it once. The handlers
// report the page faults that their process had taken so far, which,
// unlike the time, does not depend on the machine's load.
func BenchmarkFirstInvocation(b *testing.B) {
	const pythonHandler = "import resource\ndef handler(event, context): return resource.getrusage(resource.RUSAGE_SELF).ru_minflt\n"
	const nodeHandler = "process.resourceUsage(); exports.handler = async () => process.resourceUsage().minorPageFault;\n"
	const nodeTable = "exports.table = Array.from({ length: 1e6 }, (_, key) => ({ key }));"
	// Compiling allocates in V8's old generation.
	const nodeCompiler = `exports.handler = async () => {
		for (let index = 0; index < 300; index++) new Function("return " + index)();
		return process.resourceUsage().minorPageFault;
	};`
	for _, c := range []struct {
		name              string
		suite             *suite
		extension, source string
	}{
		{"python", python, ".py", pythonHandler},
		{"python-random-ssl", python, ".py", pythonHandler + "import random, ssl"},
		{"node", node, ".js", nodeHandler},
		{"node-fetch", node, ".js", `exports.handler = async () => { await fetch("data:,"); return process.resourceUsage().minorPageFault; };`},
		{"node-large-heap", node, ".js", nodeHandler + nodeTable},
		{"node-compile", node, ".js", nodeCompiler},
		{"node-compile-large-heap", node, ".js", nodeCompiler + nodeTable},
	} {
		b.Run(c.name, func(b *testing.B) {
			restore := c.suite.newInlineFunction(b, c.extension, c.source).takeSnapshot()
			var durations []time.Duration
			var faultCount float64
			for b.Loop() {
				start := time.Now()
				restored := restore()
				faultCount += decodeJSON[float64](b, restored.call("{}"))
				durations = append(durations, time.Since(start))
				restored.Kill()
				<-restored.Done()
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(faultCount/float64(len(durations)), "faults/op")
		})
	}
}

// BenchmarkReuse measures the Runtime API and the bootstraps without the cluster.
func BenchmarkReuse(b *testing.B) {
	for name, f := range map[string]*function{
		"python":               python.newInlineFunction(b, ".py", "def handler(event, context): return event"),
		"node":                 node.newInlineFunction(b, ".js", "exports.handler = async (event) => event;"),
		"node-value":           node.newInlineFunction(b, ".js", "exports.handler = (event) => event;"),
		"node-value-busy-loop": node.newInlineFunction(b, ".js", "setInterval(() => {}, 1e6); exports.handler = (...args) => args[0];"),
	} {
		restored := f.takeSnapshot()()
		for size, event := range map[string]string{"small": `{"seat": 12}`, "6MB": `"` + strings.Repeat("x", 6e6) + `"`} {
			b.Run(name+"/"+size, func(b *testing.B) {
				for b.Loop() {
					restored.call(event)
				}
			})
		}
	}
}
