# OTLP over gRPC exported nothing with two ordinary configurations

**Found by** an independent tester (a model) of the clients, with `HOST:PORT` as the endpoint, and with an `http://` endpoint while a
certificate variable was set.

**Cause.** The library parses the endpoint as a URL. It gets an empty host from `localhost:PORT`, and falls back to its default address
when parsing fails, over HTTP too. A certificate turns TLS on whatever the scheme is.

**Fix.** The host parses the endpoint. For gRPC, `HOST:PORT` takes its scheme from `OTEL_EXPORTER_OTLP_INSECURE`, and `http://` gets plain
credentials. A malformed endpoint turns the export off with a warning, so logs never go to an address that nobody chose.

**Tests.** `TestGRPCExportReachesAPlainCollector` has the tester's configurations, and `TestMalformedEndpointTurnsTheExportOff` the rest. There is no cost.
