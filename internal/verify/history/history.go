// Package history holds what clients, a witness and a fault injector saw during a verification run,
// and checks that record against the promises. It does no I/O beyond encoding the record.
//
// Every time is an offset on the verifier's monotonic clock, so no check depends on the cluster's clocks.
package history

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

const formatVersion = 1

// Operation is the kind of a request.
type Operation string

// The operations.
const (
	OperationSubmit Operation = "submit"
	OperationGet    Operation = "get"
	// OperationConflict submits another event under an ID that is known to be accepted.
	OperationConflict Operation = "conflict"
)

// Exchange is one request and its response.
type Exchange struct {
	Operation Operation     `json:"operation"`
	Call      time.Duration `json:"call_ns"`
	Return    time.Duration `json:"return_ns"`
	// Status is zero after a transport error or a client timeout.
	Status        int    `json:"status"`
	Body          string `json:"body,omitempty"`
	Version       string `json:"version,omitempty"`
	FunctionError string `json:"function_error,omitempty"`
	Host          string `json:"host,omitempty"`
	Attempt       int    `json:"attempt,omitempty"`
	HasRetryAfter bool   `json:"has_retry_after,omitempty"`
	// Gateway, Decision and GatewayDecision are those of probe.Response.
	Gateway         string        `json:"gateway"`
	Decision        time.Duration `json:"decision_ns,omitempty"`
	GatewayDecision time.Duration `json:"gateway_decision_ns,omitempty"`
}

func (e Exchange) isAccepted() bool {
	return e.Status == http.StatusOK || e.Status == http.StatusAccepted
}

func (e Exchange) isIndeterminate() bool {
	return e.Status == 0 || e.Status == http.StatusServiceUnavailable
}

// Run is one execution of a handler, as the witness saw it. A time is zero if no report arrived.
type Run struct {
	ID      string        `json:"id"`
	Started time.Duration `json:"started_ns"`
	Ended   time.Duration `json:"ended_ns"`
}

// Invocation is everything known about one ID.
type Invocation struct {
	Function string         `json:"function"`
	ID       string         `json:"id"`
	Event    workload.Event `json:"event"`
	// EventBytes is the size to which the event is padded.
	EventBytes int `json:"event_bytes,omitempty"`
	// Exchanges are in the order of their return. The last one is the read after all faults.
	Exchanges []Exchange `json:"exchanges"`
	// Runs are in the order of their first report.
	Runs []Run `json:"runs,omitempty"`
}

// WasAccepted reports whether any response confirmed the invocation.
func (i *Invocation) WasAccepted() bool {
	return slices.ContainsFunc(i.Exchanges, Exchange.isAccepted)
}

// Deploy is one deploy. The deploys of one function do not overlap and are listed in order.
type Deploy struct {
	Function string        `json:"function"`
	Seed     uint64        `json:"seed"`
	Call     time.Duration `json:"call_ns"`
	Return   time.Duration `json:"return_ns"`
	// Version is empty unless the deploy was acknowledged. A failed deploy may still take effect,
	// until a later one is acknowledged.
	Version string            `json:"version,omitempty"`
	Error   string            `json:"error,omitempty"`
	Use     report.VersionUse `json:"use"`
	// UseError is set if no read of Use succeeded, or the last one of a current version failed.
	UseError    string `json:"use_error,omitempty"`
	IsUnderLoad bool   `json:"under_load,omitempty"`
}

const (
	// RoleAll is the role of a fault that hits every node.
	RoleAll = "all"
	// RoleZone is the role of a fault that hits every node of the zone that Fault.Node names.
	RoleZone = "zone"
	// RoleOutage is the role of a fault that hits several stores, which Fault.Damage names.
	RoleOutage = "outage"
	// RoleAdmin is the role of a fault that hits an administrative request, and no node.
	RoleAdmin = "admin"
)

// The actions on whole nodes. Other actions name a kind of file or of administrative request.
const (
	ActionKill     = "kill"
	ActionPause    = "pause"
	ActionIsolate  = "isolate"
	ActionWipe     = "wipe"
	ActionCorrupt  = "corrupt"
	ActionRollback = "rollback"
	ActionStop     = "stop"
	// ActionCleanRollback returns to a copy of the disk that was taken after an orderly stop.
	ActionCleanRollback = "clean-rollback"
	// ActionDowngrade undoes ActionUpgrade, which ActionFinalize makes permanent.
	ActionUpgrade   = "upgrade"
	ActionDowngrade = "downgrade"
	ActionFinalize  = "finalize"
	// ActionPowerLoss is a kill that also drops every write that was not synced.
	ActionPowerLoss = "power-loss"
	ActionFillDisk  = "fill-disk"
	// These isolate the connections that other nodes open, or those that the node opens.
	ActionIsolateIncoming = "isolate-incoming"
	ActionIsolateOutgoing = "isolate-outgoing"
	// The actions of RoleOutage: the catalog loses its majority, or a store crashes and restarts while another store or a zone is down.
	ActionCatalog       = "catalog"
	ActionStoreAndCrash = "store-and-crash"
	ActionZoneAndCrash  = "zone-and-crash"
)

