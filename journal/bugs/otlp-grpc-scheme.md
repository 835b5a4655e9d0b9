# An OTLP endpoint with the scheme `grpc` turned the log export off

An independent tester (a model) of the clients found this regression of ba0ac9e: with `grpc://HOST:PORT`, a real collector got 0 of 20 lines, against 20 at 21284de. The new check of endpoints allowed only `http` and `https`.

With that protocol, `grpc` now means `https` if a certificate variable is set, and `http` otherwise. The first fix passed the scheme to the exporter as the release did. Another tester found that it then
exported in cleartext if the certificate was unreadable (`TestGRPCSchemeUsesTLSAlthoughItsCertificateIsUnreadable`).
The case "grpc scheme" of `TestGRPCExportReachesAPlainCollector` fails without the fix.
A third tester found that the mapping missed `GRPC://`, so it ignores case.
