package catalog

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	formatVersion = 1
	countersKey   = "c"
)

// state is the replicated state, all of it in memory and written through to the store.
type state struct {
	mu       sync.RWMutex
	counters *wire.CatalogCounters
	// members holds the request that started each live epoch, with the epoch and cell filled in.
	members   table[uint64, *wire.RegisterRequest]
	nodes     table[string, *wire.CatalogNode]
	functions table[string, *wire.CatalogFunction]
	runtimes  table[string, *wire.Version]
	intents   table[uint64, *wire.CatalogIntent]
	prewarms  table[string, *wire.PrewarmRequest]
	changes   table[uint64, *wire.CatalogChange]
	tokens    table[uint64, *wire.Token]
	// changeOwners has a row for each change ID that has not expired.
	changeOwners table[uint64, *wire.Change]
	// heldPrewarms holds the last request of each function that has run, with the time from which its hold counts.
	heldPrewarms table[string, *wire.PrewarmRequest]
	// storeRemovals holds, by name, the committed removals that the store directory may not have yet.
	storeRemovals table[string, *wire.Change]

	changeIndexes
	// changedEpochs holds the epoch that changed at each of the latest revisions, the newest last.
	changedEpochs []uint64
	// unpropagated holds the functions with a change that not every shard has.
	unpropagated map[string]*wire.CatalogFunction

	membersChanged, functionsChanged signal
}

// outcome is the result of one command.
type outcome struct {
	err      error
	member   *wire.Member
	version  *wire.Version
	token    *wire.Token
	intentID uint64
	changeID uint64
	// cancelledCount is the saved count of a cancellation.
	cancelledCount int64
	// isApplied reports that a refusal came after another try had taken effect.
	isApplied bool
	// isScheduled reports a prewarm request that was stored for later.
	isScheduled bool
	// supersededErr is set for a repeat of a change after a later one has taken effect.
	supersededErr error
	// isStale, answer and publishedNumber are as in wire.EditOutcome.
	isStale         bool
	answer          []byte
	publishedNumber uint64
	// sequence is the change of the function that the caller must see propagated.
	sequence uint64
}

func newState() *state {
	return &state{
		counters:  &wire.CatalogCounters{FormatVersion: formatVersion},
		members:   newTable[uint64, *wire.RegisterRequest]('m'),
		nodes:     newTable[string, *wire.CatalogNode]('n'),
		functions: newTable[string, *wire.CatalogFunction]('f'),
		runtimes:  newTable[string, *wire.Version]('u'),
		intents:   newTable[uint64, *wire.CatalogIntent]('i'),
		prewarms:  newTable[string, *wire.PrewarmRequest]('p'),
		changes:   newTable[uint64, *wire.CatalogChange]('a'),
		tokens:    newTable[uint64, *wire.Token]('t'),

		changeOwners:  newTable[uint64, *wire.Change]('o'),
		heldPrewarms:  newTable[string, *wire.PrewarmRequest]('h'),
		storeRemovals: newTable[string, *wire.Change]('s'),

		changeIndexes: newChangeIndexes(),
		unpropagated:  make(map[string]*wire.CatalogFunction),
	}
}

// Load implements replication.StateMachine.
func (s *state) Load(store kv.Reader) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counters = &wire.CatalogCounters{FormatVersion: formatVersion}
	if encoded, found := store.Get([]byte(countersKey)); found {
		if err := proto.Unmarshal(encoded, s.counters); err != nil {
			return fmt.Errorf("decode catalog counters: %w", err)
		}
	}
	if s.counters.FormatVersion != formatVersion {
		return fmt.Errorf("load catalog: format version is %d, expected %d", s.counters.FormatVersion, formatVersion)
	}
	for _, load := range []func(kv.Reader) error{
		s.members.load, s.nodes.load, s.functions.load, s.runtimes.load, s.intents.load, s.prewarms.load, s.changes.load, s.tokens.load,
		s.changeOwners.load, s.storeRemovals.load, s.heldPrewarms.load,
	} {
		if err := load(store); err != nil {
			return err
		}
	}
	s.indexChanges()
	s.changedEpochs = nil
	clear(s.unpropagated)
	for name, function := range s.functions.rows {
		if !isPropagated(function) {
			s.unpropagated[name] = function
		}
	}
	return nil
}

