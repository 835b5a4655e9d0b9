package catalog

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const functionName = "seat-hold"

func newManifest(number byte) []byte { return new(chunk.Hash{number})[:] }

func (f *fixture) beginDeploy(number byte) *wire.CommitDeployRequest {
	intent := mustCall(f, wire.CatalogClient.BeginDeploy, &wire.BeginDeployRequest{Function: functionName})
	return &wire.CommitDeployRequest{IntentId: intent.Id, Version: &wire.Version{Function: functionName, Manifest: newManifest(number)}}
}

func (f *fixture) deploy(number byte) *wire.Version {
	return mustCall(f, wire.CatalogClient.CommitDeploy, f.beginDeploy(number))
}

func (f *fixture) requireOnEveryShard(number byte) {
	f.t.Helper()
	for shard := uint32(1); shard <= shardCount; shard++ {
		require.Equal(f.t, newManifest(number), f.ledger.getLatest(shard).GetVersion().GetManifest())
	}
}

func listNumbers(versions []*wire.Version) (numbers []byte) {
	for _, version := range versions {
		numbers = append(numbers, version.Manifest[0])
	}
	return numbers
}

func TestRepeatedCommitDoesNotUndoALaterDeploy(t *testing.T) {
	f := startFixture(t, longLease)
	request := f.beginDeploy(1)
	first := mustCall(f, wire.CatalogClient.CommitDeploy, request)
	f.requireOnEveryShard(1)
	require.Greater(t, f.deploy(2).Generation, first.Generation)
	require.Equal(t, first.Generation, mustCall(f, wire.CatalogClient.CommitDeploy, request).Generation)
	f.requireOnEveryShard(2)
}

func TestInterruptedDeployIsFinishedByTheNextLeader(t *testing.T) {
	f := startFixture(t, longLease)
	f.ledger.update(func() { f.ledger.failingShard = 2 })
	request, index := f.beginDeploy(1), f.Leader(router.CatalogGroup)
	ctx, cancel := context.WithCancel(t.Context())
	commitErr := make(chan error)
	go func() {
		_, err := wire.NewCatalogClient(f.endpoint.Conn(f.Addresses()[index], transport.ClassControl)).CommitDeploy(ctx, request)
		commitErr <- err
	}()
	f.waitUntil(func() bool { return f.ledger.getLatest(1) != nil })
	cancel()
	require.Error(t, <-commitErr, "the deploy was acknowledged although a shard lacks it")

	f.Kill(index)
	f.ledger.update(func() { f.ledger.failingShard = 0 })
	f.waitUntil(func() bool { return f.ledger.getLatest(2) != nil })
	f.requireOnEveryShard(1)
}

func TestRollbackAndDelete(t *testing.T) {
	f := startFixture(t, longLease)
	current := &wire.VersionKey{Function: functionName}
	f.deploy(1)
	_, err := call(f, wire.CatalogClient.Rollback, current)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	f.deploy(2)
	f.deploy(3)

	mustCall(f, wire.CatalogClient.Rollback, current)
	f.requireOnEveryShard(2)
	for range 2 {
		mustCall(f, wire.CatalogClient.Rollback, &wire.VersionKey{Function: functionName, Manifest: newManifest(1)})
		f.requireOnEveryShard(1)
	}
	require.Equal(t, []byte{1, 2, 3}, listNumbers(mustCall(f, wire.CatalogClient.ListVersions, current).Versions))

	mustCall(f, wire.CatalogClient.DeleteFunction, current)
	require.True(t, f.ledger.getLatest(1).Deleted)
	require.Empty(t, mustCall(f, wire.CatalogClient.ListVersions, &wire.VersionKey{}).Versions)
	_, err = call(f, wire.CatalogClient.GetVersion, current)
	require.Equal(t, codes.NotFound, status.Code(err))

	require.Empty(t, mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{}).Versions)
	f.deploy(4)
	f.requireOnEveryShard(4)
}

func TestRootsCoverRetainedVersionsInvocationsAndIntents(t *testing.T) {
	f := startFixture(t, longLease)
	for number := range byte(retainedVersionCount + 2) {
		f.deploy(number)
	}
	f.ledger.update(func() { f.ledger.manifestsInUse = [][]byte{newManifest(0)} })
	roots := mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{})
	require.ElementsMatch(t, []byte{0, 2, 3, 4, 5, 6}, listNumbers(roots.Versions))

	f.ledger.update(func() { f.ledger.manifestsInUse = nil })
	request := f.beginDeploy(9)
	roots = mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{})
	require.Len(t, roots.Versions, retainedVersionCount)
	require.Positive(t, roots.OldestIntentAgeMs)

	mustCall(f, wire.CatalogClient.AbortDeploy, &wire.DeployIntent{Id: request.IntentId})
	_, err := call(f, wire.CatalogClient.CommitDeploy, request)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
}

