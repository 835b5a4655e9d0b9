package catalog

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

// machine is a catalog's state without Raft.
type machine struct {
	*state
	store ledgertest.State
}

func newMachine() machine { return machine{newState(), ledgertest.State{}} }

func (m machine) apply(command *wire.CatalogCommand) outcome {
	return m.Apply(m.store, encodeRow(command)).(outcome)
}

func (m machine) issueID() uint64 { return m.issueIDTo(0) }

func (m machine) issueIDTo(tokenID uint64) uint64 {
	return m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_IssueChange{IssueChange: &wire.Change{TokenId: tokenID}}}).changeID
}

func (m machine) openIntent(id uint64) outcome {
	return m.apply(&wire.CatalogCommand{ChangeId: id, Operation: &wire.CatalogCommand_BeginDeploy{BeginDeploy: &wire.BeginDeployRequest{Function: functionName}}})
}

func (m machine) commitIntent(intentID uint64, number byte) outcome {
	request := &wire.CommitDeployRequest{IntentId: intentID, Version: &wire.Version{Function: functionName, Manifest: newManifest(number)}}
	return m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}})
}

func newDeletion(id uint64) *wire.CatalogCommand {
	return &wire.CatalogCommand{ChangeId: id, Operation: &wire.CatalogCommand_DeleteFunction{DeleteFunction: &wire.VersionKey{Function: functionName}}}
}

func TestChangesTakeEffectOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newMachine()
		type pendingTry struct {
			id  uint64
			run func() outcome
		}
		var tries []pendingTry
		var lastEffectiveID uint64
		var buildCount byte
		answers := map[uint64]outcome{}
		t.Repeat(map[string]func(*rapid.T){
			"begin": func(t *rapid.T) {
				id := m.issueID()
				rollback := &wire.CatalogCommand{ChangeId: id, Operation: &wire.CatalogCommand_Rollback{Rollback: &wire.VersionKey{Function: functionName}}}
				tries = append(tries, pendingTry{id, []func() outcome{
					func() outcome { return m.apply(rollback) },
					func() outcome { return m.apply(newDeletion(id)) },
					func() outcome { // Each try of a deploy builds another snapshot, and commits it at any later time.
						result := m.openIntent(id)
						if buildCount++; result.intentID != 0 {
							number := buildCount
							tries = append(tries, pendingTry{id, func() outcome { return m.commitIntent(result.intentID, number) }})
						}
						return result
					},
				}[rapid.IntRange(0, 2).Draw(t, "kind")]})
			},
			"deliver": func(t *rapid.T) {
				if len(tries) == 0 {
					t.Skip("no change has begun")
				}
				try, before := tries[rapid.IntRange(0, len(tries)-1).Draw(t, "index")], m.getFunction(functionName)
				actual := try.run()
				if !proto.Equal(before, m.getFunction(functionName)) {
					require.Greater(t, try.id, lastEffectiveID)
					require.NotContains(t, answers, try.id)
					lastEffectiveID = try.id
				}
				if expected, found := answers[try.id]; found {
					require.Equal(t, status.Code(expected.err), status.Code(actual.err))
					require.True(t, proto.Equal(expected.version, actual.version))
				} else if actual.intentID == 0 {
					answers[try.id] = actual
				}
				if try.id == m.counters.LastChangeId {
					require.NotEqual(t, codes.Aborted, status.Code(actual.err))
				}
			},
			"restart": func(t *rapid.T) { require.NoError(t, m.Load(m.store)) },
		})
	})
}

func TestDeletionOfAnUnknownFunctionSupersedesItsFirstDeploy(t *testing.T) {
	m := newMachine()
	withoutID, withID := m.openIntent(0), m.openIntent(m.issueID())
	require.Equal(t, codes.NotFound, status.Code(m.apply(newDeletion(m.issueID())).err))
	require.Equal(t, codes.Aborted, status.Code(m.commitIntent(withoutID.intentID, 1).err))
	require.Equal(t, codes.Aborted, status.Code(m.commitIntent(withID.intentID, 2).err))
}

