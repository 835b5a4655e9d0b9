package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// The command of a large result waits for its file, while its invocation may be cancelled, expire and be submitted again.
func TestDelayedCommandCompletesNoLaterUseOfItsID(t *testing.T) {
	w := newQuietWorld(t, worldConfig{shardCount: 1, hostCount: 1, slotCount: 1}, 0, time.Second)
	request := w.submitEvents(1, smallEvent)[0]
	w.advanceTime(decisionLimit)
	expired, leader := proto.CloneOf(w.checker.histories[request.key].record), w.shards[0].getCurrentLeader()
	expired.ArrivalUnixNs -= int64(24 * time.Hour)
	leader.Propose(leader.coordinator.buildComplete(expired, &wire.Result{Body: []byte("expired")}), func(outcome ledger.Outcome) {
		require.False(t, outcome.IsNewResult)
	})
	w.advanceTime(2 * time.Second)
	require.Equal(t, "assignment 1", string(request.getLastReply().GetResult().GetBody()))
}
