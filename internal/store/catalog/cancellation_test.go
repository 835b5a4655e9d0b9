package catalog

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

// The kinds of invocation, in the order in which deletions and cancellations cover them.
const (
	kindEvent = iota
	kindQueuedCall
	kindRetry
	kindRun
)

// cancellationModel connects a catalog and a shard by a link that skips, delays and repeats entries.
type cancellationModel struct {
	catalog machine
	shard   *ledger.Ledger
	store   ledgertest.State

	changes []*wire.CatalogCommand
	entries []*wire.SetFunctionRequest
	// lastCoveredKind is the widest cancellation that the shard has not received, or -1.
	lastCoveredKind int
	kinds           []int
	isCancelled     []bool
}

func (m *cancellationModel) applyToShard(command *wire.LedgerCommand) ledger.Outcome {
	command.Version = clusterversion.Latest
	return m.shard.Apply(m.store, proto.CloneOf(command))
}

func (m *cancellationModel) commitChange(command *wire.CatalogCommand, lastCoveredKind int) {
	command.ChangeId, command.Version = m.catalog.issueID(), clusterversion.Latest
	if m.catalog.apply(command).err == nil {
		m.changes, m.lastCoveredKind = append(m.changes, command), max(m.lastCoveredKind, lastCoveredKind)
	}
}

func (m *cancellationModel) Deploy(t *rapid.T) {
	require.NoError(t, m.commitDeploy(rapid.Byte().Draw(t, "version")))
}

func (m *cancellationModel) commitDeploy(manifest byte) error {
	request := &wire.CommitDeployRequest{IntentId: m.catalog.openIntent(m.catalog.issueID()).intentID, Version: &wire.Version{Function: functionName, Manifest: newManifest(manifest)}}
	return m.catalog.apply(&wire.CatalogCommand{Version: clusterversion.Latest, Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}}).err
}

func (m *cancellationModel) Delete(*rapid.T) {
	if len(m.catalog.getFunction(functionName).GetVersions()) > 0 {
		m.commitChange(newDeletion(0), kindQueuedCall)
	}
}

func (m *cancellationModel) Cancel(t *rapid.T) {
	lastCoveredKind := rapid.IntRange(kindRetry, kindRun).Draw(t, "last covered kind")
	cancel := &wire.CatalogCommand_CancelQueue{Function: functionName, IncludesRunning: lastCoveredKind == kindRun, HasInvocations: true}
	m.commitChange(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CancelQueue_{CancelQueue: cancel}}, lastCoveredKind)
}

func (m *cancellationModel) RepeatChange(t *rapid.T) {
	if len(m.changes) > 0 {
		require.NoError(t, m.catalog.apply(rapid.SampledFrom(m.changes).Draw(t, "change")).err)
	}
}

func (m *cancellationModel) Propagate(*rapid.T) {
	function := m.catalog.getFunction(functionName)
	if function == nil {
		return
	}
	entry := buildShardEntry(1, functionName, function)
	m.entries = append(m.entries, entry)
	m.applyToShard(&wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: entry}})
	for index, kind := range m.kinds {
		m.isCancelled[index] = m.isCancelled[index] || kind <= m.lastCoveredKind
	}
	m.lastCoveredKind = -1
	m.markPropagated(function)
}

// markPropagated lets the catalog forget a deleted function.
func (m *cancellationModel) markPropagated(function *wire.CatalogFunction) {
	m.catalog.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_MarkPropagated_{
		MarkPropagated: &wire.CatalogCommand_MarkPropagated{Function: functionName, Sequence: function.Sequence},
	}})
	forget := &wire.CatalogCommand_ForgetRetired{Function: functionName}
	for _, version := range function.RetiredVersions {
		forget.Generations = append(forget.Generations, version.Generation)
	}
	m.catalog.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_ForgetRetired_{ForgetRetired: forget}})
}

func (m *cancellationModel) RepeatEntry(t *rapid.T) {
	if len(m.entries) > 0 {
		m.applyToShard(&wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: rapid.SampledFrom(m.entries).Draw(t, "entry")}})
	}
}