func TestChangeIsRefusedOnceItsAnswerIsDropped(t *testing.T) {
	m := newMachine()
	deletion := newDeletion(m.issueID())
	m.apply(deletion)
	for range retainedChangeCount - 1 {
		m.issueID()
	}
	require.Equal(t, codes.NotFound, status.Code(m.apply(deletion).err))
	laterID := m.issueID()
	require.ErrorContains(t, m.apply(deletion).err, "has expired")
	m.apply(newDeletion(laterID))
	require.Equal(t, []uint64{laterID}, slices.Collect(maps.Keys(m.changes.rows)), "only the later fence is needed")
}

// A replica that applies the end of its log after an upgrade must reach the state of those that applied it before.
func TestChangesOfAnEarlierReleaseKeepTheirOrderAndTheirAnswers(t *testing.T) {
	m := newMachine()
	begin := &wire.CatalogCommand{Operation: &wire.CatalogCommand_BeginChange{BeginChange: &wire.Change{}}}
	earlier, later := newDeletion(m.apply(begin).changeID), newDeletion(m.apply(begin).changeID)
	require.Equal(t, codes.NotFound, status.Code(m.apply(later).err))
	require.NoError(t, m.Load(m.store))
	require.ErrorContains(t, m.apply(earlier).err, "is superseded")
	require.Len(t, m.store, 2, "expected the counters and one answer")
	m.issueID()
	require.Equal(t, codes.NotFound, status.Code(m.apply(later).err))
	require.ErrorContains(t, m.apply(earlier).err, "is superseded")
	for range retainedChangeCount {
		m.issueID()
	}
	require.ErrorContains(t, m.apply(later).err, "has expired")
}

func TestScopedChangesOfAnEarlierReleaseApplyAsTheyDid(t *testing.T) {
	m := newMachine()
	begin := func(tokenID uint64) uint64 {
		return m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_BeginChange{BeginChange: &wire.Change{TokenId: tokenID}}}).changeID
	}
	tokenID := begin(0)
	require.Equal(t, codes.OK, m.tryTokenCreation(tokenID, 1))
	scopedID := begin(tokenID)
	require.Equal(t, encodeRow(&wire.Change{TokenId: tokenID}), m.store[string(m.changeOwners.encodeKey(scopedID))])
	require.NoError(t, m.commitConfig(scopedID, "", 1, &wire.FunctionConfig{AllowInvoke: []string{"foreign"}}).err)
	require.NoError(t, m.Load(m.store))
	require.NoError(t, m.commitConfig(begin(0), "", 2, nil).err)

	openID := begin(tokenID)
	require.NoError(t, m.apply(&wire.CatalogCommand{ChangeId: begin(0), Operation: &wire.CatalogCommand_RevokeToken{RevokeToken: tokenID}}).err)
	require.Equal(t, codes.Unauthenticated, status.Code(m.commitConfig(openID, "", 3, nil).err))
	for range retainedChangeCount {
		begin(0)
	}
	require.Empty(t, m.changeOwners.rows)
	require.Empty(t, m.changes.rows)
	require.NoError(t, m.commitConfig(0, "", 4, nil).err, "an expired change is no fence")
}

func TestIDsOfARevokedTokenExpireWithTheAdministrators(t *testing.T) {
	m := newMachine()
	tokenID := m.issueID()
	require.Equal(t, codes.OK, m.tryTokenCreation(tokenID, 1))
	for range 2 * retainedScopedChangeCount {
		m.issueIDTo(tokenID)
	}
	require.Len(t, m.changeOwners.rows, 1+retainedScopedChangeCount)
	require.Equal(t, codes.OK, m.tryRevocation(tokenID))
	for range retainedChangeCount {
		m.issueID()
	}
	require.Len(t, m.changeOwners.rows, retainedChangeCount)
}

