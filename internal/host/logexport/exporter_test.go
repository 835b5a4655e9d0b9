package logexport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/wire"
)

// fakeClient keeps the bodies that it accepts.
type fakeClient struct {
	sdklog.Exporter
	mu     sync.Mutex
	err    error
	bodies []string
}

func (c *fakeClient) Export(_ context.Context, records []sdklog.Record) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for index := 0; c.err == nil && index < len(records); index++ {
		c.bodies = append(c.bodies, records[index].Body().AsString())
	}
	return c.err
}

func (*fakeClient) Shutdown(context.Context) error { return nil }

func (c *fakeClient) setError(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = err
}

// startExporter's stop returns once the queue has been flushed.
func startExporter(t require.TestingT, client *fakeClient) (e *Exporter, stop func()) {
	e = newExporter(Config{Logger: slog.New(slog.DiscardHandler)}, client)
	return e, e.Start()
}

func openStream(e *Exporter, function string) *Stream {
	return e.OpenStream(&wire.ReleaseRequest{Run: &wire.RunID{Function: function}})
}

func TestRecordsDoNotDependOnHowOutputIsRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		longLine := "x" + strings.Repeat("€", maxLineBytes/3+1)
		lines := rapid.SliceOfN(rapid.SampledFrom([]string{"", "é\r", `%s {"a": "\n"}` + "\x00\x1b", "\xff", longLine}), 0, 8).Draw(t, "lines")
		output := strings.Join(append(lines, "last"), "\n")
		var expected []string
		for _, line := range lines {
			if line == longLine {
				expected = append(expected, line[:maxLineBytes])
				line = line[maxLineBytes:]
			}
			expected = append(expected, strings.ToValidUTF8(line, "\uFFFD"))
		}
		client := &fakeClient{}
		e, stop := startExporter(t, client)
		stream := openStream(e, "f")
		for piece := range slices.Chunk([]byte(output), rapid.SampledFrom([]int{5, 4096, 65536}).Draw(t, "read size")) {
			stream.Append(piece)
		}
		stream.Close("KeyError", nil)
		stop()
		require.True(t, slices.Equal(append(expected, "last", "the invocation failed with KeyError"), client.bodies))
	})
}

func TestLongLineIsSplitBetweenCharacters(t *testing.T) {
	line := strings.Repeat("€", maxLineBytes)
	require.True(t, utf8.ValidString(line[:findSplitIndex(line)]))
}

func TestFloodDuringAnOutageDropsOnlyItsOwnLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &fakeClient{err: &net.OpError{Op: "dial", Err: errors.New("connection refused")}}
		e, stop := startExporter(t, client)
		const readCount, linesPerRead = 2000, 64
		flood, output := openStream(e, "flood"), []byte(strings.Repeat(strings.Repeat("x", 1023)+"\n", linesPerRead))
		for range readCount {
			flood.Append(output)
		}
		flood.Close("", nil)
		time.Sleep(time.Minute)
		openStream(e, "quiet").Append([]byte("quiet line\n"))
		require.InEpsilon(t, maxQueueBytes/2, e.queue.getByteCount(), 0.05)
		client.setError(nil)
		time.Sleep(time.Minute)
		stop()

		droppedCount := int(testutil.ToFloat64(e.queue.droppedLines))
		require.Equal(t, readCount*linesPerRead+2, len(client.bodies)+droppedCount)
		require.Equal(t, fmt.Sprint(droppedCount, " lines were dropped, because the export queue was full"), client.bodies[len(client.bodies)-1])
		require.Contains(t, client.bodies[:maxBatchRecords+2*maxLinesPerTurn], "quiet line")
		require.Zero(t, e.queue.getByteCount())
	})
}

func TestRejectedAndUnflushedLinesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &fakeClient{err: errors.New("400 Bad Request")}
		e, stop := startExporter(t, client)
		openStream(e, "f").Append([]byte("a\nb\n"))
		time.Sleep(time.Second)
		require.EqualValues(t, 2, testutil.ToFloat64(e.rejectedLines))
		client.setError(context.DeadlineExceeded)
		openStream(e, "f").Append([]byte("c\n"))
		stopTime := time.Now()
		stop()
		require.Equal(t, flushTimeout, time.Since(stopTime))
		require.EqualValues(t, 3, testutil.ToFloat64(e.rejectedLines))
	})
}

func TestEnvironmentSelectsTheExport(t *testing.T) {
	const endpoint = "OTEL_EXPORTER_OTLP_ENDPOINT=http://127.0.0.1:1 "
	for _, testCase := range []struct{ settings, expectedClient, expectedWarning string }{
		{"", "<nil>", ""},
		{endpoint, "*otlploghttp.Exporter", ""},
		{endpoint + "OTEL_LOGS_EXPORTER=none", "<nil>", ""},
		{endpoint + "OTEL_SDK_DISABLED=TRUE", "<nil>", ""},
		{endpoint + "OTEL_EXPORTER_OTLP_LOGS_PROTOCOL=GRPC", "*otlploggrpc.Exporter", ""},
		{endpoint + "OTEL_EXPORTER_OTLP_PROTOCOL=http/json", "*otlploghttp.Exporter", "value=http/json"},
		{endpoint + "OTEL_LOGS_EXPORTER=console,otlp", "*otlploghttp.Exporter", "value=console"},
		{"OTEL_LOGS_EXPORTER=console", "<nil>", "value=console"},
		{endpoint + "OTEL_RESOURCE_ATTRIBUTES=no-value", "*otlploghttp.Exporter", "OTEL_RESOURCE_ATTRIBUTES"},
	} {
		t.Run(testCase.settings, func(t *testing.T) {
			for setting := range strings.FieldsSeq(testCase.settings) {
				name, value, _ := strings.Cut(setting, "=")
				t.Setenv(name, value)
			}
			var warnings strings.Builder
			e, err := New(Config{Logger: slog.New(slog.NewTextHandler(&warnings, nil))})
			require.NoError(t, err)
			require.Equal(t, testCase.expectedClient, fmt.Sprintf("%T", cmp.Or(e, &Exporter{}).client))
			require.Equal(t, testCase.expectedWarning != "", warnings.Len() > 0, "warnings: %s", &warnings)
			require.Contains(t, warnings.String(), testCase.expectedWarning)
		})
	}
}

func BenchmarkAppendAndBuildRecord(b *testing.B) {
	e := newExporter(Config{}, &fakeClient{})
	stream, line := openStream(e, "f"), []byte(strings.Repeat("x", 99)+"\n")
	for b.Loop() {
		stream.Append(line)
		e.fillBatch()
		e.batch.records = e.batch.records[:0]
	}
}