func (m *cancellationModel) Submit(t *rapid.T) {
	kind, id := rapid.IntRange(kindEvent, kindRun).Draw(t, "kind"), fmt.Sprint(len(m.kinds))
	record := &wire.LedgerRecord{Function: functionName, InvocationId: id}
	command := &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{Record: record}}}
	switch kind {
	case kindEvent:
		record.BacklogPosition = &wire.BacklogPosition{Class: wire.BacklogClass_BACKLOG_CLASS_EVENT}
		command.Kind = &wire.LedgerCommand_Enqueue_{Enqueue: &wire.LedgerCommand_Enqueue{Record: record, QuotaBytes: 1 << 30}}
	case kindQueuedCall:
		record.CallDepth = 1
	default:
		record.Slot = &wire.LedgerSlot{HostEpoch: 1}
	}
	if m.applyToShard(command).Record == nil {
		return
	}
	if kind == kindRetry {
		move := &wire.LedgerCommand_Move{Run: &wire.RunID{Function: functionName, InvocationId: id, Assignment: 1}, Rerun: true, RetryUnixNs: 1}
		m.applyToShard(&wire.LedgerCommand{Kind: &wire.LedgerCommand_Move_{Move: move}})
	}
	m.kinds, m.isCancelled = append(m.kinds, kind), append(m.isCancelled, false)
}

func (m *cancellationModel) Restart(t *rapid.T) { require.NoError(t, m.shard.Load(m.store)) }

func (m *cancellationModel) Check(t *rapid.T) {
	for index, expected := range m.isCancelled {
		key := ledger.Key{Function: functionName, InvocationID: fmt.Sprint(index)}
		actual := m.shard.FindResult(m.store, key).GetState().GetResult().GetFunctionError() == api.ErrorCancelled
		if record := m.shard.FindBacklogRecord(m.store, key); record != nil {
			actual = record.BacklogPosition.Epoch != m.shard.GetBacklogAccount(functionName).Epoch
		}
		require.Equal(t, expected, actual, "invocation %d of kind %d", index, m.kinds[index])
	}
}

func TestEachCancellationAndDeletionTakesEffectOnceInAShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		t.Repeat(rapid.StateMachineActions(&cancellationModel{catalog: newMachine(), shard: ledger.New(), store: ledgertest.State{}, lastCoveredKind: -1}))
	})
}

// The shard continues from a replica that has missed both changes, after an accepted loss.
func TestDeployAfterAForgottenDeletionCancelsTheEarlierQueue(t *testing.T) {
	m := &cancellationModel{catalog: newMachine(), shard: ledger.New(), store: ledgertest.State{}, lastCoveredKind: -1}
	deploy := func(manifest byte) {
		require.NoError(t, m.commitDeploy(manifest))
		m.Propagate(nil)
	}
	enqueue := func(id string) {
		record := &wire.LedgerRecord{Function: functionName, InvocationId: id, BacklogPosition: &wire.BacklogPosition{Class: wire.BacklogClass_BACKLOG_CLASS_EVENT}}
		require.NotNil(t, m.applyToShard(&wire.LedgerCommand{Kind: &wire.LedgerCommand_Enqueue_{Enqueue: &wire.LedgerCommand_Enqueue{Record: record, QuotaBytes: 1 << 30}}}).Record)
	}
	requireQueued := func(expected int64) {
		actual, _ := m.shard.MeasureBacklog(functionName, wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED)
		require.Equal(t, expected, actual)
	}
	deploy(1)
	enqueue("before")
	m.Delete(nil)
	m.markPropagated(m.catalog.getFunction(functionName))
	require.Nil(t, m.catalog.getFunction(functionName))
	requireQueued(1)
	deploy(2)
	requireQueued(0)
	enqueue("after")
	deploy(3)
	requireQueued(1)
}

func TestDeletionOfClusterVersion7WritesNoCancellation(t *testing.T) {
	m := newMachine()
	require.NoError(t, m.commitIntent(m.openIntent(m.issueID()).intentID, 1).err)
	deletion := newDeletion(m.issueID())
	deletion.Version = clusterversion.V7
	require.NoError(t, m.apply(deletion).err)
	require.Nil(t, m.getFunction(functionName).Cancellations)
}

func TestCancellationOfAnUnknownFunctionIsRefused(t *testing.T) {
	f := startFixture(t, longLease)
	f.waitUntil(func() bool {
		_, err := call(f, wire.CatalogClient.CancelQueue, &wire.CancelRequest{Function: "misspelled"})
		return status.Code(err) == codes.NotFound
	})
	require.Nil(t, f.ledger.getLatest(1))
}

