package logexport

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"

	"github.com/burst-runtime/burst/internal/wire"
)

// maxLineBytes is CloudWatch's limit on one event of a Lambda function. A longer line becomes several records.
const maxLineBytes = 256 << 10

// source identifies a run in its records. It does not refer to the request, which holds the event.
type source struct {
	function, invocationID, clientContext string
	amazonTraceHeader                     string
	manifest                              []byte
	attempt                               uint32
}

// Stream receives the output of one run. Its methods never wait for the collector, must not be called
// concurrently, and do nothing on a nil Stream.
type Stream struct {
	source
	// Either may be nil.
	queue     *queue
	followers *Followers
	// partialLine is the output after the last line break.
	partialLine  []byte
	droppedCount int

	// The exporter's goroutine sets these when it first needs them.
	attributes   []attribute.KeyValue
	traceContext context.Context
}

// OpenStream returns nil if e is nil.
func (e *Exporter) OpenStream(request *wire.ReleaseRequest) *Stream {
	if e == nil {
		return nil
	}
	return &Stream{queue: e.queue, source: describeSource(request)}
}

func describeSource(request *wire.ReleaseRequest) source {
	return source{
		function: request.Run.Function, invocationID: request.Run.InvocationId, clientContext: request.ClientContext,
		manifest: request.Version.GetManifest(), attempt: request.Attempt, amazonTraceHeader: request.TraceId,
	}
}

// Append queues the lines that output completes. It does not keep output.
func (s *Stream) Append(output []byte) {
	if !s.hasReader() {
		return
	}
	if end := bytes.LastIndexByte(output, '\n') + 1; end > 0 {
		s.pushLines(string(s.partialLine) + string(output[:end]))
		s.partialLine, output = nil, output[end:]
	}
	s.partialLine = append(s.partialLine, output...)
	for len(s.partialLine) > maxLineBytes {
		end := findSplitIndex(s.partialLine)
		s.pushLines(string(s.partialLine[:end]))
		s.partialLine = bytes.Clone(s.partialLine[end:])
	}
}

// findSplitIndex returns the last character boundary up to maxLineBytes of a longer text.
func findSplitIndex[T string | []byte](text T) int {
	end := maxLineBytes
	for end > maxLineBytes-utf8.UTFMax+1 && !utf8.RuneStart(text[end]) {
		end--
	}
	return end
}

func (s *Stream) hasReader() bool {
	return s != nil && (s.queue != nil || s.followers.isFollowed(s.function))
}

// pushChunk returns the number of lines that the export has dropped.
func (s *Stream) pushChunk(c *chunk) (droppedCount int) {
	if s.followers.publish(c); s.queue == nil {
		return 0
	}
	return s.queue.push(c)
}

func (s *Stream) pushLines(text string) {
	s.droppedCount += s.pushChunk(&chunk{stream: s, text: text})
}

// Close queues the last partial line. It adds a record if lines were dropped, and one if the run ended
// with functionError or platformErr, because a timeout or a crash may have printed nothing.
func (s *Stream) Close(functionError string, platformErr error) {
	if !s.hasReader() {
		return
	}
	if len(s.partialLine) > 0 {
		s.pushLines(string(s.partialLine))
		s.partialLine = nil
	}
	if s.droppedCount > 0 {
		s.pushChunk(&chunk{stream: s, event: eventLinesDropped, text: fmt.Sprintf("%d lines were dropped, because the export queue was full", s.droppedCount)})
	}
	if platformErr != nil {
		s.pushChunk(&chunk{stream: s, event: eventRunFailed, text: "the platform failed this attempt"})
	} else if functionError != "" {
		s.pushChunk(&chunk{stream: s, event: eventInvocationFailed, errorType: functionError, text: "the invocation failed with " + functionError})
	}
}

func (s *Stream) describe() {
	s.attributes = []attribute.KeyValue{
		attribute.String("faas.name", s.function), attribute.String("faas.version", hex.EncodeToString(s.manifest)),
		attribute.String("faas.invocation_id", s.invocationID), attribute.Int64("burst.attempt", int64(s.attempt)),
	}
	var fields struct{ W3C propagation.MapCarrier }
	_ = json.Unmarshal([]byte(s.clientContext), &fields) // a malformed client context has no traceparent
	s.traceContext = propagation.TraceContext{}.Extract(context.Background(), fields.W3C)
	if !trace.SpanContextFromContext(s.traceContext).HasTraceID() {
		s.traceContext = trace.ContextWithSpanContext(s.traceContext, trace.SpanContext{}.WithTraceID(parseAmazonTraceID(s.amazonTraceHeader)))
	}
}

// parseAmazonTraceID returns the Root of an X-Amzn-Trace-Id, or the zero ID if header has no valid one.
func parseAmazonTraceID(header string) trace.TraceID {
	for field := range strings.SplitSeq(header, ";") {
		root, isRoot := strings.CutPrefix(strings.TrimSpace(field), "Root=1-")
		if id, err := trace.TraceIDFromHex(strings.Replace(root, "-", "", 1)); isRoot && err == nil {
			return id
		}
	}
	return trace.TraceID{}
}
