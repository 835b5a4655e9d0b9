package api

import "time"

// Overview is the status with one sample of the cluster's activity. Totals count from the start of each
// process, so a rate is the difference between two samples, node by node.
type Overview struct {
	Status Status `json:"status"`

	// Totals has an entry for each gateway and store that answered, by node name.
	Totals map[string]*Totals `json:"totals"`
	// StartLatencyBoundsMs are the upper bounds of Totals.StartCounts, whose last bucket has none.
	StartLatencyBoundsMs []float64 `json:"start_latency_bounds_ms"`

	// Functions lists some of the FunctionCount functions that match the search: failing ones, then the
	// busiest, and always those that were deployed last.
	Functions     []FunctionLoad `json:"functions"`
	FunctionCount int            `json:"function_count"`
	// IsCatalogAvailable is false if Functions may lack idle functions.
	IsCatalogAvailable bool `json:"is_catalog_available"`
	// IsActivityComplete is false if Functions may lack the results that some store committed.
	IsActivityComplete bool `json:"is_activity_complete"`

	// Version is the current version of the requested function, if it is known to have one.
	Version *Version `json:"version,omitempty"`
	// Detail is set with Version.
	Detail *FunctionDetail `json:"detail,omitempty"`
	// IsVersionUnknown is set if the catalog did not say whether the function is deployed.
	IsVersionUnknown bool `json:"is_version_unknown"`
	// Hosts has an entry for each host that a scheduler reported, by node name.
	Hosts map[string]HostOverview `json:"hosts"`
}

// Totals are one node's counters.
type Totals struct {
	Accepted    uint64 `json:"accepted"`
	Refused     uint64 `json:"refused"`
	Unconfirmed uint64 `json:"unconfirmed"`
	Reruns      uint64 `json:"reruns"`
	OriginBytes uint64 `json:"origin_bytes"`
	// Dequeued counts the invocations that have left a queue to run. StartCounts omits them.
	Dequeued uint64 `json:"dequeued"`
	// StartCounts is a cumulative histogram of start latency.
	StartCounts []uint64 `json:"start_counts"`
}

// FunctionLoad describes a function's unfinished invocations, and its results of the last minute.
type FunctionLoad struct {
	Function string `json:"function"`
	// State is the severity of the function's failures, or StateHealthy.
	State           string    `json:"state"`
	DeployedAt      time.Time `json:"deployed_at,omitzero"`
	UnfinishedCount uint64    `json:"unfinished_count"`
	QueueLoad

	// RefusalCount counts the submits that stores have refused. It omits those that an overloaded gateway has.
	RefusalCount      uint64 `json:"refusal_count"`
	LastRefusalReason string `json:"last_refusal_reason,omitempty"`
	LastRefusalAgeMs  int64  `json:"last_refusal_age_ms,omitempty"`

	ResultsPerSecond float64 `json:"results_per_second"`
	SuccessCount     uint64  `json:"success_count"`
	FailureCount     uint64  `json:"failure_count"`
	LastErrorType    string  `json:"last_error_type,omitempty"`
	// The durations last from the handler's entry to the result. They are unset without a result.
	DurationP50Ms *float64 `json:"duration_p50_ms,omitempty"`
	DurationP99Ms *float64 `json:"duration_p99_ms,omitempty"`
}

// FunctionDetail describes the requested function.
type FunctionDetail struct {
	FunctionLoad
	// Versions are those that get traffic, are staged, have an alias or had a result.
	Versions  []Version `json:"versions"`
	HostCount int       `json:"host_count"`
	// UnattributedRefusalCount counts the requests that gateways have refused or left unconfirmed beyond the stores' refusals.
	// They may be those of any function.
	UnattributedRefusalCount uint64 `json:"unattributed_refusal_count,omitempty"`
	// Capacity is nil unless the schedulers have reported every host.
	Capacity *FunctionCapacity `json:"capacity,omitempty"`
}

// FunctionCapacity describes what a function's current version could start.
type FunctionCapacity struct {
	// UsableSlotCount adds the slots that the function has to those that memory, its share and its cap leave it.
	UsableSlotCount uint32 `json:"usable_slot_count"`
	PrewarmedCount  uint32 `json:"prewarmed_count"`
	// ReadySandboxCount could start without fetching the version, on ReadyHostCount hosts. See Readiness.
	ReadySandboxCount uint64 `json:"ready_sandbox_count"`
	ReadyHostCount    int    `json:"ready_host_count"`
}

// HostOverview is a host's last report to its scheduler.
type HostOverview struct {
	// StoredPermille and InstalledPermille are the shares of Overview.Version, weighted by expected use,
	// that are on the host's disk and in its memory.
	StoredPermille    uint32 `json:"stored_permille"`
	InstalledPermille uint32 `json:"installed_permille"`
	// IsUnmeasured is set if the host has or is receiving the working set, and has not measured its shares.
	IsUnmeasured bool `json:"is_unmeasured,omitempty"`
	// PeerBytes is the total of chunk bytes received from other hosts.
	PeerBytes uint64 `json:"peer_bytes"`
}
