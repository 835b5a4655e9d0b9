// Package ledger is the replicated state machine of one shard: its function table, its unfinished
// invocations, its results and the concurrency permits that it owns.
//
// Apply is deterministic and reaches storage only through its argument. It guarantees that:
//
//   - an invocation ID has at most one record and then at most one result, until that result expires;
//   - an invocation's version follows from the function's routing at the log position of its acceptance, or of its promotion from the backlog;
//   - no record of a paused function gets a slot;
//   - only the current assignment can move or complete an invocation, or append to its journal;
//   - a result is kept for at least the retention time;
//   - no grant takes the permits of a function above its cap.
//
// Returned messages are shared and must not be modified.
package ledger

import (
	"fmt"
	"sync"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// Key identifies an invocation.
type Key struct {
	Function     string
	InvocationID string
}

// GetRecordKey returns the key of a record.
func GetRecordKey(record *wire.LedgerRecord) Key {
	return Key{record.Function, record.InvocationId}
}

// GetRunKey returns the key of a run's invocation.
func GetRunKey(run *wire.RunID) Key {
	return Key{run.GetFunction(), run.GetInvocationId()}
}

// Outcome describes the state after a command, whether or not the command changed it. For a command
// about an invocation, neither Record nor Result is set if the ledger does not know the invocation.
type Outcome struct {
	Record *wire.LedgerRecord
	Result *wire.LedgerResult
	// IsNewResult is set if this command saved Result.
	IsNewResult bool
	// GrantedCount answers GrantPermits.
	GrantedCount uint32
	// IsAppended answers AppendJournal.
	IsAppended bool
	// CancelledCount and IsRepeat answer CancelBacklog.
	CancelledCount int64
	IsRepeat       bool
	// CancelledRecords answers SetFunction.
	CancelledRecords []CancelledRecord
	// Event is set by a promotion, if it is small.
	Event []byte
}

func (o Outcome) isKnown() bool { return o.Record != nil || o.Result != nil }

// Ledger caches everything in a shard's storage except events, journals, results and the backlog. One goroutine calls Load
// and Apply; any goroutine may call the other methods.
type Ledger struct {
	// mu guards the fields below, whose messages are replaced and never modified. The goroutine that
	// calls Apply is their only writer, so it reads them without mu.
	mu        sync.RWMutex
	functions map[string]*wire.SetFunctionRequest
	records   map[Key]*wire.LedgerRecord
	accounts  map[string]*wire.LedgerPermitAccount
	usages    map[usageKey]int64
	backlogs  map[string]*wire.BacklogAccount
	metadata  *wire.LedgerMetadata
	fence     *wire.Fence
	// backlogBytes sums the partitions of backlogs.
	backlogBytes int64
}

// New returns the ledger of an empty shard.
func New() *Ledger {
	return &Ledger{
		functions: map[string]*wire.SetFunctionRequest{},
		records:   map[Key]*wire.LedgerRecord{},
		accounts:  map[string]*wire.LedgerPermitAccount{},
		usages:    map[usageKey]int64{},
		backlogs:  map[string]*wire.BacklogAccount{},
		metadata:  &wire.LedgerMetadata{FormatVersion: formatVersion, Buckets: []*wire.LedgerMetadata_Bucket{{}}},
	}
}

// Load replaces the ledger's memory with the contents of state.
func (l *Ledger) Load(state kv.Reader) error {
	loaded := New()
	if err := loaded.readTables(state); err != nil {
		return fmt.Errorf("load ledger: %w", err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.functions, l.records, l.accounts, l.usages, l.metadata = loaded.functions, loaded.records, loaded.accounts, loaded.usages, loaded.metadata
	l.backlogs, l.backlogBytes = loaded.backlogs, loaded.backlogBytes
	l.fence = loaded.fence
	return nil
}

func (l *Ledger) readTables(state kv.Reader) error {
	err := scanTable(state, tableMetadata, func(_ string, metadata *wire.LedgerMetadata) { l.metadata = metadata })
	if err != nil {
		return err
	}
	if l.metadata.FormatVersion != formatVersion {
		return fmt.Errorf("stored format version is %d, expected %d", l.metadata.FormatVersion, formatVersion)
	}
	err = scanTable(state, tableFunctions, func(name string, entry *wire.SetFunctionRequest) { l.functions[name] = entry })
	if err != nil {
		return err
	}
	err = scanTable(state, tableAccounts, func(name string, account *wire.LedgerPermitAccount) { l.accounts[name] = account })
	if err != nil {
		return err
	}
	if err := scanTable(state, tableFence, func(_ string, fence *wire.Fence) { l.fence = fence }); err != nil {
		return err
	}
	err = scanTable(state, tableBacklogs, l.setBacklogAccount)
	if err != nil {
		return err
	}
	l.readUsages(state)
	return scanTable(state, tableRecords, func(_ string, record *wire.LedgerRecord) { l.records[GetRecordKey(record)] = record })
}

// Apply executes one committed command that DecodeCommand has accepted. It may modify command.
func (l *Ledger) Apply(state kv.ReadWriter, command *wire.LedgerCommand) Outcome {
	outcome := l.applyCommand(state, command)
	outcome.Record = convertRecord(outcome.Record)
	return outcome
}

func (l *Ledger) applyCommand(state kv.ReadWriter, command *wire.LedgerCommand) Outcome {
	switch kind := command.Kind.(type) {
	case *wire.LedgerCommand_Accept_:
		return l.applyAccept(state, command.Version, kind.Accept)
	case *wire.LedgerCommand_Move_:
		return l.applyMove(state, command.Version, kind.Move)
	case *wire.LedgerCommand_Complete_:
		return l.applyComplete(state, command.Version, kind.Complete)
	case *wire.LedgerCommand_Retry_:
		return l.applyMove(state, command.Version, convertRetry(kind.Retry))
	case *wire.LedgerCommand_Enqueue_:
		return l.applyEnqueue(state, kind.Enqueue)
	case *wire.LedgerCommand_Promote_:
		return l.applyPromote(state, kind.Promote)
	case *wire.LedgerCommand_Demote_:
		return l.applyDemote(state, kind.Demote)
	case *wire.LedgerCommand_CancelBacklog_:
		return l.applyCancelBacklog(state, kind.CancelBacklog)
	case *wire.LedgerCommand_GrantPermits_:
		return Outcome{GrantedCount: l.applyGrantPermits(state, kind.GrantPermits)}
	case *wire.LedgerCommand_AppendJournal:
		return Outcome{IsAppended: l.applyAppendJournal(state, kind.AppendJournal)}
	case *wire.LedgerCommand_SetFunction:
		return l.applySetFunction(state, command.Version, kind.SetFunction)
	case *wire.LedgerCommand_MarkFunctionsSynced_:
		l.setSyncedLossTerm(state, kind.MarkFunctionsSynced.LossTerm)
	case *wire.LedgerCommand_RaiseFence:
		l.applyRaiseFence(state, kind.RaiseFence)
	case *wire.LedgerCommand_AdvanceTime_:
		l.applyAdvanceTime(state, kind.AdvanceTime)
	case *wire.LedgerCommand_SplitResult_:
		l.applySplitResult(state, kind.SplitResult)
	case *wire.LedgerCommand_MarkReplayed:
		l.applyMarkReplayed(state, kind.MarkReplayed)
	default:
		panic(fmt.Sprintf("ledger: command %v has no kind", command))
	}
	return Outcome{}
}
