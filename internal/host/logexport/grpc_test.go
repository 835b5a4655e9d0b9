package logexport

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	collectorlogs "go.opentelemetry.io/proto/otlp/collector/logs/v1"
	"google.golang.org/grpc"
)

type grpcCollector struct {
	collectorlogs.UnimplementedLogsServiceServer
	requestCount atomic.Int32
}

func (c *grpcCollector) Export(context.Context, *collectorlogs.ExportLogsServiceRequest) (*collectorlogs.ExportLogsServiceResponse, error) {
	c.requestCount.Add(1)
	return &collectorlogs.ExportLogsServiceResponse{}, nil
}

func TestGRPCExportReachesAPlainCollector(t *testing.T) {
	for name, settings := range map[string]map[string]string{
		"URL":                    {"ENDPOINT": "http://127.0.0.1:PORT"},
		"URL with a certificate": {"ENDPOINT": "http://127.0.0.1:PORT", "CERTIFICATE": writeCertificate(t), "COMPRESSION": "gzip"},
		"grpc scheme":            {"ENDPOINT": "grpc://127.0.0.1:PORT"},
		"name and port":          {"ENDPOINT": "localhost:PORT", "INSECURE": "true"},
		"address and port":       {"LOGS_ENDPOINT": "127.0.0.1:PORT", "LOGS_INSECURE": "TRUE"},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			collector, server := &grpcCollector{}, grpc.NewServer()
			collectorlogs.RegisterLogsServiceServer(server, collector)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			_, port, _ := net.SplitHostPort(listener.Addr().String())
			t.Setenv("OTEL_EXPORTER_OTLP_PROTOCOL", "grpc")
			for setting, value := range settings {
				t.Setenv("OTEL_EXPORTER_OTLP_"+setting, strings.Replace(value, ":PORT", ":"+port, 1))
			}
			// The exporter is started only once it is known to have this collector's address.
			endpoint, isValid := parseEndpoint(true)
			require.True(t, isValid)
			require.Equal(t, port, endpoint.Port())
			_, output := exportLine(t)
			require.NotZero(t, collector.requestCount.Load(), output)
		})
	}
}

// No client is started here, so nothing is sent even if one is created.
func TestMalformedEndpointTurnsTheExportOff(t *testing.T) {
	for protocol, endpoints := range map[string][]string{
		"grpc":          {"http://", "http://127.0.0.1:port", "ftp://127.0.0.1:1", ":1"},
		"http/protobuf": {"127.0.0.1:1", "http://%zz", "collector"},
	} {
		for _, endpoint := range endpoints {
			t.Setenv("OTEL_EXPORTER_OTLP_PROTOCOL", protocol)
			t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", endpoint)
			var output strings.Builder
			client, err := newClient(slog.New(slog.NewTextHandler(&output, nil)))
			require.NoError(t, err)
			require.Nil(t, client, "%s to %s", protocol, endpoint)
			require.Contains(t, output.String(), "OTLP endpoint")
		}
	}
}

func TestGRPCSchemeUsesTLSAlthoughItsCertificateIsUnreadable(t *testing.T) {
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", "GRPC://127.0.0.1:1")
	t.Setenv("OTEL_EXPORTER_OTLP_CERTIFICATE", t.TempDir()+"/absent.pem")
	endpoint, isValid := parseEndpoint(true)
	require.True(t, isValid)
	require.Equal(t, "https://127.0.0.1:1", endpoint.String())
}