// Apply implements replication.StateMachine. It returns an outcome or a kv.UnknownCommand.
func (s *state) Apply(store kv.ReadWriter, encoded []byte) any {
	command := new(wire.CatalogCommand)
	if err := proto.Unmarshal(encoded, command); err != nil {
		return kv.UnknownCommand{Cause: fmt.Errorf("decode catalog command: %w", err)}
	}
	if command.Version > clusterversion.Latest {
		return kv.UnknownCommand{Cause: fmt.Errorf("catalog command has version %d, and this binary supports up to %d", command.Version, clusterversion.Latest)}
	}
	if unknown := command.ProtoReflect().GetUnknown(); len(unknown) > 0 || command.Operation == nil {
		return kv.UnknownCommand{Cause: fmt.Errorf("catalog command has operation %T and unknown fields %.32x", command.Operation, []byte(unknown))}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	result := s.applyLocked(store, command)
	store.Set([]byte(countersKey), encodeRow(s.counters))
	return result
}

func (s *state) applyLocked(store kv.ReadWriter, command *wire.CatalogCommand) outcome {
	id := command.ChangeId
	applyChange := func(request changeRequest, apply func() outcome) outcome {
		return s.applyChange(store, request, command.Refusal, apply)
	}
	switch operation := command.Operation.(type) {
	case *wire.CatalogCommand_Register_:
		return s.register(store, operation.Register, command.Version != 0 || operation.Register.IsExclusive)
	case *wire.CatalogCommand_EndEpochs_:
		if command.Version != 0 || operation.EndEpochs.RecordsMembers {
			s.recordLastMembers(store, operation.EndEpochs.Epochs, command.UnixMs)
		}
		return s.endEpochs(store, operation.EndEpochs.Epochs)
	case *wire.CatalogCommand_BeginLeave:
		return s.beginLeave(store, operation.BeginLeave)
	case *wire.CatalogCommand_ForgetHostsAbsentBefore:
		return s.forgetAbsentHosts(store, operation.ForgetHostsAbsentBefore)
	case *wire.CatalogCommand_ForgetNode:
		return applyChange(describeForgetting(id, operation.ForgetNode), func() outcome { return s.forgetNode(store, operation.ForgetNode) })
	case *wire.CatalogCommand_SetDraining:
		return applyChange(describeDrain(id, operation.SetDraining), func() outcome { return s.setDraining(store, operation.SetDraining, command.Version) })
	case *wire.CatalogCommand_DrainStore_:
		return applyChange(describeDrain(id, operation.DrainStore.Request), func() outcome { return s.drainStore(store, id, operation.DrainStore, command.Version) })
	case *wire.CatalogCommand_FinishDrain:
		return s.finishDrain(store, operation.FinishDrain)
	case *wire.CatalogCommand_FinishStoreRemoval:
		return s.finishStoreRemoval(store, id, operation.FinishStoreRemoval)
	case *wire.CatalogCommand_BeginChange:
		return s.beginChange(store, operation.BeginChange.TokenId)
	case *wire.CatalogCommand_IssueChange:
		return s.issueChange(store, operation.IssueChange, command.UnixMs)
	case *wire.CatalogCommand_RefuseChange:
		return s.refuseChange(store, id, command.Refusal)
	case *wire.CatalogCommand_BeginDeploy:
		return s.beginDeploy(store, operation.BeginDeploy, id, command.UnixMs)
	case *wire.CatalogCommand_CommitDeploy:
		return s.commitDeploy(store, operation.CommitDeploy, command.UnixMs, command.Version)
	case *wire.CatalogCommand_DeleteIntent:
		s.intents.delete(store, operation.DeleteIntent.Id)
		return outcome{}
	case *wire.CatalogCommand_RenewIntent:
		return s.renewIntent(store, operation.RenewIntent.Id, command.UnixMs)
	case *wire.CatalogCommand_Rollback:
		return applyChange(describeRollback(id, operation.Rollback), func() outcome { return s.rollBack(store, id, operation.Rollback) })
	case *wire.CatalogCommand_DeleteFunction:
		name := operation.DeleteFunction.Function
		return applyChange(describeDeletion(id, name), func() outcome { return s.deleteFunction(store, name, command.Version) })
	case *wire.CatalogCommand_CancelQueue_:
		return applyChange(describeCancellation(id, operation.CancelQueue), func() outcome { return s.cancelQueue(store, id, operation.CancelQueue) })
	case *wire.CatalogCommand_SaveCancelledCount_:
		return s.saveCancelledCount(store, operation.SaveCancelledCount)
	case *wire.CatalogCommand_ChangeRouting:
		return applyChange(describeRoutingChange(id, operation.ChangeRouting), func() outcome { return s.changeRouting(store, id, operation.ChangeRouting) })
	case *wire.CatalogCommand_ChangeLabels:
		return applyChange(describeLabelChange(id, operation.ChangeLabels), func() outcome { return s.changeLabels(store, operation.ChangeLabels) })
	case *wire.CatalogCommand_EditFunction:
		return s.editFunction(store, id, operation.EditFunction)
	case *wire.CatalogCommand_AddWorkingSet:
		return s.addWorkingSet(store, operation.AddWorkingSet)
	case *wire.CatalogCommand_MarkPropagated_:
		return s.markPropagated(store, operation.MarkPropagated)
	case *wire.CatalogCommand_ForgetRetired_:
		return s.forgetRetired(store, operation.ForgetRetired)
	case *wire.CatalogCommand_SchedulePrewarm:
		return applyChange(describePrewarm(id, operation.SchedulePrewarm), func() outcome { return s.schedulePrewarm(store, operation.SchedulePrewarm) })
	case *wire.CatalogCommand_StartPrewarm:
		return applyChange(describePrewarm(id, operation.StartPrewarm), func() outcome { return s.startPrewarm(store, command) })
	case *wire.CatalogCommand_FinishPrewarm:
		return s.finishPrewarm(store, command)
	case *wire.CatalogCommand_ShortenSettings:
		return s.shortenSettings(store)
	case *wire.CatalogCommand_SkipLostHistory:
		return s.skipLostHistory(store, operation.SkipLostHistory, command.UnixMs)
	case *wire.CatalogCommand_RecordDemand:
		return s.recordDemand(store, operation.RecordDemand)
	case *wire.CatalogCommand_CreateToken:
		token := operation.CreateToken
		result := applyChange(describeTokenCreation(id, token), func() outcome { return s.createToken(store, token, id, command.UnixMs) })
		return outcome{err: result.err, token: s.tokens.rows[id]}
	case *wire.CatalogCommand_RevokeToken:
		return applyChange(describeRevocation(id, operation.RevokeToken), func() outcome { return s.revokeToken(store, operation.RevokeToken) })
	default:
		panic(fmt.Sprintf("catalog: operation %T has no implementation", operation))
	}
}

// signal wakes every goroutine that waits for the next change. The zero value is ready.
type signal struct {
	mu      sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notify closes. Call it before reading the state.
func (s *signal) getChannel() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *signal) notify() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}
