// Package health decides a cluster's overall state, which `burst status` and the dashboard both show. It does no I/O.
package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// The thresholds are those of BurstFunctionFailing and BurstFunctionErrorRateHigh in packaging/alerts.yml.
	failingShare, failingCount   = 0.5, 3
	degradedShare, degradedCount = 0.02, 5

	// recoveryDelay is how long failures or refusals must have ceased, with a success since, before they no longer decide a state.
	recoveryDelay = 10 * time.Second

	// maxListedCount bounds the names in one finding, and the findings about functions.
	maxListedCount = 5
)

// Observation holds the inputs of the state that api.Status lacks.
type Observation struct {
	HasCatalogLeader                         bool
	AreGroupsReplicated, AreChunksReplicated bool
	StoreProblems, SpaceProblems             []string
	Functions                                activity.Summaries
	// Losses describes the groups of which no running store has data.
	Losses []string
	// OriginFindings names missing chunks, and a wrong or shared --origin.
	OriginFindings []string
	// OverflowingCells is the result of ListOverflowingCells.
	OverflowingCells []string
	// HostsWithoutCopies names the hosts that have yet to store the home copies which replace lost ones.
	HostsWithoutCopies []string
	// SlotDemands and PrewarmSlots are keyed by function.
	SlotDemands  map[string]*wire.SlotDemand
	PrewarmSlots map[string]uint32
	// DuplicateNodes describes the processes that wait for the name of another live one.
	DuplicateNodes []string
	// ExpiredCertificates names the nodes that can open and accept no new connection, once for each role.
	ExpiredCertificates []string
	// StoresWithoutClusterTime names the stores whose clocks no others have confirmed since their start.
	StoresWithoutClusterTime []string
	// NodesWithoutLease names the gateways and schedulers that answer and take no work, once for each role.
	NodesWithoutLease []string
	// SlowGateways names the gateways that fail their health check for being much later than the others.
	SlowGateways []string
	// These count the decisions of all gateways in the last minute.
	AcceptedCount, RefusedCount, UnconfirmedCount uint64
	// RecoveryAges has the time since the last of those 429s and 503s for each gateway that has any, or zero if it has accepted nothing since.
	RecoveryAges []time.Duration
}

var statesByRank = []string{api.StateFailing, api.StateDegraded, api.StateHealthy}

// CompareStates puts the worse state first.
func CompareStates(a, b string) int {
	return cmp.Compare(slices.Index(statesByRank, a), slices.Index(statesByRank, b))
}

// AssessFunction returns the severity of a function's recent failures.
func AssessFunction(summary *activity.Summary) string {
	if summary.SuccessCount > 0 && summary.LastSuccessAge < summary.LastFailureAge && summary.LastFailureAge >= recoveryDelay {
		return api.StateHealthy
	}
	return assessFailures(summary.FailureCount, summary.FailureCount+summary.SuccessCount)
}

func assessFailures(failureCount, totalCount uint64) string {
	failures, results := float64(failureCount), float64(totalCount)
	switch {
	case failures >= failingCount && failures > failingShare*results:
		return api.StateFailing
	case failures >= degradedCount && failures > degradedShare*results, failures > failingShare*results:
		return api.StateDegraded
	default:
		return api.StateHealthy
	}
}

type assessment struct {
	api.Status
	Observation
}

// AssessStatus returns status with its State, Findings, FullyReplicated, Slots and the fields about zones set.
func AssessStatus(status api.Status, observation Observation) api.Status {
	a := &assessment{status, observation}
	a.checkStores()
	a.checkCapacity()
	a.checkDecisions()
	a.checkCaches()
	a.checkFunctions()
	a.checkNodes()
	a.checkRedundancy()
	a.checkZones()
	a.Slots = a.countSlots()
	slices.SortStableFunc(a.Findings, func(x, y api.Finding) int { return CompareStates(x.Severity, y.Severity) })
	if a.State = api.StateHealthy; len(a.Findings) > 0 {
		a.State = a.Findings[0].Severity
	}
	return a.Status
}

func (a *assessment) addFinding(severity, format string, arguments ...any) {
	if finding := (api.Finding{Severity: severity, Text: fmt.Sprintf(format, arguments...)}); !slices.Contains(a.Findings, finding) {
		a.Findings = append(a.Findings, finding)
	}
}

