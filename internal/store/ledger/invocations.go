package ledger

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// ListRecords returns the unfinished invocations in no particular order.
func (l *Ledger) ListRecords() []*wire.LedgerRecord {
	l.mu.RLock()
	defer l.mu.RUnlock()
	records := make([]*wire.LedgerRecord, 0, len(l.records))
	for _, record := range l.records {
		records = append(records, convertRecord(record))
	}
	return records
}

// HoldsPermit reports whether a record counts against its function's cap.
func HoldsPermit(record *wire.LedgerRecord) bool {
	state := getState(record)
	return state == wire.RecordState_RECORD_STATE_ASSIGNED || state == wire.RecordState_RECORD_STATE_UNPLACED
}

// GetCap returns the current cap of a record's function, or the record's own if the function has been deleted.
func (l *Ledger) GetCap(record *wire.LedgerRecord) uint32 {
	return cmp.Or(l.getStoredVersion(record.Function), record.Version).GetConfig().GetMaxConcurrency()
}

// HasRecord reports whether an invocation is accepted and unfinished.
func (l *Ledger) HasRecord(key Key) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.records[key] != nil
}

// ReadEvent returns a copy of an unfinished invocation's event, which is empty if its record has an EventPayload.
func ReadEvent(state kv.Getter, key Key) (event []byte, found bool) {
	return state.Get(encodeInvocationKey(tableEvents, key))
}

func (l *Ledger) findInvocation(state kv.Getter, key Key) Outcome {
	if record := l.records[key]; record != nil {
		return Outcome{Record: record}
	}
	if record := l.FindBacklogRecord(state, key); record != nil {
		return Outcome{Record: record}
	}
	return Outcome{Result: l.FindResult(state, key)}
}

// applyAccept records nothing if the function is unknown, does not serve the caller or is paused for an arrival, or if a deploy
// has set a cap for which the leader took no permit.
func (l *Ledger) applyAccept(state kv.ReadWriter, commandVersion uint32, accept *wire.LedgerCommand_Accept) Outcome {
	record := accept.Record
	key := GetRecordKey(record)
	if known := l.findInvocation(state, key); known.isKnown() {
		return known
	}
	version := l.selectStoredVersion(record, accept.CallerKind)
	if version == nil {
		return Outcome{}
	}
	isPaused := l.IsPaused(key.Function)
	if !l.isWithinCap(key.Function, accept.MaxConcurrency) || isPaused && record.CallDepth == 0 {
		return Outcome{}
	}
	if isPaused {
		record.Slot = nil
	}
	record.Version, record.Assignment, record.Attempt = version, 1, 1
	// Logs of earlier releases lack ContinuesChain, so CallDepth and RequestId identify their calls.
	if chainID := record.CallContext.GetChainId(); chainID != nil && !accept.ContinuesChain && record.CallDepth == 0 && record.CallContext.RequestId == "" {
		// The period alone tells this use of the ID from an expired one, unless the clock or the retention has changed.
		if chainID.RootPeriod <= l.metadata.MaxExpiredRootPeriod {
			chainID.OldestBucketId = l.metadata.Buckets[0].Id
		}
	}
	if commandVersion != 0 {
		record.State = selectState(record, record.CallDepth > 0)
	}
	state.Set(encodeInvocationKey(tableEvents, key), accept.Event)
	keepEventPayload(state, record)
	l.saveRecord(state, key, record)
	return Outcome{Record: record}
}

// selectState returns the state for a record's new slot and calls. Without either, isQueued decides.
func selectState(record *wire.LedgerRecord, isQueued bool) wire.RecordState {
	switch {
	case record.Slot != nil:
		return wire.RecordState_RECORD_STATE_ASSIGNED
	case len(record.AwaitedCalls) > 0:
		return wire.RecordState_RECORD_STATE_SUSPENDED
	case isQueued:
		return wire.RecordState_RECORD_STATE_QUEUED
	default:
		return wire.RecordState_RECORD_STATE_UNPLACED
	}
}

