package catalog

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// retainedVersionCount includes the current version, and not the staged ones.
	retainedVersionCount = 5
	stagedVersionCount   = 3
	maxWorkingSetCount   = 8
	// intentLifetime is how long an abandoned deploy delays chunk collection, and so also how long a
	// deploy may take.
	intentLifetime = time.Hour
)

func isPropagated(function *wire.CatalogFunction) bool {
	return function.PropagatedSequence >= function.Sequence
}

// beginDeploy opens no intent for a change that is decided, which spares its build.
func (s *state) beginDeploy(store kv.ReadWriter, request *wire.BeginDeployRequest, changeID uint64, unixMs int64) outcome {
	if result, isDecided := s.findOutcome(describeDeploy(changeID, request.Function, request.RequestHash)); isDecided {
		return result
	}
	s.counters.LastIntentId++
	s.intents.set(store, s.counters.LastIntentId, &wire.CatalogIntent{Function: request.Function, CreatedUnixMs: unixMs, ChangeId: changeID, RequestHash: request.RequestHash})
	return outcome{intentID: s.counters.LastIntentId}
}

func (s *state) renewIntent(store kv.ReadWriter, id uint64, unixMs int64) outcome {
	if s.intents.rows[id].GetFunction() != wire.BackupIntentName {
		return outcome{err: newEndedIntentError(id)}
	}
	intent := s.intents.copyRow(id)
	intent.CreatedUnixMs = unixMs
	s.intents.set(store, id, intent)
	return outcome{}
}

func newEndedIntentError(id uint64) error {
	return status.Errorf(codes.FailedPrecondition, "intent %d was aborted or is older than %s, so its chunks may be collected; start again", id, intentLifetime)
}

func (s *state) commitDeploy(store kv.ReadWriter, request *wire.CommitDeployRequest, unixMs int64, commandVersion uint32) outcome {
	version := request.Version
	intent := s.intents.rows[request.IntentId]
	switch {
	case intent == nil:
		return outcome{err: newEndedIntentError(request.IntentId)}
	case intent.Function != version.Function:
		return outcome{err: status.Errorf(codes.InvalidArgument,
			"deploy intent %d is for function %q, not %q", request.IntentId, intent.Function, version.Function)}
	case intent.CommittedVersion != nil:
		return outcome{version: intent.CommittedVersion, sequence: intent.CommittedVersion.Generation}
	}
	version.CreatedUnixMs = cmp.Or(version.CreatedUnixMs, unixMs)
	result := s.applyChange(store, describeDeploy(intent.ChangeId, version.Function, intent.RequestHash), nil, func() outcome {
		if isRuntimeKey(version.Function) {
			return s.saveRuntime(store, version)
		}
		current, _ := s.getVersionLocked(&wire.VersionKey{Function: version.Function}) // nil matches no base
		if request.IsCreation && current != nil {
			return outcome{err: status.Errorf(codes.Aborted, "function %q already exists", version.Function)}
		}
		if request.BaseGeneration != 0 && request.BaseGeneration != current.GetGeneration() ||
			len(request.BaseManifest) > 0 && !bytes.Equal(request.BaseManifest, current.GetManifest()) {
			return outcome{err: status.Errorf(codes.Aborted, "function %q was changed during the update, which had no effect; run it again", version.Function)}
		}
		if version.IsStaged {
			return s.stageVersion(store, intent.ChangeId, version)
		}
		return s.applyWithLabels(store, version.Function, request.Labels, func() outcome {
			result := s.makeCurrent(store, intent.ChangeId, version, request.BaseGeneration != 0 && bytes.Equal(current.Manifest, version.Manifest))
			if result.err == nil && current == nil {
				s.recordCreation(store, version.Function, commandVersion)
			}
			return result
		})
	})
	if result.err == nil {
		intent = proto.CloneOf(intent)
		intent.CommittedVersion = result.version
		s.intents.set(store, request.IntentId, intent)
	}
	return result
}

func (s *state) rollBack(store kv.ReadWriter, changeID uint64, key *wire.VersionKey) outcome {
	function, index, err := s.findVersionLocked(key)
	switch {
	case err != nil:
		return outcome{err: err}
	case len(key.ReplacedManifest) > 0 && !bytes.Equal(key.ReplacedManifest, function.Versions[0].Manifest):
		return outcome{err: status.Errorf(codes.Aborted, "function %q is at version %x, not at expected_version %.32x", key.Function, function.Versions[0].Manifest, key.ReplacedManifest)}
	case len(key.ReplacedManifest) > 0 && (function.PreviousConfig != nil || function.Canary != nil):
		return outcome{err: status.Errorf(codes.Aborted, "the last change of function %q kept its version, so expected_version does not identify it; send a change ID instead", key.Function)}
	case index == 0 && function.Canary != nil:
		return s.updateRouting(store, key.Function, function.Versions[0], func(function *wire.CatalogFunction) { function.Canary = nil })
	case len(key.Manifest) > 0 && index == 0:
		return outcome{version: function.Versions[0], sequence: function.Sequence}
	case index == 0 && function.PreviousConfig != nil:
		version := proto.CloneOf(function.Versions[0])
		version.Config = function.PreviousConfig
		return s.makeCurrent(store, changeID, version, true)
	case index == 0 && (len(function.Versions) == 1 || function.Versions[1].IsStaged):
		return outcome{err: status.Errorf(codes.FailedPrecondition, "function %q has no previous version", key.Function)}
	}
	return s.makeCurrent(store, changeID, proto.CloneOf(function.Versions[max(index, 1)]), false)
}