// listServing returns the nodes that take work in a role. A draining scheduler still replaces a failed
// one, and a draining store keeps its replicas until others have them.
func (a *assessment) listServing(role string) []api.Node {
	return slices.DeleteFunc(slices.Clone(a.Nodes), func(node api.Node) bool {
		return node.Down || !slices.Contains(node.Roles, role) ||
			role == api.RoleHost && (node.Draining || !node.HasSession || node.Fault != "") || role == api.RoleGateway && node.Draining
	})
}

func (a *assessment) checkStores() {
	for _, loss := range a.Losses {
		a.addFinding(api.StateFailing, "%s", loss)
	}
	if a.UnavailableShardCount > 0 {
		a.addFinding(api.StateFailing, "%d of %d shards have no reachable leader, so their invocations get 503, or 429 if they have no ID", a.UnavailableShardCount, a.ShardCount)
	}
	if !a.HasCatalogLeader {
		a.addFinding(api.StateFailing, "the catalog has no reachable leader, so nothing can be changed, no node can join, and the runs of a host that fails must wait")
	}
	for _, problem := range slices.Sorted(slices.Values(a.SpaceProblems)) {
		a.addFinding(api.StateFailing, "%s", problem)
	}
	for _, problem := range slices.Concat(a.StoreProblems, a.OriginFindings) {
		a.addFinding(api.StateDegraded, "%s", problem)
	}
}

func (a *assessment) checkCapacity() {
	if a.IsMembershipUnknown {
		a.addFinding(api.StateFailing, api.MembershipUnknownProblem)
		return
	}
	if len(a.listServing(api.RoleGateway)) == 0 {
		a.addFinding(api.StateFailing, "no gateway passes its health check")
	}
	hosts := a.listServing(api.RoleHost)
	switch {
	case len(a.listServing(api.RoleScheduler)) == 0:
		a.addFinding(api.StateFailing, "no scheduler is up, so no invocation can start")
	case a.hasUnreportedHosts(): // checkNodes names them.
	case len(hosts) == 0:
		a.addFinding(api.StateFailing, "no host takes work, so no invocation can start")
	case !slices.ContainsFunc(hosts, func(host api.Node) bool { return host.BusyCount < host.Slots }):
		a.addFinding(api.StateDegraded, "every slot is busy, so new invocations get 429")
	}
}

// hasUnreportedHosts reports whether hosts may be taking work although no scheduler has reported them, because theirs did not answer.
func (a *assessment) hasUnreportedHosts() bool {
	isSilentScheduler := func(node api.Node) bool { return node.Down && slices.Contains(node.Roles, api.RoleScheduler) }
	return slices.ContainsFunc(a.Nodes, isSilentScheduler) && slices.ContainsFunc(a.Nodes, isUnreportedHost)
}

func isUnreportedHost(node api.Node) bool {
	return slices.Contains(node.Roles, api.RoleHost) && !node.HasSession && !node.Down && !node.Draining
}

func (a *assessment) checkDecisions() {
	for _, name := range slices.Sorted(slices.Values(a.SlowGateways)) {
		a.addFinding(api.StateDegraded, "gateway %s reaches the stores much later than the others, so it fails its health check. Check its CPU and its network", name)
	}
	if len(a.RecoveryAges) > 0 && slices.Min(a.RecoveryAges) >= recoveryDelay {
		return
	}
	declinedCount := a.RefusedCount + a.UnconfirmedCount
	if severity := assessFailures(declinedCount, declinedCount+a.AcceptedCount); severity != api.StateHealthy {
		a.addFinding(severity, "%d of %d requests in the last minute were not accepted: %d got 429 and %d got 503",
			declinedCount, declinedCount+a.AcceptedCount, a.RefusedCount, a.UnconfirmedCount)
	}
}

