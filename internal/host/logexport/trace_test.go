package logexport

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.opentelemetry.io/otel/trace"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestRecordHasTheTraceIDOfEitherHeader(t *testing.T) {
	const (
		root, amazonID = "Root=1-5759e988-bd862e3fe1be46a994272793", "5759e988bd862e3fe1be46a994272793"
		w3cID          = "4bf92f3577b34da6a3ce929d0e0e4736"
	)
	for _, test := range []struct{ amazonHeader, clientContext, expected string }{
		{root, "", amazonID},
		{"Self=1-67891234-12456789abcdef0123456789; " + root + ";Parent=53995c3f42cd8ad8;Sampled=1", "", amazonID},
		{root, `{"w3c": {"traceparent": "00-` + w3cID + `-00f067aa0ba902b7-01"}}`, w3cID},
		{root, `{"w3c": {"traceparent": "malformed"}}`, amazonID},
		{"Root=1-malformed", "", trace.TraceID{}.String()},
	} {
		e := newExporter(Config{Logger: slog.New(slog.DiscardHandler)}, &fakeClient{})
		e.OpenStream(&wire.ReleaseRequest{Run: &wire.RunID{}, TraceId: test.amazonHeader, ClientContext: test.clientContext}).Append([]byte("line\n"))
		e.fillBatch()
		assert.Equal(t, test.expected, e.batch.records[0].TraceID().String(), "%+v", test)
	}
}
