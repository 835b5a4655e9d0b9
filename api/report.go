package api

// DeployReport is what the author of a function should know about its initialization.
type DeployReport struct {
	// StartMs is the time in which a sandbox asked for its first event at the deploy, on a host that had its pages.
	StartMs float64 `json:"start_ms"`
	// PrimeCount is the number of invocations with a prime event that precede the snapshot.
	PrimeCount uint32 `json:"prime_count,omitempty"`
	// Barriers are the first 10 reasons why the version does not have a faster snapshot mode, or why a full one is not primed.
	Barriers []Barrier `json:"barriers,omitempty"`
	// Output is the last 64 KiB that initialization printed.
	Output string `json:"output,omitempty"`
	// ClosedConnections has the HOST:PORT of each connection that every copy finds closed.
	ClosedConnections []string `json:"closed_connections,omitempty"`
	// EntropyCallSites drew random values during initialization. Those values are the same in every copy.
	EntropyCallSites []string        `json:"entropy_call_sites,omitempty"`
	WarmupFailures   []WarmupFailure `json:"warmup_failures,omitempty"`
}

// Barrier is a step of initialization, or its result, that the copies of a snapshot cannot share.
type Barrier struct {
	// Kind is draw, clock, connection, file, pending or state.
	Kind string `json:"kind"`
	// Location is the responsible line, function or file, if it is known.
	Location    string `json:"location,omitempty"`
	Description string `json:"description"`
	Remedy      string `json:"remedy"`
}

// WarmupFailure describes a warm-up event that ended in a function error.
type WarmupFailure struct {
	// EventNumber is 1 for the first event. The prime events follow the warm-up events.
	EventNumber uint32 `json:"event_number"`
	ErrorType   string `json:"error_type"`
	// ErrorObject is the first 4 KiB of the result, and Output the last 4 KiB that the handler printed.
	ErrorObject string `json:"error_object"`
	Output      string `json:"output,omitempty"`
}
