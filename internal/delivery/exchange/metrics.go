package exchange

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"
)

// RegisterHashFailures returns the node's counter of chunks that failed verification. A node that is
// both a host and a store has one counter for the two roles. A nil registerer registers nothing.
func RegisterHashFailures(registerer prometheus.Registerer) prometheus.Counter {
	counter := prometheus.NewCounter(prometheus.CounterOpts{
		Name: "burst_chunk_hash_failures_total", Help: "Chunks, read from disk or received, that did not match their hash.",
	})
	if registerer == nil {
		return counter
	}
	if registered, ok := errors.AsType[prometheus.AlreadyRegisteredError](registerer.Register(counter)); ok {
		return registered.ExistingCollector.(prometheus.Counter)
	}
	return counter
}
