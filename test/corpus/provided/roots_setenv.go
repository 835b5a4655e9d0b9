//go:build setenv

package main

import "os"

func init() {
	selectRoots = func() { _ = os.Setenv("SSL_CERT_FILE", "/var/task/certificate.pem") }
}
