package api

// Roles of a node.
const (
	RoleGateway   = "gateway"
	RoleScheduler = "scheduler"
	RoleStore     = "store"
	RoleHost      = "host"
)

// Status describes the cluster.
type Status struct {
	// FullyReplicated is true when the cluster can lose another node.
	FullyReplicated bool `json:"fully_replicated"`
	// Problems says what is missing or did not answer.
	Problems []string `json:"problems,omitempty"`
	Nodes    []Node   `json:"nodes"`

	// ClusterVersion is the highest version of commands and data that every store has supported.
	ClusterVersion uint32 `json:"cluster_version"`

	ShardCount int `json:"shard_count"`
	// UnfinishedCount and OldestUnfinishedMs describe accepted invocations without a result.
	UnfinishedCount    uint64 `json:"unfinished_count"`
	OldestUnfinishedMs int64  `json:"oldest_unfinished_ms"`
}

// Node describes a live member, or a store whether it answers or not.
type Node struct {
	Name    string   `json:"name"`
	Roles   []string `json:"roles"`
	Address string   `json:"address"`
	// URL is the base of /metrics and /healthz. It is empty for a store that did not answer.
	URL      string `json:"url,omitempty"`
	Draining bool   `json:"draining,omitempty"`
	// SupportedVersion is the highest cluster version that a store's binary supports.
	SupportedVersion uint32 `json:"supported_version,omitempty"`

	// The remaining fields describe hosts.
	Cell      string `json:"cell,omitempty"`
	Slots     uint32 `json:"slots,omitempty"`
	BusyCount uint32 `json:"busy_count,omitempty"`
	IdleCount uint32 `json:"idle_count,omitempty"`
	// HasSession is set if a scheduler has reported the counts.
	HasSession bool `json:"has_session,omitempty"`
}

// SpaceProblemPrefix begins the problem that reports a shortage of space for results.
const SpaceProblemPrefix = "new invocations are refused: "

// DrainRequest starts or stops draining a node.
type DrainRequest struct {
	Draining bool `json:"draining"`
}