func TestRepeatedCancellationGetsItsCountAfterTheShardsHaveForgottenIt(t *testing.T) {
	f := startFixture(t, longLease)
	f.deploy(1)
	changeID := mustCall(f, wire.CatalogClient.BeginChange, &wire.Change{}).Id
	cancelQueue := func(client wire.CatalogClient, ctx context.Context, request *wire.CancelRequest, options ...grpc.CallOption) (*wire.CancelResponse, error) {
		return client.CancelQueue(change.WithID(ctx, changeID), request, options...)
	}
	for _, countOfAShard := range []int64{3, 0} {
		f.ledger.update(func() { f.ledger.cancelledCount = countOfAShard })
		require.EqualValues(t, 3*shardCount, mustCall(f, cancelQueue, &wire.CancelRequest{Function: functionName}).CancelledCount)
	}
	require.Zero(t, mustCall(f, wire.CatalogClient.CancelQueue, &wire.CancelRequest{Function: functionName}).CancelledCount)
}

func TestShardGetsTheEntriesThatDifferFromItsOwn(t *testing.T) {
	f := startFixture(t, longLease)
	version := f.deploy(1)
	listDifferences := func(sequences map[string]uint64) (entries map[string]*wire.SetFunctionRequest) {
		require.NoError(t, f.router.Call(t.Context(), router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			entries = map[string]*wire.SetFunctionRequest{}
			stream, err := wire.NewCatalogClient(conn).ListFunctionDifferences(ctx, &wire.FunctionSequences{Sequences: sequences})
			for err == nil {
				var entry *wire.SetFunctionRequest
				if entry, err = stream.Recv(); err == io.EOF { //nolint:errorlint // Recv returns it unwrapped.
					return nil
				} else if err == nil {
					entries[entry.Version.Function] = entry
				}
			}
			return err
		}))
		return entries
	}
	require.Empty(t, listDifferences(map[string]uint64{functionName: version.Generation}))
	// An entry of cluster version 5 has no sequence.
	entries := listDifferences(map[string]uint64{functionName: 0, "deleted": 1})
	require.Len(t, entries, 2)
	require.Equal(t, version.Generation, entries[functionName].Routing.Sequence)
	require.True(t, entries["deleted"].Deleted)
	require.Greater(t, f.deploy(2).Generation, entries["deleted"].Version.Generation)
}

func TestEachLeaderHasEveryShardCompareItsFunctions(t *testing.T) {
	f := startFixture(t, longLease)
	waitForSyncs := func() {
		f.waitUntil(func() (isSynced bool) {
			f.ledger.update(func() { isSynced = !slices.Contains(f.ledger.syncCounts[1:], 0) })
			return isSynced
		})
	}
	waitForSyncs()
	index := f.Leader(router.CatalogGroup)
	f.ledger.update(func() { clear(f.ledger.syncCounts[:]) })
	f.Kill(index)
	waitForSyncs()
}

// Its first try has reached the shard at cluster version 7, whose leader may not have ended the earlier invocations.
func TestCancellationThatIsRepeatedAtClusterVersion8CoversOnlyEarlierArrivals(t *testing.T) {
	m := &cancellationModel{catalog: newMachine(), shard: ledger.New(), store: ledgertest.State{}}
	require.NoError(t, m.catalog.commitIntent(m.catalog.openIntent(m.catalog.issueID()).intentID, 1).err)
	m.Propagate(nil)
	acceptRun := func(arrivalUnixNs int64) ledger.Key {
		record := &wire.LedgerRecord{Function: functionName, InvocationId: fmt.Sprint(arrivalUnixNs), ArrivalUnixNs: arrivalUnixNs, Slot: &wire.LedgerSlot{HostEpoch: 1}}
		m.applyToShard(&wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{Record: record}}})
		return ledger.GetRecordKey(record)
	}
	cancelAll := func(changeID uint64) {
		cancel := &wire.CatalogCommand_CancelQueue{Function: functionName, IncludesRunning: true}
		require.NoError(t, m.catalog.apply(&wire.CatalogCommand{ChangeId: changeID, Operation: &wire.CatalogCommand_CancelQueue_{CancelQueue: cancel}}).err)
		m.Propagate(nil)
	}
	earlier, changeID := acceptRun(1), m.catalog.issueID()
	firstTry := &wire.LedgerCommand_CancelBacklog{Function: functionName, ChangeId: changeID, NowUnixNs: 2}
	m.applyToShard(&wire.LedgerCommand{Kind: &wire.LedgerCommand_CancelBacklog_{CancelBacklog: firstTry}})
	later := acceptRun(3)

	cancelAll(changeID)
	require.False(t, m.shard.HasRecord(earlier))
	require.True(t, m.shard.HasRecord(later))
	cancelAll(m.catalog.issueID())
	require.False(t, m.shard.HasRecord(later))
}
