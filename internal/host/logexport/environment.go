package logexport

import (
	"cmp"
	"context"
	"log/slog"
	"net/url"
	"os"
	"regexp"
	"strings"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploggrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlplog/otlploghttp"
	sdklog "go.opentelemetry.io/otel/sdk/log"
	"go.opentelemetry.io/otel/sdk/resource"
	"golang.org/x/net/http/httpguts"
	"google.golang.org/grpc/credentials/insecure"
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
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("OpenTelemetry error", "error", redactError(err)) }))
	headers := parseHeaders(getOTLPSetting("HEADERS"), logger)
	protocol := strings.ToLower(getOTLPSetting("PROTOCOL"))
	endpoint, isValid := parseEndpoint(protocol == "grpc")
	if !isValid { // the exporters would send the logs to their default address
		logger.Warn("log export is off: the OTLP endpoint is malformed, expected an http:// or https:// URL, or HOST:PORT for grpc")
		return nil, nil
	}
	switch protocol {
	case "grpc":
		options := []otlploggrpc.Option{otlploggrpc.WithHeaders(headers)}
		if endpoint.Host != "" {
			options = append(options, otlploggrpc.WithEndpointURL(endpoint.String()))
		}
		if endpoint.Scheme == "http" { // a certificate variable would turn TLS on
			options = append(options, otlploggrpc.WithTLSCredentials(insecure.NewCredentials()))
		}
		return otlploggrpc.New(context.Background(), options...)
	case "", "http/protobuf":
	default:
		logger.Warn("ignoring the OTLP protocol, expected http/protobuf or grpc", "value", protocol)
	}
	options := []otlploghttp.Option{otlploghttp.WithHeaders(headers)}
	if endpoint.Scheme == "http" {
		options = append(options, otlploghttp.WithTLSClientConfig(nil)) // The exporter would fail on a certificate variable.
	}
	return otlploghttp.New(context.Background(), options...)
}

// parseEndpoint returns an empty URL if no endpoint is set. For gRPC, HOST:PORT gets its scheme from INSECURE.
func parseEndpoint(isGRPC bool) (endpoint *url.URL, isValid bool) {
	value := getOTLPSetting("ENDPOINT")
	switch {
	case value == "":
		return &url.URL{}, true
	case isGRPC && strings.HasPrefix(strings.ToLower(value), "grpc://"):
		scheme := "http"
		if getOTLPSetting("CERTIFICATE")+getOTLPSetting("CLIENT_CERTIFICATE") != "" {
			scheme = "https"
		}
		value = scheme + value[len("grpc"):]
	case !isGRPC || strings.Contains(value, "://"):
	case strings.EqualFold(getOTLPSetting("INSECURE"), "true"):
		value = "http://" + value
	default:
		value = "https://" + value
	}
	endpoint, err := url.Parse(value)
	return endpoint, err == nil && endpoint.Hostname() != "" && (endpoint.Scheme == "http" || endpoint.Scheme == "https")
}

// parseHeaders skips empty and malformed entries. For one of those, the exporters' own parser logs the whole
// list with its secrets, and sends no header.
func parseHeaders(list string, logger *slog.Logger) map[string]string {
	headers := map[string]string{}
	for index, entry := range strings.Split(list, ",") {
		name, escapedValue, hasValue := strings.Cut(entry, "=")
		value, err := url.PathUnescape(escapedValue)
		name, value = strings.TrimSpace(name), strings.TrimSpace(value)
		if hasValue && err == nil && httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(value) {
			headers[name] = value
		} else if strings.TrimSpace(entry) != "" {
			logger.Warn("ignoring an entry of the OTLP headers, expected NAME=VALUE with a percent-encoded VALUE", "index", index)
		}
	}
	return headers
}

// urlPattern captures the scheme and host of a URL. Its user information, path and query may hold secrets.
var urlPattern = regexp.MustCompile(`(\w+://)(?:\S*@)?([^\s/?"]*)[^\s"]*`)

func redactError(err error) string { return urlPattern.ReplaceAllString(err.Error(), "$1$2") }

func loadResource(config Config) *resource.Resource {
	identity, err := resource.New(context.Background(), resource.WithAttributes(
		attribute.String("service.name", "burst"), attribute.String("service.instance.id", config.NodeName),
	), resource.WithFromEnv())
	if err != nil {
		config.Logger.Warn("ignoring a malformed entry of OTEL_RESOURCE_ATTRIBUTES", "error", err)
	}
	return identity
}
