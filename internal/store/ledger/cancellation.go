package ledger

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A cancellation takes effect at one position of the log: that of the first entry of its function that includes it. The
// backlog gets a new epoch there, and the other records that it covers get their results, so nothing is left for a leader to repeat.

// maxEarlierCancellationCount is small, because every command of a backlog rewrites its account. It may change only with the cluster version.
const maxEarlierCancellationCount = 16

// CancelledRecord is a record as it was when a cancellation saved its result.
type CancelledRecord struct {
	Record *wire.LedgerRecord
	Result *wire.LedgerResult
}

// BuildErrorResult returns an error object in Lambda's format.
func BuildErrorResult(record *wire.LedgerRecord, errorType, message string) *wire.Result {
	body, _ := json.Marshal(map[string]string{"errorType": errorType, "errorMessage": message}) // A map of strings always encodes.
	return &wire.Result{Body: body, FunctionError: errorType, Attempt: record.Attempt}
}

// DescribeCancellation returns the message of a cancelled record's error. Apply saves it, so it may change only with the cluster version.
func DescribeCancellation(record *wire.LedgerRecord) string {
	if mayHaveRun(record) {
		return "the invocation was cancelled, and its handler may have run"
	}
	return "the invocation was cancelled, and has not run"
}

func mayHaveRun(record *wire.LedgerRecord) bool { return record.Slot != nil || record.Attempt > 1 }

// applyCancellations carries out those of entry that the function's stored entry lacks, so it must precede the replacement of that.
func (l *Ledger) applyCancellations(state kv.ReadWriter, commandVersion uint32, entry *wire.SetFunctionRequest) []CancelledRecord {
	function, cancellations := entry.Version.GetFunction(), entry.Routing.GetCancellations()
	knownSequence := l.functions[function].GetRouting().GetSequence()
	known := l.getStoredVersion(function)
	isDeletion := cancellations.GetDeletionSequence() > knownSequence || known != nil && cancellations.GetCreationSequence() > known.Generation
	includesWaiting := cancellations.GetWaitingSequence() > knownSequence
	includesRunning := cancellations.GetRunningSequence() > knownSequence
	if !entry.Deleted && !isDeletion && !includesWaiting {
		return nil
	}
	// A change that has reached this shard at cluster version 7, or was overtaken there, covers nothing that has arrived since.
	earlier := l.GetBacklogAccount(function)
	isNew := func(changeID uint64) bool {
		return earlier.GetCancellationChangeId() == 0 || changeID > earlier.CancellationChangeId
	}
	var backlogCount int64
	if entry.Deleted || isDeletion || isNew(cancellations.WaitingChangeId) {
		backlogCount = l.cancelBacklog(state, function)
	}
	var cancelled []CancelledRecord
	for _, record := range l.records {
		isQueuedCall := getState(record) == wire.RecordState_RECORD_STATE_QUEUED && !mayHaveRun(record)
		isEarlier := record.ArrivalUnixNs <= earlier.GetCancellationUnixNs()
		isCovered := includesRunning && (isEarlier || isNew(cancellations.RunningChangeId)) ||
			includesWaiting && record.Slot == nil && (isEarlier || isNew(cancellations.WaitingChangeId))
		if record.Function == function && (isCovered || isDeletion && isQueuedCall) {
			cancelled = append(cancelled, CancelledRecord{Record: convertRecord(record)})
		}
	}
	slices.SortFunc(cancelled, func(a, b CancelledRecord) int { return cmp.Compare(a.Record.InvocationId, b.Record.InvocationId) })
	for index := range cancelled {
		record := cancelled[index].Record
		cancelled[index].Result = l.applyComplete(state, commandVersion, &wire.LedgerCommand_Complete{
			Run:    &wire.RunID{Function: function, InvocationId: record.InvocationId, Assignment: record.Assignment},
			Result: BuildErrorResult(record, api.ErrorCancelled, DescribeCancellation(record)), FailureUnixNs: entry.ReceivedUnixNs,
		}).Result
	}
	if includesWaiting {
		l.updateBacklogAccount(state, function, func(account *wire.BacklogAccount) {
			if account.CancelledCount > 0 {
				kept := account.EarlierCancellations[max(0, len(account.EarlierCancellations)+1-maxEarlierCancellationCount):]
				account.EarlierCancellations = slices.Concat(kept, []*wire.BacklogAccount_EarlierCancellation{
					{FirstSequence: account.FirstCancellationSequence, EndSequence: knownSequence + 1, CancelledCount: account.CancelledCount},
				})
			}
			account.FirstCancellationSequence, account.CancelledCount = knownSequence+1, backlogCount+int64(len(cancelled))
		})
	}
	return cancelled
}

// CountCancelled returns the number of invocations that the catalog's change with the given sequence has cancelled here,
// or zero once maxEarlierCancellationCount later ones have displaced it.
func (l *Ledger) CountCancelled(function string, sequence uint64) int64 {
	account := l.GetBacklogAccount(function)
	if account.GetFirstCancellationSequence() <= sequence {
		return account.GetCancelledCount()
	}
	for _, earlier := range account.EarlierCancellations {
		if earlier.FirstSequence <= sequence && sequence < earlier.EndSequence {
			return earlier.CancelledCount
		}
	}
	return 0
}

// applyCancelBacklog applies a command that is proposed only up to cluster version 7.
func (l *Ledger) applyCancelBacklog(state kv.ReadWriter, cancel *wire.LedgerCommand_CancelBacklog) Outcome {
	if l.functions[cancel.Function] == nil || cancel.ChangeId <= l.backlogs[cancel.Function].GetCancellationChangeId() {
		return Outcome{IsRepeat: true}
	}
	l.updateBacklogAccount(state, cancel.Function, func(account *wire.BacklogAccount) {
		account.CancellationChangeId, account.CancellationUnixNs = cancel.ChangeId, cancel.NowUnixNs
	})
	return Outcome{CancelledCount: l.cancelBacklog(state, cancel.Function)}
}

func (l *Ledger) cancelBacklog(state kv.ReadWriter, function string) (cancelledCount int64) {
	if cancelledCount, _ = l.MeasureBacklog(function, wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED); cancelledCount > 0 {
		l.updateBacklogAccount(state, function, func(account *wire.BacklogAccount) { account.Epoch++ })
	}
	return cancelledCount
}
