package api

import "time"

// Roles of a node.
const (
	RoleGateway   = "gateway"
	RoleScheduler = "scheduler"
	RoleStore     = "store"
	RoleHost      = "host"
)

// Overall states of a cluster, which are also the severities of findings.
const (
	// StateHealthy means that there is no finding, so the cluster can also lose a node.
	StateHealthy = "healthy"
	// StateDegraded means that invocations are served, but something needs an operator.
	StateDegraded = "degraded"
	// StateFailing means that invocations cannot be accepted or run, that most are refused, or that most of a function's fail.
	StateFailing = "failing"
)

// Finding is one reason for a state other than StateHealthy.
type Finding struct {
	Severity string `json:"severity"`
	Text     string `json:"text"`
}

// Condition is a problem with a code, by which a program can decide. Its text may change between releases.
type Condition struct {
	Code string `json:"code"`
	// Node is set for ConditionNodeUnreachable.
	Node string `json:"node,omitempty"`
	Text string `json:"text"`
}

// Codes of conditions. A later release may add some.
const (
	ConditionNodeUnreachable       = "node_unreachable"
	ConditionMembershipUnknown     = "membership_unknown"
	ConditionHostsUnreported       = "hosts_unreported"
	ConditionShardUnavailable      = "shard_unavailable"
	ConditionGroupsUnderReplicated = "groups_under_replicated"
	ConditionChunksUnderReplicated = "chunks_under_replicated"
	ConditionDataLost              = "data_lost"
	ConditionSpaceExhausted        = "space_exhausted"
	// These two need an operator, and their text has the remedy.
	ConditionStoreProblem  = "store_problem"
	ConditionOriginProblem = "origin_problem"
)

// Finalization is the outcome of finalizing an upgrade.
type Finalization struct {
	ClusterVersion uint32 `json:"cluster_version"`
}

// Status describes the cluster.
type Status struct {
	// State is the worst severity of Findings, which lists the worst first.
	State    string    `json:"state"`
	Findings []Finding `json:"findings,omitempty"`
	// FullyReplicated is true when the cluster can lose another node.
	FullyReplicated bool `json:"fully_replicated"`
	// ZoneTolerant is true when the cluster can lose any one zone and keep its data and every role. Otherwise ZoneProblem says why
	// not, if any node has a zone.
	ZoneTolerant bool   `json:"zone_tolerant"`
	ZoneProblem  string `json:"zone_problem,omitempty"`
	// Zones lists the zones of Nodes, by name.
	Zones []Zone `json:"zones,omitempty"`
	// Slots is for an autoscaler. It is nil unless the catalog and every shard have a leader.
	Slots *SlotCounts `json:"slots,omitempty"`
	// Conditions says which stores, shards and schedulers did not answer or need an operator, with the errors. Problems has their texts.
	Conditions []Condition `json:"conditions,omitempty"`
	Problems   []string    `json:"problems,omitempty"`
	Nodes      []Node      `json:"nodes"`
	// IsMembershipUnknown is set if Nodes has only the stores, because no catalog has answered since the gateway started.
	IsMembershipUnknown bool `json:"membership_unknown,omitempty"`
	// AbsentNodes have left the cluster. Each is listed until it returns or is forgotten.
	AbsentNodes []Node `json:"absent_nodes,omitempty"`

	// ClusterVersion is the version of the formats and the protocol in use. It is below a node's SupportedVersion until the upgrade is finalized.
	ClusterVersion uint32 `json:"cluster_version"`

	// ResultRetentionMs is the least time for which a result is kept. It is zero if no shard answered.
	ResultRetentionMs int64 `json:"result_retention_ms,omitempty"`

	ShardCount int `json:"shard_count"`
	// UnavailableShardCount counts the shards that did not answer, which the next two fields omit.
	UnavailableShardCount int `json:"unavailable_shard_count"`
	// UnfinishedCount and OldestUnfinishedMs describe accepted invocations without a result.
	UnfinishedCount    uint64 `json:"unfinished_count"`
	OldestUnfinishedMs int64  `json:"oldest_unfinished_ms"`
	// QueueLoad covers the queues of all functions, which UnfinishedCount omits.
	QueueLoad
}

// SlotCounts compares the slots of the hosts that take work with those that the cluster needs.
type SlotCounts struct {
	Total uint64 `json:"total"`
	// Demand counts the invocations that run or could start, and Prewarm the sandboxes that prewarms hold or will within 30 minutes.
	Demand  uint64 `json:"demand"`
	Prewarm uint64 `json:"prewarm"`
	// Needed is the sum, over the functions, of the larger of those two.
	Needed uint64 `json:"needed"`
}

// Zone describes the hosts of one zone that take work.
type Zone struct {
	Name      string `json:"name"`
	Slots     int    `json:"slots"`
	BusyCount int    `json:"busy_count"`
	// SpareSlots is what the other zones would have left if they ran all of the cluster's busy sandboxes. It is negative if they lack slots for that.
	SpareSlots int `json:"spare_slots"`
}

// Node describes a gateway, scheduler, store or host.
type Node struct {
	Name    string   `json:"name"`
	Roles   []string `json:"roles"`
	Address string   `json:"address"`
	Zone    string   `json:"zone,omitempty"`
	// URL is the base of /metrics and /healthz. It is empty for a store that did not answer.
	URL      string `json:"url,omitempty"`
	Draining bool   `json:"draining,omitempty"`
	// RemainingWork says why a draining host or gateway cannot be stopped yet.
	RemainingWork string `json:"remaining_work,omitempty"`
	// Down is set for a node that is absent or did not answer.
	Down bool `json:"down,omitempty"`
	// DownSince is when an absent node left, if that is known.
	DownSince time.Time `json:"down_since,omitzero"`
	// IsInStoreDirectory is set for exactly the nodes that are or were stores, if any store has answered.
	IsInStoreDirectory bool `json:"in_store_directory,omitempty"`
	// SupportedVersion is the highest cluster version that the node's binary supports. It is zero for a store that is down.
	SupportedVersion uint32 `json:"supported_version,omitempty"`

	// HasCatalog and Shards name the replicas that are placed on a store.
	HasCatalog bool     `json:"catalog,omitempty"`
	Shards     []uint32 `json:"shards,omitempty"`
	// IsDemoted is set for a store that is down, once its shards no longer need it for the restart of another store.
	IsDemoted bool `json:"demoted,omitempty"`

	// The remaining fields describe hosts.
	Cell      string `json:"cell,omitempty"`
	Slots     uint32 `json:"slots,omitempty"`
	BusyCount uint32 `json:"busy_count,omitempty"`
	IdleCount uint32 `json:"idle_count,omitempty"`
	// HasSession is set if a scheduler has reported the counts.
	HasSession bool `json:"has_session,omitempty"`
	// Fault says why the host cannot start any sandbox. It gets no work meanwhile.
	Fault string `json:"fault,omitempty"`
}

// MembershipUnknownProblem is among the problems of a status with IsMembershipUnknown.
const MembershipUnknownProblem = "the gateways, schedulers and hosts are unknown, because the catalog has not answered since this gateway started"

// DrainRequest starts or stops draining a node.
type DrainRequest struct {
	Draining bool `json:"draining"`
}

// BlocksFinalization reports whether an absent node ran a release that has no version above clusterVersion, and may return to work.
func (n Node) BlocksFinalization(clusterVersion uint32) bool {
	return n.SupportedVersion != 0 && n.SupportedVersion <= clusterVersion && !n.Draining
}