func (l *Ledger) applyMove(state kv.ReadWriter, commandVersion uint32, move *wire.LedgerCommand_Move) Outcome {
	key := GetRunKey(move.Run)
	current := l.findInvocation(state, key)
	if current.Record == nil || IsInBacklog(current.Record) || current.Record.Assignment != move.Run.Assignment {
		return current
	}
	record := proto.CloneOf(current.Record)
	record.Assignment++
	record.Slot, record.AwaitedCalls = move.Slot, move.AwaitedCalls
	record.IsAttemptRefundable = len(move.AwaitedCalls) > 0 && move.Rerun && !move.IsAttemptExempt
	if commandVersion == 0 {
		setNeedsPermit(record, move)
	} else if l.IsPaused(key.Function) {
		record.Slot = nil
		record.State = selectState(record, true)
	} else {
		record.State = selectState(record, move.RetryUnixNs != 0 || !HoldsPermit(current.Record))
	}
	record.FirstStartedUnixNs = cmp.Or(record.FirstStartedUnixNs, move.StartedUnixNs)
	if move.Rerun {
		record.Attempt++
	}
	if move.IsAttemptExempt {
		record.ExemptAttemptCount++
	}
	if move.IsProvisional {
		record.ProvisionalFailureCount++
	}
	if move.RetryUnixNs != 0 {
		record.RetryCount, record.RetryUnixNs = record.RetryCount+1, move.RetryUnixNs
		record.CallIds = move.CallIds
	}
	l.saveRecord(state, key, record)
	return Outcome{Record: record}
}

func (l *Ledger) applyComplete(state kv.ReadWriter, version uint32, complete *wire.LedgerCommand_Complete) Outcome {
	key := GetRunKey(complete.Run)
	current := l.findInvocation(state, key)
	record := current.Record
	if record == nil || record.Assignment != complete.Run.Assignment || cmp.Or(complete.ArrivalUnixNs, record.ArrivalUnixNs) != record.ArrivalUnixNs {
		return current
	}
	result := &wire.LedgerResult{
		EventHash: record.EventHash,
		State:     DescribeRecord(record),
	}
	result.State.Status = wire.InvocationStatus_INVOCATION_STATUS_COMPLETED
	result.State.Result = complete.Result
	if complete.Result.GetFunctionError() != "" {
		result.State.CallerRound = record.CallContext.GetCallerRound()
	}
	if started := cmp.Or(record.FirstStartedUnixNs, complete.Result.GetStartedUnixNs()); started != 0 {
		result.State.StartLatencyNs = max(0, started-record.ArrivalUnixNs)
	}
	w := &bucketWriter{state: state, bucketID: l.metadata.Buckets[len(l.metadata.Buckets)-1].Id, rootPeriod: record.CallContext.GetChainId().GetRootPeriod()}
	w.closeJournal(record, complete.Result)
	w.keepBodyPayload(result, complete.BodyPayload)
	layout := getResultLayout(version, complete)
	if layout.usesParts {
		w.saveInParts(key, result)
		w.addToListing(record, complete)
	} else {
		state.Set(encodeResultKey(w.bucketID, key), encodeMessage(result))
		addBodyReference(result, w.bucketID)
	}
	if layout.keepsEvent {
		w.keepFailedEvent(record, layout)
	}
	if layout.countsUsage {
		l.addUsage(state, usageKey{w.bucketID, key.Function}, w.byteCount)
	}
	l.updateBucket(w)
	if IsInBacklog(record) {
		l.deleteFromBacklog(state, record)
	}
	releaseEventPayload(state, record)
	l.deleteRecord(state, key)
	return Outcome{Result: result, IsNewResult: true}
}

func (l *Ledger) deleteRecord(state kv.ReadWriter, key Key) {
	state.Delete(encodeInvocationKey(tableRecords, key))
	state.Delete(encodeInvocationKey(tableEvents, key))
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.records, key)
}

func (l *Ledger) saveRecord(state kv.ReadWriter, key Key, record *wire.LedgerRecord) {
	state.Set(encodeInvocationKey(tableRecords, key), encodeMessage(record))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records[key] = record
}

// DescribeRecord returns a new message that tells a caller about an unfinished invocation.
func DescribeRecord(record *wire.LedgerRecord) *wire.InvocationState {
	state := &wire.InvocationState{
		Status:     wire.InvocationStatus_INVOCATION_STATUS_ACCEPTED,
		Manifest:   record.Version.GetManifest(),
		Generation: record.Version.GetGeneration(),
	}
	if record.CallContext.GetRequestId() != "" {
		state.CallNonce = record.CallContext.Nonce
	}
	return state
}