// makeCurrent gives version the next generation and puts it first. With keepsSnapshot, the sandboxes of the
// current version stay valid.
func (s *state) makeCurrent(store kv.ReadWriter, changeID uint64, version *wire.Version, keepsSnapshot bool) outcome {
	if err := s.checkVersion(changeID, version); err != nil {
		return outcome{err: err}
	}
	function := s.functions.copyRow(version.Function)
	if keepsSnapshot {
		function.SnapshotGeneration = cmp.Or(function.SnapshotGeneration, function.Versions[0].Generation)
		function.PreviousConfig = function.Versions[0].Config
	} else {
		function.SnapshotGeneration, function.PreviousConfig = 0, nil
		if routed := findRoutedVersion(function, version.Manifest); routed != nil { // Its sandboxes stay valid.
			function.SnapshotGeneration = routed.Generation
		}
		function.Canary, version.IsStaged = nil, false
	}
	version.Generation = s.advanceSequence(function)
	others := slices.DeleteFunc(function.Versions, func(other *wire.Version) bool { return bytes.Equal(other.Manifest, version.Manifest) })
	function.Versions = append([]*wire.Version{version}, others...)
	retireOldVersions(function)
	s.saveFunction(store, version.Function, function)
	return outcome{version: version, sequence: function.Sequence}
}

// checkVersion must precede any traffic to version.
func (s *state) checkVersion(changeID uint64, version *wire.Version) error {
	return cmp.Or(s.checkCallees(changeID, version), s.checkCPUFeatures(version), s.checkReservation(version))
}

// checkCallees keeps a scoped token from reaching other functions through one that it changes. It may keep the
// callees of the current version.
func (s *state) checkCallees(changeID uint64, version *wire.Version) error {
	if !s.counters.HasIssuedChange { // The gateways of earlier releases made this check.
		return nil
	}
	token := s.tokens.rows[s.changeOwners.rows[changeID].GetTokenId()]
	current, _ := s.getVersionLocked(&wire.VersionKey{Function: version.Function}) // nil has no callees
	for _, callee := range version.GetConfig().GetAllowInvoke() {
		if token != nil && !slices.Contains(token.Functions, callee) && !slices.Contains(current.GetConfig().GetAllowInvoke(), callee) {
			return status.Errorf(codes.PermissionDenied, "this token is not valid for function %q, so it cannot allow calls to it", callee)
		}
	}
	return nil
}

// checkCPUFeatures fails if there are hosts and none of them can run version.
func (s *state) checkCPUFeatures(version *wire.Version) error {
	var closest *wire.Member
	getMissing := func(host *wire.Member) cpufeature.Set {
		return cpufeature.Set(host.CpuFeatures).Missing(cpufeature.Set(version.RequiredCpuFeatures))
	}
	for _, row := range s.members.rows {
		if host := row.Member; host.Role == wire.Role_ROLE_HOST && !host.Draining {
			if getMissing(host) == 0 {
				return nil
			}
			if closest == nil || getMissing(host) < getMissing(closest) {
				closest = host
			}
		}
	}
	if closest == nil {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition,
		"no host can run version %x of function %q: host %s, for one, lacks the CPU features %v; deploy the function again on this fleet",
		version.Manifest, version.Function, closest.Name, getMissing(closest))
}

// checkReservation fails if version raises its function's reservation, and the hosts lack the slots for all of them.
func (s *state) checkReservation(version *wire.Version) error {
	current, _ := s.getVersionLocked(&wire.VersionKey{Function: version.Function}) // nil reserves nothing
	requestedCount := version.GetConfig().GetReservedConcurrency()
	if requestedCount <= current.GetConfig().GetReservedConcurrency() {
		return nil
	}
	var slotCount, reservedCount int64
	for _, row := range s.members.rows {
		if row.Member.Role == wire.Role_ROLE_HOST && !row.Member.Draining {
			slotCount += int64(row.Member.Slots)
		}
	}
	for name, function := range s.functions.rows {
		if name != version.Function && len(function.Versions) > 0 {
			reservedCount += int64(function.Versions[0].GetConfig().GetReservedConcurrency())
		}
	}
	if reservedCount+int64(requestedCount) > slotCount {
		return status.Errorf(codes.FailedPrecondition, "function %q cannot reserve %d slots: the hosts have %d, of which other functions reserve %d",
			version.Function, requestedCount, slotCount, reservedCount)
	}
	return nil
}

