# An OTLP endpoint with the scheme `grpc` turned the log export off

An independent tester (a model) of the clients found this regression of ba0ac9e: with `grpc://HOST:PORT`, a real collector got 0 of 20 lines, against 20 at 21284de. The new check of endpoints allowed only `http` and `https`.

It now allows `grpc` with that protocol, and passes it to the exporter as the release did. Mapping it to `http` would have turned TLS off for those who set a certificate variable.
The case "grpc scheme" of `TestGRPCExportReachesAPlainCollector` fails without the fix.
