// Package logexport sends handlers' output to an OpenTelemetry collector, one record for each line.
//
// Sandboxes only append to a bounded queue. One goroutine turns its lines into records and exports them, so
// a slow collector costs dropped lines, which are counted, and never delays a handler. The SDK's batch
// processor is not used; see journal/finding-failures.md.
package logexport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/log"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// A batch ends after the turn that reaches either limit. That keeps it under gRPC's default of 4 MiB.
	maxBatchRecords = 1024
	maxBatchBytes   = 1 << 20
	// batchDelay collects lines after an idle period.
	batchDelay = 200 * time.Millisecond
	// batchPause follows each batch, and limits the CPU that a flood of lines takes from starts.
	batchPause   = 10 * time.Millisecond
	retryDelay   = time.Second
	flushTimeout = 3 * time.Second
)

// Event names of the records that the host adds.
const (
	eventInvocationFailed = "burst.invocation_failed"
	eventRunFailed        = "burst.attempt_failed"
	eventLinesDropped     = "burst.lines_dropped"
)

// Config configures an Exporter, together with the standard OTEL_ environment variables.
type Config struct {
	NodeName string
	Clock    *clock.Clock
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Exporter exports one host's streams. A nil Exporter discards them.
type Exporter struct {
	config                       Config
	queue                        *queue
	client                       sdklog.Exporter
	recordLogger                 log.Logger
	batch                        batch
	exportedLines, rejectedLines prometheus.Counter
	failureLog                   rate.Sometimes
}

// batch is the SDK processor, which collects the records that the exporter's goroutine emits.
type batch struct{ records []sdklog.Record }

func (b *batch) OnEmit(_ context.Context, record *sdklog.Record) error {
	b.records = append(b.records, record.Clone())
	return nil
}

func (*batch) Enabled(context.Context, sdklog.EnabledParameters) bool { return true }
func (*batch) ForceFlush(context.Context) error                       { return nil }
func (*batch) Shutdown(context.Context) error                         { return nil }

// New returns nil unless the environment turns the export on. The caller must call Start.
func New(config Config) (*Exporter, error) {
	client, err := newClient(config.Logger)
	if client == nil || err != nil {
		return nil, err
	}
	return newExporter(config, client), nil
}

func newExporter(config Config, client sdklog.Exporter) *Exporter {
	factory := promauto.With(config.Metrics)
	droppedLines := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "burst_log_dropped_lines_total", Help: "Lines of handlers' output that were not exported.",
	}, []string{"cause"})
	e := &Exporter{
		config: config, client: client, failureLog: rate.Sometimes{Interval: time.Minute},
		queue: &queue{
			clock: config.Clock, droppedLines: droppedLines.WithLabelValues("queue_full"),
			pushed: make(chan struct{}, 1), functions: map[string]*functionQueue{},
		},
		rejectedLines: droppedLines.WithLabelValues("export_failed"),
		exportedLines: factory.NewCounter(prometheus.CounterOpts{Name: "burst_log_exported_lines_total", Help: "Records that the collector accepted."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "burst_log_queue_bytes", Help: "Output that waits for export."}, e.queue.getByteCount)
	e.recordLogger = sdklog.NewLoggerProvider(sdklog.WithResource(loadResource(config)), sdklog.WithProcessor(&e.batch)).Logger("burst")
	return e
}

// Start exports in the background. stop exports what is queued for up to flushTimeout.
func (e *Exporter) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	if e != nil {
		running.Go(func() { e.run(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

func (e *Exporter) run(ctx context.Context) {
	exportCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(flushTimeout, cancel) })()
	for isLast := false; !isLast; {
		select {
		case <-e.queue.pushed:
		case <-ctx.Done():
		}
		isLast = !clock.Sleep(ctx, batchDelay)
		for isFull := true; isFull; isFull = isFull && clock.Sleep(exportCtx, batchPause) {
			isFull = e.fillBatch()
			e.exportBatch(exportCtx)
		}
	}
	_ = e.client.Shutdown(exportCtx) // only closes the connection
}

// fillBatch returns false if it has emptied the queue.
func (e *Exporter) fillBatch() (isFull bool) {
	for byteCount := 0; byteCount < maxBatchBytes && len(e.batch.records) < maxBatchRecords; {
		origin, lines := e.queue.pop()
		if len(lines) == 0 {
			return false
		}
		if origin.stream.attributes == nil {
			origin.stream.describe()
		}
		for index, line := range lines {
			// An OTLP string must be UTF-8, and one that is not would fail its whole batch.
			body := strings.ToValidUTF8(line, "\uFFFD")
			byteCount += len(body)
			e.recordLogger.Emit(origin.stream.traceContext, buildRecord(&origin, index, body))
		}
	}
	return true
}

func buildRecord(origin *chunk, lineIndex int, body string) (record log.Record) {
	record.SetTimestamp(origin.time.Add(time.Duration(lineIndex)))
	record.SetBody(attribute.StringValue(body))
	record.AddAttributes(origin.stream.attributes...)
	record.SetEventName(origin.event)
	if origin.errorType != "" {
		record.SetSeverity(log.SeverityError)
		record.AddAttributes(attribute.String("error.type", origin.errorType))
	} else if origin.event != "" {
		record.SetSeverity(log.SeverityWarn)
	}
	return record
}

// exportBatch keeps trying while the collector is unreachable, which the HTTP exporter does not.
func (e *Exporter) exportBatch(ctx context.Context) {
	records := e.batch.records
	e.batch.records = records[:0]
	defer clear(records)
	for len(records) > 0 {
		err := e.client.Export(ctx, records)
		if err == nil {
			e.exportedLines.Add(float64(len(records)))
			return
		}
		e.failureLog.Do(func() { e.config.Logger.Warn("log export failed", "error", redactError(err)) })
		if !isUnreachable(err) || !clock.Sleep(ctx, retryDelay) {
			rejectedCount := countRejectedRecords(err, len(records))
			e.rejectedLines.Add(float64(rejectedCount))
			e.exportedLines.Add(float64(len(records) - rejectedCount))
			return
		}
	}
}

// partialSuccessPattern matches the exporters' error for a partial success, whose type is internal to them.
var partialSuccessPattern = regexp.MustCompile(`(?s)^OTLP partial success: .*\((\d+) logs rejected\)$`)

func countRejectedRecords(err error, recordCount int) int {
	match := partialSuccessPattern.FindStringSubmatch(err.Error())
	if match == nil {
		return recordCount
	}
	rejectedCount, _ := strconv.Atoi(match[1]) // an overflow gives the largest int
	return min(rejectedCount, recordCount)
}

func isUnreachable(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError || status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}
