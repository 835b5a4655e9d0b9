package dispatch_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestResultSavedBeforeAnUpgradeIsReadInParts(t *testing.T) {
	f := startFixtureWithOldStore(t, 0, 0, true)
	close(f.gate)
	body := make([]byte, 200_000)
	rand.Read(body)
	require.True(t, bytes.Equal(body, f.submit("id", body, true).GetResult().GetBody()))
	shard := f.router.ShardFor(testFunction, "id")
	getReference := func() *wire.BodyReference {
		state, err := callLedger(f, shard, wire.LedgerClient.Get,
			&wire.GetRequest{Shard: shard, Function: testFunction, InvocationId: "id", AcceptsBodyReference: true})
		require.NoError(t, err)
		require.NotEqual(t, state.BodyReference == nil, state.Result.Body == nil)
		return state.BodyReference
	}
	require.Nil(t, getReference(), "the old store could not serve parts")

	f.cluster.Kill(0)
	f.cluster.Restart(0)
	require.Eventually(t, func() bool { return getReference() != nil }, waitTimeout, pollInterval)
	request := &wire.ReadResultPartRequest{Shard: shard, Function: testFunction, InvocationId: "id", BucketId: getReference().BucketId}
	var joined []byte
	for ; len(joined) < len(body); request.PartIndex++ {
		part, err := callLedger(f, shard, wire.LedgerClient.ReadResultPart, request)
		require.NoError(t, err)
		joined = append(joined, part.Data...)
	}
	require.True(t, bytes.Equal(body, joined))
	require.True(t, bytes.Equal(body, f.get("id", 0).GetResult().GetBody()), "an old gateway gets the parts joined")

	request.BucketId, request.PartIndex = request.BucketId+1, 0
	_, err := callLedger(f, shard, wire.LedgerClient.ReadResultPart, request)
	require.Equal(t, codes.NotFound, status.Code(err))
}
