//go:build thirdparty

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
)

const loggingSource = `
import os, time
from snapshot_restore_py import register_after_restore
register_after_restore(print, "restored")
def handler(event, context):
    for index in range(event.get("lines", 0)):
        print(index, "x" * event.get("width", 0))
    if event.get("raw"):
        os.write(2, b'%s <b>"\\n\x1b[31m \xff \xc3\xa9\nno line break')
    time.sleep(event.get("sleep", 0))
    if event.get("exit"):
        os._exit(1)
`

// collector is an OpenTelemetry Collector that writes what it receives to a file.
type collector struct {
	binary, outputPath, httpAddress, grpcAddress string
}

func newCollector(t *testing.T) *collector {
	directory := t.TempDir()
	c := &collector{binary: filepath.Join(directory, "collector"), outputPath: filepath.Join(directory, "logs.json")}
	runCommand(t, exec.Command("go", "build", "-C", "testdata/collector", "-o", c.binary))
	for _, address := range []*string{&c.httpAddress, &c.grpcAddress} {
		*address = "127.0.0.1:" + transporttest.ReservePort(t)
	}
	return c
}

func (c *collector) start(t *testing.T) *os.Process {
	command := exec.CommandContext(t.Context(), c.binary, "--config", fmt.Sprintf(`yaml:{
		receivers: {otlp: {protocols: {http: {endpoint: %q}, grpc: {endpoint: %q}}}},
		exporters: {file: {path: %q, flush_interval: 50ms}},
		service: {pipelines: {logs: {receivers: [otlp], exporters: [file]}}}}`, c.httpAddress, c.grpcAddress, c.outputPath))
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command.Process
}

type otlpAttributes []struct {
	Key   string
	Value struct{ StringValue, IntValue string }
}

type collectedRecord struct {
	body, traceID string
	// attributes include the resource's.
	attributes map[string]string
}

// readRecords returns one invocation's records.
func (c *collector) readRecords(t *testing.T, id string) (records []collectedRecord) {
	content, _ := os.ReadFile(c.outputPath) // it is absent until the collector has started
	for line := range strings.Lines(string(content)) {
		if !strings.HasSuffix(line, "\n") || !strings.Contains(line, `"`+id+`"`) {
			continue
		}
		resource := decodeJSON[struct {
			ResourceLogs []struct {
				Resource  struct{ Attributes otlpAttributes }
				ScopeLogs []struct {
					LogRecords []struct {
						Body       struct{ StringValue string }
						TraceID    string
						Attributes otlpAttributes
					}
				}
			}
		}](t, line).ResourceLogs[0]
		for _, record := range resource.ScopeLogs[0].LogRecords {
			attributes := map[string]string{}
			for _, attribute := range append(record.Attributes, resource.Resource.Attributes...) {
				attributes[attribute.Key] = attribute.Value.StringValue + attribute.Value.IntValue
			}
			if attributes["faas.invocation_id"] == id {
				records = append(records, collectedRecord{record.Body.StringValue, record.TraceID, attributes})
			}
		}
	}
	return records
}

func (c *collector) waitForBodies(t *testing.T, id string, expected []string) (records []collectedRecord) {
	t.Helper()
	require.Eventually(t, func() bool {
		records = c.readRecords(t, id)
		return len(records) >= len(expected)
	}, waitTimeout, pollInterval)
	var bodies []string
	for _, record := range records {
		bodies = append(bodies, record.body)
	}
	require.Equal(t, expected, bodies)
	return records
}

func TestOutputReachesAnOpenTelemetryCollector(t *testing.T) {
	logs := newCollector(t)
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://"+logs.httpAddress)
	t.Setenv("OTEL_RESOURCE_ATTRIBUTES", "deployment.environment.name=test")
	cluster, err := localcluster.Up(t.Context(), localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Hosts: 1})
	require.NoError(t, err)
	c := adoptCluster(t, cluster)
	deployment := newPythonDeployment(t, "talk", loggingSource)
	deployment.TimeoutMs, deployment.NoReuse = 600_000, true
	version := c.deploy(t, deployment).Version
	listLines := func(count, width int) []string {
		lines := []string{"restored"}
		for index := range count {
			lines = append(lines, fmt.Sprint(index, " ", strings.Repeat("x", width)))
		}
		return lines
	}

	// The collector starts after this invocation has finished.
	header := newHeader("Idempotency-Key", "whole", "Traceparent", traceParent)
	response, _ := c.sendRequest(t, http.MethodPost, "/v1/functions/talk/invocations?wait=60s", header, `{"lines": 10000, "width": 100}`)
	require.Equal(t, http.StatusOK, response.StatusCode)
	process := logs.start(t)
	record := logs.waitForBodies(t, "whole", listLines(10000, 100))[0]
	require.Equal(t, traceParent[3:35], record.traceID)
	require.Equal(t, map[string]string{
		"faas.name": "talk", "faas.version": version, "faas.invocation_id": "whole", "burst.attempt": "1",
		"service.name": "burst", "service.instance.id": "host-0", "deployment.environment.name": "test",
	}, record.attributes)

	// An exit after a wait for a CPU is not saved, so on a busy machine the handler may run again.
	var crashBodies []string
	for range c.invoke(t, "talk", "crash", `{"raw": true, "exit": true}`).Attempt {
		crashBodies = append(crashBodies, "restored", "%s <b>\"\\n\x1b[31m \uFFFD é", "no line break", "the platform failed this attempt")
	}
	lastIndex := len(crashBodies) - 1
	crashBodies[lastIndex] = "the invocation failed with Runtime.ExitError"
	records := logs.waitForBodies(t, "crash", crashBodies)
	require.Equal(t, "Runtime.ExitError", records[lastIndex].attributes["error.type"])

	// The flood is larger than the queue, so it can finish only if it does not wait for the stopped collector.
	require.NoError(t, process.Signal(syscall.SIGSTOP))
	require.Empty(t, c.invoke(t, "talk", "flood", `{"lines": 2000, "width": 40000}`).FunctionError)
	require.Less(t, c.sumSeries(t, api.RoleHost, "burst_log_queue_bytes"), float64(33<<20))
	droppedCount := c.sumSeries(t, api.RoleHost, `burst_log_dropped_lines_total{cause="queue_full"}`)
	require.Greater(t, droppedCount, 1000.0)
	require.NoError(t, process.Signal(syscall.SIGCONT))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		// Besides the lines, one record reports the drop.
		require.EqualValues(collect, 10001+len(crashBodies)+2001+1, droppedCount+c.sumSeries(collect, api.RoleHost, "burst_log_exported_lines_total"))
	}, waitTimeout, pollInterval)

	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "http://"+logs.grpcAddress)
	t.Setenv("OTEL_EXPORTER_OTLP_PROTOCOL", "grpc")
	applyFaults(t, "host-0", c.Kill, c.Restart)
	_, err = c.client.Enqueue(newContext(t), client.Request{Function: "talk", ID: "running", Event: []byte(`{"lines": 3, "sleep": 600}`)})
	require.NoError(t, err)
	logs.waitForBodies(t, "running", listLines(3, 0))
}
