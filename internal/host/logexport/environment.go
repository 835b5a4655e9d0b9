package logexport

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"strings"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploggrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"go.opentelemetry.io/otel/sdk/resource"
)

// The OTEL_ variables may be meant for another program. As OpenTelemetry's specification requires, a value
// that is not supported is ignored with a warning, and never stops the host.

func getOTLPSetting(name string) string {
	return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_LOGS_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
}

func isExportEnabled(logger *slog.Logger) bool {
	if strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") {
		return false
	}
	isEnabled := getOTLPSetting("ENDPOINT") != ""
	for kind := range strings.SplitSeq(strings.ToLower(os.Getenv("OTEL_LOGS_EXPORTER")), ",") {
		switch kind = strings.TrimSpace(kind); kind {
		case "":
		case "none":
			return false
		case "otlp":
			isEnabled = true
		default:
			logger.Warn("ignoring a value of OTEL_LOGS_EXPORTER, expected otlp or none", "value", kind)
		}
	}
	return isEnabled
}

// newClient returns nil if the export is off.
func newClient(logger *slog.Logger) (sdklog.Exporter, error) {
	if !isExportEnabled(logger) {
		return nil, nil
	}
	switch protocol := strings.ToLower(getOTLPSetting("PROTOCOL")); protocol {
	case "grpc":
		return otlploggrpc.New(context.Background())
	case "", "http/protobuf":
	default:
		logger.Warn("ignoring the OTLP protocol, expected http/protobuf or grpc", "value", protocol)
	}
	return otlploghttp.New(context.Background())
}

func loadResource(config Config) *resource.Resource {
	identity, err := resource.New(context.Background(), resource.WithAttributes(
		attribute.String("service.name", "burst"), attribute.String("service.instance.id", config.NodeName),
	), resource.WithFromEnv())
	if err != nil {
		config.Logger.Warn("ignoring a malformed entry of OTEL_RESOURCE_ATTRIBUTES", "error", err)
	}
	return identity
}
