package dispatch_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/replication/replicationtest"
	"github.com/burst-runtime/burst/internal/wire"
)

// A leader that hears no other store cannot know whether the ID has been used again, or the URL has changed.
func TestUnconfirmedLeaderAnswersNothingFromItsState(t *testing.T) {
	for name, submit := range map[string]*wire.SubmitRequest{
		"read":        nil,
		"retry":       {InvocationId: "finished", Event: []byte("event")},
		"other event": {InvocationId: "finished", Event: []byte("other")},
		"unfinished":  {InvocationId: "running", Event: []byte("other")},
		"URL":         {InvocationId: "finished", Event: []byte("event"), CallerKind: wire.CallerKind_CALLER_KIND_ANONYMOUS_URL},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isCut atomic.Bool
			f := startFixture(t, 0, 0, func(store *replicationtest.Store) {
				store.Config.DropFrame = func(string, uint64) bool { return isCut.Load() }
			})
			go func() { f.gate <- struct{}{} }()
			require.Equal(t, statusCompleted, f.submit("finished", []byte("event"), true).Status)
			require.Equal(t, statusAccepted, f.submit("running", []byte("event"), false).Status)

			shard := f.router.ShardFor(testFunction, "finished")
			call := &wire.LedgerCall{Get: &wire.GetRequest{Shard: shard, Function: testFunction, InvocationId: "finished"}}
			if submit != nil {
				shard = f.router.ShardFor(testFunction, submit.InvocationId)
				submit.Shard, submit.Function, call = shard, testFunction, &wire.LedgerCall{Submit: submit}
			}
			isCut.Store(true)
			require.Nil(t, f.sendCall(shard, call, false))
		})
	}
}