// retireOldVersions keeps the canary and the versions of aliases beyond the limits.
func retireOldVersions(function *wire.CatalogFunction) {
	var kept []*wire.Version
	remainingCounts := map[bool]int{false: retainedVersionCount, true: stagedVersionCount}
	for _, version := range function.Versions {
		if remainingCounts[version.IsStaged]--; remainingCounts[version.IsStaged] >= 0 || hasRoute(function, version.Manifest) {
			kept = append(kept, version)
		} else {
			function.RetiredVersions = append(function.RetiredVersions, version)
		}
	}
	function.Versions = kept
}

func (s *state) deleteFunction(store kv.ReadWriter, name string, commandVersion uint32) outcome {
	if isRuntimeKey(name) {
		return s.deleteRuntime(store, name)
	}
	function := s.functions.copyRow(name)
	if len(function.Versions) > 0 {
		function.RetiredVersions, function.Versions = append(function.RetiredVersions, function.Versions...), nil
		function.IsPaused, function.Canary, function.Aliases, function.Labels = false, nil, nil, nil
		s.advanceSequence(function)
		recordDeletion(function, commandVersion)
		s.saveFunction(store, name, function)
		s.prewarms.delete(store, name)
		s.heldPrewarms.delete(store, name)
	} else if isPropagated(function) {
		return outcome{err: newUnknownFunctionError(name)}
	}
	return outcome{sequence: function.Sequence}
}

// addWorkingSet applies a command that only a store of cluster version 1 proposes.
func (s *state) addWorkingSet(store kv.ReadWriter, request *wire.AddWorkingSetRequest) outcome {
	function, index, err := s.findVersionLocked(request.Key)
	if err != nil {
		return outcome{err: err}
	}
	if count := len(function.Versions[index].WorkingSets); count > int(request.KnownCount) || count >= maxWorkingSetCount {
		return outcome{}
	}
	function = proto.CloneOf(function)
	version := function.Versions[index]
	version.WorkingSets = append(version.WorkingSets, request.WorkingSet)
	version.WorkingSetBytes += request.StoredBytes
	if index == 0 {
		s.advanceSequence(function)
	}
	s.saveFunction(store, request.Key.Function, function)
	return outcome{}
}

func (s *state) markPropagated(store kv.ReadWriter, command *wire.CatalogCommand_MarkPropagated) outcome {
	function := s.functions.copyRow(command.Function)
	function.PropagatedSequence = max(function.PropagatedSequence, command.Sequence)
	s.saveFunction(store, command.Function, function)
	return outcome{}
}

func (s *state) forgetRetired(store kv.ReadWriter, command *wire.CatalogCommand_ForgetRetired) outcome {
	function := s.functions.copyRow(command.Function)
	function.RetiredVersions = slices.DeleteFunc(function.RetiredVersions, func(version *wire.Version) bool {
		return slices.Contains(command.Generations, version.Generation)
	})
	s.saveFunction(store, command.Function, function)
	return outcome{}
}

// advanceSequence records a change that the shards must learn.
func (s *state) advanceSequence(function *wire.CatalogFunction) uint64 {
	s.counters.LastSequence++
	function.Sequence = s.counters.LastSequence
	return function.Sequence
}

// saveFunction stores a function, or removes a deleted one that nothing refers to any more.
func (s *state) saveFunction(store kv.ReadWriter, name string, function *wire.CatalogFunction) {
	if isPropagated(function) {
		delete(s.unpropagated, name)
	} else {
		s.unpropagated[name] = function
	}
	if isPropagated(function) && len(function.Versions) == 0 && len(function.RetiredVersions) == 0 {
		s.functions.delete(store, name)
	} else {
		s.functions.set(store, name, function)
	}
	s.functionsChanged.notify()
}

// findVersionLocked returns a function and the index of a retained version. An empty manifest means
// the current version.
func (s *state) findVersionLocked(key *wire.VersionKey) (function *wire.CatalogFunction, index int, err error) {
	function = s.functions.rows[key.GetFunction()]
	if len(function.GetVersions()) == 0 {
		return nil, 0, newUnknownFunctionError(key.GetFunction())
	}
	index = slices.IndexFunc(function.Versions, func(version *wire.Version) bool {
		return len(key.Manifest) == 0 || bytes.Equal(version.Manifest, key.Manifest)
	})
	if index < 0 {
		return nil, 0, status.Errorf(codes.NotFound, "function %q has no retained version %x", key.Function, key.Manifest)
	}
	return function, index, nil
}

func (s *state) getVersionLocked(key *wire.VersionKey) (*wire.Version, error) {
	function, index, err := s.findVersionLocked(key)
	if err != nil {
		return nil, err
	}
	return function.Versions[index], nil
}

// getFunction returns nil for an unknown name.
func (s *state) getFunction(name string) *wire.CatalogFunction {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.functions.rows[name]
}

func newUnknownFunctionError(name string) error {
	return status.Errorf(codes.NotFound, "function %q does not exist", name)
}