// Fault is one injected fault. Faults do not overlap and are listed in order.
type Fault struct {
	Role   string `json:"role"`
	Action string `json:"action"`
	Node   string `json:"node,omitempty"`
	// NodeRoles are all roles of Node. The fault affects each of them.
	NodeRoles []string `json:"node_roles,omitempty"`
	// NodeURL is set for a gateway, as in Exchange.Gateway.
	NodeURL string        `json:"node_url,omitempty"`
	Began   time.Duration `json:"began_ns"`
	// Recovered is the time at which the cluster could lose another node again.
	Recovered time.Duration `json:"recovered_ns"`
	// Error is set if the cluster did not recover, or a node exited by itself.
	Error string `json:"error,omitempty"`
	// ServiceError is set if the other nodes did not finish invocations while the fault lasted.
	ServiceError string `json:"service_error,omitempty"`
	// Damage describes what was done to a file.
	Damage string `json:"damage,omitempty"`
	// Pause is that of another node, if the fault includes one.
	Pause *Fault `json:"pause,omitempty"`
	// Change is set for RoleAdmin.
	Change *ChangeOutcome `json:"change,omitempty"`
	// IsSkipped is set if the fault tested nothing, such as when no file of its kind existed.
	IsSkipped bool `json:"skipped,omitempty"`
}

// ChangeOutcome is what followed when an administrative request arrived after a later change was acknowledged.
type ChangeOutcome struct {
	// RetryError is set if the earlier call failed although only its first try was disturbed.
	RetryError string `json:"retry_error,omitempty"`
	// AddedVersionCount is the number of versions that the earlier call made, if it was a deploy.
	AddedVersionCount int `json:"added_versions,omitempty"`
	// LateStatus is the HTTP status of the late request.
	LateStatus int `json:"late_status"`
	// ExpectedState is what the later change established, and ActualState was read after the late request.
	ExpectedState string `json:"expected_state"`
	ActualState   string `json:"actual_state"`
}

// Describe names the fault's kind, its node and any damage.
func (f Fault) Describe() string {
	description := strings.TrimSpace(f.Role + ":" + f.Action + " " + f.Node)
	if f.Damage != "" {
		description += " (" + f.Damage + ")"
	}
	return description
}

// HitsHosts reports whether the fault can interrupt runs.
func (f Fault) HitsHosts() bool {
	if f.Role == api.RoleHost && (f.Action == ActionUpgrade || f.Action == ActionDowngrade) { // The host first finishes them.
		return false
	}
	return f.Role == api.RoleHost || f.Role == RoleAll || f.Role == RoleZone || f.Action == ActionZoneAndCrash
}

func (f Fault) hasRole(role string) bool { return f.Role == role || slices.Contains(f.NodeRoles, role) }

// Limits holds the most handlers that may run at once. Zero means no limit.
type Limits struct {
	ByHost     map[string]int `json:"by_host"`
	ByFunction map[string]int `json:"by_function"`
}

// History is the record of one run.
type History struct {
	FormatVersion int    `json:"format_version"`
	Seed          uint64 `json:"seed"`
	StateMB       int    `json:"state_mb"`
	// BeganAt is the wall-clock time of offset zero, for comparison with logs. No check uses it.
	BeganAt    time.Time     `json:"began_at"`
	Duration   time.Duration `json:"duration_ns"`
	HasWitness bool          `json:"has_witness"`
	// HasOutsideFaults is set when Faults is incomplete, so any rerun may have a cause.
	HasOutsideFaults bool                 `json:"has_outside_faults"`
	Limits           Limits               `json:"limits"`
	Faults           []Fault              `json:"faults"`
	Deploys          []Deploy             `json:"deploys"`
	Orders           []*Order             `json:"orders,omitempty"`
	Queued           []*QueuedInvocation  `json:"queued,omitempty"`
	Payloads         []*PayloadInvocation `json:"payloads,omitempty"`
	Invocations      []*Invocation        `json:"-"`
	// ExitError names a node that had exited by itself at the end of the run.
	ExitError string `json:"exit_error,omitempty"`
}

// Write encodes the history as JSON lines: first the run, then one line for each invocation.
func (h History) Write(w io.Writer) error {
	h.FormatVersion = formatVersion
	buffered := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffered)
	err := encoder.Encode(h)
	for index := 0; err == nil && index < len(h.Invocations); index++ {
		err = encoder.Encode(h.Invocations[index])
	}
	if err != nil {
		return err
	}
	return buffered.Flush()
}