func TestUnknownCommandStopsTheStore(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	for name, command := range map[string][]byte{
		"undecodable": {0xff}, "empty": nil, "unknown operation": unknownField, "unknown field": append(encodeRow(newDeletion(0)), unknownField...),
	} {
		m := newMachine()
		require.IsType(t, kv.UnknownCommand{}, m.Apply(m.store, command), name)
	}
}

func TestDeployDoesNotCommitAfterItsTokenIsRevoked(t *testing.T) {
	m := newMachine()
	tokenID := m.issueID()
	require.Equal(t, codes.OK, m.tryTokenCreation(tokenID, 1))
	id := m.issueIDTo(tokenID)
	intent := m.openIntent(id)
	require.Equal(t, codes.OK, m.tryRevocation(tokenID))
	require.NoError(t, m.Load(m.store))
	require.Equal(t, codes.Unauthenticated, status.Code(m.commitIntent(intent.intentID, 1).err))
	require.Nil(t, m.getFunction(functionName))
}

func TestFirstAnswerOfConcurrentTriesIsFinal(t *testing.T) {
	m := newMachine()
	refuse := func(id uint64) outcome {
		return m.apply(&wire.CatalogCommand{ChangeId: id, Refusal: newRefusal(codes.InvalidArgument, ""), Operation: &wire.CatalogCommand_RefuseChange{RefuseChange: &wire.Empty{}}})
	}
	refusedID, appliedID := m.issueID(), m.issueID()
	refused, applied := m.openIntent(refusedID), m.openIntent(appliedID)
	require.False(t, refuse(refusedID).isApplied)
	require.Equal(t, codes.InvalidArgument, status.Code(m.commitIntent(refused.intentID, 1).err))
	require.NoError(t, m.commitIntent(applied.intentID, 2).err)
	require.True(t, refuse(appliedID).isApplied)
	require.NoError(t, m.openIntent(appliedID).err)
}

func TestStoreDrainCountsRemovalsThatTheDirectoryLacks(t *testing.T) {
	m := newMachine()
	drain := func(name string, isDraining bool) codes.Code {
		return status.Code(m.apply(&wire.CatalogCommand{ChangeId: m.issueID(), Operation: &wire.CatalogCommand_DrainStore_{DrainStore: &wire.CatalogCommand_DrainStore{
			Request: &wire.SetDrainingRequest{Name: name, Draining: isDraining}, ActiveStores: []string{"a", "b", "c", "d"}, MinStoreCount: 3,
		}}}).err)
	}
	require.Equal(t, codes.OK, drain("a", true))
	require.NoError(t, m.Load(m.store))
	require.Equal(t, codes.FailedPrecondition, drain("b", true))
	require.Equal(t, codes.FailedPrecondition, drain("a", false))
	require.Equal(t, codes.OK, drain("b", false))
	require.Len(t, m.storeRemovals.rows, 1)
}

func TestTokenExpiresOnlyItsOwnChanges(t *testing.T) {
	m := newMachine()
	busyToken, otherToken := m.issueID(), m.issueID()
	require.Equal(t, codes.OK, m.tryTokenCreation(busyToken, 1))
	require.Equal(t, codes.OK, m.tryTokenCreation(otherToken, 2))
	superseded := m.openIntent(m.issueID())
	deletion := newDeletion(m.issueIDTo(busyToken))
	m.apply(deletion)
	ofAdministrator, ofOtherToken := m.openIntent(m.issueID()), m.openIntent(m.issueIDTo(otherToken))
	for range retainedChangeCount {
		m.issueIDTo(busyToken)
	}
	require.NoError(t, m.Load(m.store))
	require.ErrorContains(t, m.commitIntent(superseded.intentID, 1).err, "is superseded", "the fence must outlast the answer")
	require.ErrorContains(t, m.apply(deletion).err, "has expired")
	require.NoError(t, m.commitIntent(ofAdministrator.intentID, 2).err)
	require.NoError(t, m.commitIntent(ofOtherToken.intentID, 3).err)
}