func (a *assessment) checkFunctions() {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(a.Functions)), func(name string) bool { return AssessFunction(a.Functions[name]) == api.StateHealthy })
	slices.SortFunc(names, func(x, y string) int {
		first, second := a.Functions[x], a.Functions[y]
		return cmp.Or(CompareStates(AssessFunction(first), AssessFunction(second)), cmp.Compare(second.FailureCount, first.FailureCount), cmp.Compare(x, y))
	})
	for index, name := range names {
		summary := a.Functions[name]
		if index == maxListedCount {
			a.addFinding(AssessFunction(summary), "more functions with failures: %s", joinNames(names[index:]))
			break
		}
		a.addFinding(AssessFunction(summary), "function %s failed %d of %d invocations in the last minute, last with %.80q",
			name, summary.FailureCount, summary.FailureCount+summary.SuccessCount, summary.LastErrorType)
	}
}

func (a *assessment) checkNodes() {
	namesByState, fault := map[string][]string{}, ""
	for _, node := range slices.Concat(a.Nodes, a.AbsentNodes) {
		switch {
		case node.Down:
			namesByState["down"] = append(namesByState["down"], node.Name)
		case node.Fault != "":
			fault = cmp.Or(fault, fmt.Sprintf("cannot start sandboxes (%s: %.300s)", node.Name, node.Fault))
			namesByState[fault] = append(namesByState[fault], node.Name)
		case node.Draining:
			namesByState["draining"] = append(namesByState["draining"], node.Name)
		case slices.Contains(node.Roles, api.RoleHost) && !node.HasSession:
			namesByState["not reported by a scheduler"] = append(namesByState["not reported by a scheduler"], node.Name)
		}
	}
	for _, description := range slices.Compact(slices.Sorted(slices.Values(a.DuplicateNodes))) {
		const state = "not registered, because a running node has the same name"
		namesByState[state] = append(namesByState[state], description)
	}
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		a.addFinding(api.StateDegraded, "%s: %s", state, joinNames(namesByState[state]))
	}
}

// ListMissingNodes describes each role that has too few nodes to survive the loss of one.
func ListMissingNodes(countNodes func(role string) int) (descriptions []string) {
	for _, required := range []struct {
		role  string
		count int
	}{{api.RoleStore, 3}, {api.RoleGateway, 2}, {api.RoleScheduler, 2}, {api.RoleHost, 2}} {
		if count := countNodes(required.role); count < required.count {
			descriptions = append(descriptions, fmt.Sprintf("%d %ss (has %d)", required.count, required.role, count))
		}
	}
	return descriptions
}

// checkRedundancy sets FullyReplicated. A member that is listed but down has not been replaced yet.
func (a *assessment) checkRedundancy() {
	causes := ListMissingNodes(func(role string) int { return len(a.listServing(role)) })
	var cause string
	switch {
	case a.IsMembershipUnknown:
		cause = "its members are unknown"
	case len(a.ExpiredCertificates) > 0:
		cause = "no connection can be opened until these expired certificates are renewed with `burst cert issue`: " + joinNames(slices.Compact(slices.Sorted(slices.Values(a.ExpiredCertificates))))
	case len(a.StoresWithoutClusterTime) > 0:
		cause = "the queues of these stores wait until the clocks of most stores agree: " + joinNames(slices.Sorted(slices.Values(a.StoresWithoutClusterTime)))
	case len(causes) > 0:
		cause = "that needs " + strings.Join(causes, ", ")
	case !a.AreGroupsReplicated || a.UnavailableShardCount > 0:
		cause = "not every group has three current replicas"
	case !a.AreChunksReplicated:
		cause = "not every chunk has three replicas"
	case slices.ContainsFunc(a.Nodes, func(node api.Node) bool { return node.Down }):
		cause = "a node that does not answer is still a member"
	case len(a.NodesWithoutLease) > 0:
		cause = "these nodes take no work until they hold a lease: " + joinNames(slices.Compact(slices.Sorted(slices.Values(a.NodesWithoutLease))))
	case len(a.HostsWithoutCopies) > 0:
		cause = "hosts are still storing their copies of the current versions: " + joinNames(slices.Sorted(slices.Values(a.HostsWithoutCopies)))
	case slices.ContainsFunc(a.Nodes, isUnreportedHost):
		cause = "no scheduler has reported the copies of every host"
	}
	if a.FullyReplicated = cause == ""; !a.FullyReplicated {
		a.addFinding(api.StateDegraded, "the cluster cannot lose another node: %s", cause)
	}
}

func joinNames(names []string) string {
	if len(names) > maxListedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedCount], ", "), len(names)-maxListedCount)
	}
	return strings.Join(names, ", ")
}
