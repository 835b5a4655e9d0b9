package invoker

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
)

// delayedShard accepts every call latency after it has a leader.
type delayedShard struct {
	scriptedShard
	leaderAt time.Time
	latency  time.Duration
}

func (s *delayedShard) Call(ctx context.Context, shard uint32, call func(context.Context, grpc.ClientConnInterface) error) error {
	select {
	case <-time.After(max(time.Until(s.leaderAt), 0) + s.latency):
		return (&scriptedShard{replies: []any{accepted}}).Call(ctx, shard, call)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func submitOnce(t *testing.T, i *Invoker) (time.Duration, error) {
	event, err := readEvent(i, "f", strings.NewReader("{}"))
	require.NoError(t, err)
	start := time.Now()
	_, err = i.Submit(t.Context(), Request{Function: "f", ID: "id", Event: event})
	return time.Since(start), err
}

func TestOutageIsRefusedEarlyUntilTheShardAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// This leader is too slow for the early timeout, so only the probe can end the outage.
		shard := &delayedShard{leaderAt: time.Now().Add(time.Second), latency: (outageDecisionTimeout + decisionTimeout) / 2}
		i := newTestInvoker(shard)
		expectedElapsed := decisionTimeout
		for time.Now().Before(shard.leaderAt) {
			elapsed, err := submitOnce(t, i)
			var unconfirmed *UnconfirmedError
			require.ErrorAs(t, err, &unconfirmed)
			require.Equal(t, expectedElapsed, elapsed)
			require.Equal(t, expectedElapsed, unconfirmed.DecisionLatency)
			expectedElapsed = outageDecisionTimeout
		}

		// The probe is answered while this submit is in flight.
		time.Sleep(time.Until(shard.leaderAt.Add(shard.latency - time.Millisecond)))
		elapsed, err := submitOnce(t, i)
		require.NoError(t, err)
		require.Equal(t, shard.latency, elapsed)
	})
}
