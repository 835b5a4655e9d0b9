package api

// Overview is one sample of a cluster's activity. Totals count from the start of each process, so a
// rate is the difference between two samples, node by node.
type Overview struct {
	// Totals has an entry for each gateway and store that answered, by node name.
	Totals map[string]*Totals `json:"totals"`
	// StartLatencyBoundsMs are the upper bounds of Totals.StartCounts, whose last bucket has none.
	StartLatencyBoundsMs []float64 `json:"start_latency_bounds_ms"`

	UnfinishedCount    uint64 `json:"unfinished_count"`
	OldestUnfinishedMs int64  `json:"oldest_unfinished_ms"`
	// BusiestFunctions lists a few functions, most unfinished invocations first.
	BusiestFunctions []FunctionLoad `json:"busiest_functions"`

	// Version is the current version of the requested function, if it has one.
	Version *Version       `json:"version,omitempty"`
	Hosts   []HostOverview `json:"hosts"`
	// Problems names what did not answer. Its share of the other fields is missing.
	Problems []string `json:"problems"`
}

// Totals are one node's counters.
type Totals struct {
	Accepted    uint64 `json:"accepted"`
	Refused     uint64 `json:"refused"`
	Unconfirmed uint64 `json:"unconfirmed"`
	Reruns      uint64 `json:"reruns"`
	OriginBytes uint64 `json:"origin_bytes"`
	// StartCounts is a cumulative histogram of start latency.
	StartCounts []uint64 `json:"start_counts"`
}

// FunctionLoad counts a function's unfinished invocations.
type FunctionLoad struct {
	Function        string `json:"function"`
	UnfinishedCount uint64 `json:"unfinished_count"`
}

// Values of HostOverview.State. The first three refer to the working set of Overview.Version.
const (
	HostCold     = "cold"
	HostArriving = "arriving"
	HostCached   = "cached"
	// HostUnreachable is a member that no scheduler reports.
	HostUnreachable = "unreachable"
)

// HostOverview is a host as its scheduler sees it.
type HostOverview struct {
	Name      string `json:"name"`
	Cell      string `json:"cell"`
	State     string `json:"state"`
	Slots     uint32 `json:"slots"`
	BusyCount uint32 `json:"busy_count"`
	// PeerBytes is the total of chunk bytes received from other hosts.
	PeerBytes uint64 `json:"peer_bytes"`
}
