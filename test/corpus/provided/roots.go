package main

import (
	"crypto/x509"
	"os"
	"runtime"
)

// selectRoots runs in the handler, before its first use of the authorities.
var selectRoots = func() {
	if certificate, err := os.ReadFile("certificate.pem"); err == nil {
		_ = os.WriteFile("/tmp/roots.pem", certificate, 0o600) // the count of authorities shows a failure
	}
}

// newRoots returns the number of authorities, and the allocations that reading them took.
func newRoots() handler {
	return func(step int) any {
		if step != 0 {
			return nil
		}
		selectRoots()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		pool, _ := x509.SystemCertPool()
		runtime.ReadMemStats(&after)
		return []int{len(pool.Subjects()), int(after.Mallocs - before.Mallocs)} //nolint:staticcheck // On Linux, it lists the system's too.
	}
}