func TestWorkingSetOfAnOldLogAppliesOnce(t *testing.T) {
	m := newMachine()
	deployed := m.commitIntent(m.openIntent(0).intentID, 1).version
	initialSequence := m.getFunction(functionName).Sequence
	for number := range byte(2) {
		request := &wire.AddWorkingSetRequest{Key: &wire.VersionKey{Function: functionName, Manifest: deployed.Manifest}, WorkingSet: newManifest(number), StoredBytes: 100}
		require.NoError(t, m.apply(&wire.CatalogCommand{Operation: &wire.CatalogCommand_AddWorkingSet{AddWorkingSet: request}}).err)
	}
	function := m.getFunction(functionName)
	require.Greater(t, function.Sequence, initialSequence, "the shards must receive the change")
	require.Equal(t, [][]byte{newManifest(0)}, function.Versions[0].WorkingSets)
	require.EqualValues(t, 100, function.Versions[0].WorkingSetBytes)
	require.Equal(t, deployed.Generation, function.Versions[0].Generation)
}

func TestOldHostCannotAddAWorkingSet(t *testing.T) {
	f := startFixture(t, longLease)
	request := &wire.AddWorkingSetRequest{Key: &wire.VersionKey{Function: functionName, Manifest: f.deploy(1).Manifest}, WorkingSet: newManifest(2)}
	err := f.router.Call(t.Context(), router.CatalogGroup, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		return conn.Invoke(ctx, "/burst.v1.Catalog/AddWorkingSet", request, &wire.Empty{})
	})
	require.Equal(t, codes.Unimplemented, status.Code(err))
	require.Empty(t, mustCall(f, wire.CatalogClient.GetVersion, request.Key).WorkingSets)
}

func TestDeployThatNoHostCanRunNamesTheMissingFeature(t *testing.T) {
	f := startFixture(t, longLease)
	f.startMember("old-host", &wire.Member{Role: wire.Role_ROLE_HOST, CpuFeatures: 0b01})
	f.deploy(1)
	request := f.beginDeploy(2)
	request.Version.RequiredCpuFeatures = 0b11
	_, err := call(f, wire.CatalogClient.CommitDeploy, request)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.ErrorContains(t, err, "CPU features "+cpufeature.Set(0b10).String())
	f.requireOnEveryShard(1)
}

func TestPrewarmIsStoredOnlyForALaterTime(t *testing.T) {
	f := startFixture(t, longLease)
	later := &wire.PrewarmRequest{Function: functionName, Concurrency: 10, AtUnixMs: time.Now().Add(time.Hour).UnixMilli()}
	_, err := call(f, wire.CatalogClient.Prewarm, later)
	require.Equal(t, codes.NotFound, status.Code(err))
	f.deploy(1)
	require.True(t, mustCall(f, wire.CatalogClient.Prewarm, later).Scheduled)
	require.False(t, mustCall(f, wire.CatalogClient.Prewarm, &wire.PrewarmRequest{Function: functionName, Concurrency: 10}).Scheduled)
}

func TestBackupIntentKeepsDeletedVersions(t *testing.T) {
	f := startFixture(t, longLease)
	f.waitUntil(func() bool { return mustCall(f, wire.CatalogClient.BeginChange, &wire.Change{}).Id != 0 })
	intent := mustCall(f, wire.CatalogClient.BeginDeploy, &wire.BeginDeployRequest{Function: wire.BackupIntentName})
	f.deploy(1)
	mustCall(f, wire.CatalogClient.DeleteFunction, &wire.VersionKey{Function: functionName})
	mustCall(f, wire.CatalogClient.RenewIntent, intent)
	roots := mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{})
	require.Equal(t, []byte{1}, listNumbers(roots.Versions))
	require.Zero(t, roots.OldestIntentAgeMs, "a backup must not stop the sweep of a bucket")

	mustCall(f, wire.CatalogClient.AbortDeploy, intent)
	require.Empty(t, mustCall(f, wire.CatalogClient.ListRoots, &wire.Empty{}).Versions)
	_, err := call(f, wire.CatalogClient.RenewIntent, intent)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
}
