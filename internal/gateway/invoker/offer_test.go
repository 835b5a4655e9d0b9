package invoker

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/wire"
)

// recordingShard is a scriptedShard that records the event size of each submit.
type recordingShard struct {
	*scriptedShard
	eventSizes []int
	// offeredBytes sums the sizes that the offers stated.
	offeredBytes int
}

func (s *recordingShard) Call(ctx context.Context, groupID uint32, call func(context.Context, grpc.ClientConnInterface) error) error {
	return s.scriptedShard.Call(ctx, groupID, func(ctx context.Context, _ grpc.ClientConnInterface) error { return call(ctx, s) })
}

func (s *recordingShard) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return s, nil
}

func (s *recordingShard) SendMsg(request any) error {
	s.eventSizes = append(s.eventSizes, len(request.(*wire.SubmitRequest).Event))
	s.offeredBytes += int(request.(*wire.SubmitRequest).OfferedEventBytes)
	return nil
}

var needed = &wire.InvocationState{Status: wire.InvocationStatus_INVOCATION_STATUS_EVENT_NEEDED}

func TestLargeEventGetsReplicationTimeOnlyOnceItIsNeeded(t *testing.T) {
	const size = 4 * largeEventBytes
	for name, test := range map[string]struct {
		replies         []any
		expectedSizes   []int
		expectedElapsed time.Duration
	}{
		"offer unanswered": {nil, []int{0}, decisionTimeout},
		"event unanswered": {[]any{needed}, []int{0, size}, decisionTimeout + size*replicationTimePerByte},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(probeTimeout)
				shard := &recordingShard{scriptedShard: &scriptedShard{replies: test.replies}}
				i := newTestInvoker(shard)
				event, err := readEvent(i, "f", bytes.NewReader(make([]byte, size)))
				require.NoError(t, err)
				_, err = i.Submit(t.Context(), Request{Function: "f", ID: "id", Event: event})
				var unconfirmed *UnconfirmedError
				require.ErrorAs(t, err, &unconfirmed)
				require.Equal(t, test.expectedElapsed, unconfirmed.DecisionLatency)
				require.Equal(t, test.expectedSizes, shard.eventSizes)
				require.Equal(t, size, shard.offeredBytes)
			})
		})
	}
}

func TestMediumEventsAreOfferedAfterARefusal(t *testing.T) {
	const size = 2 * smallEventBytes
	synctest.Test(t, func(t *testing.T) {
		shard := &recordingShard{scriptedShard: &scriptedShard{}}
		i := newTestInvoker(shard)
		for index, step := range []struct {
			delay         time.Duration
			replies       []any
			expectedSizes []int
			expectedState *wire.InvocationState // nil when unconfirmed
		}{
			{0, []any{refused}, []int{size}, refused},
			{0, []any{errReset, refused}, []int{0, 0}, refused},
			{0, []any{needed, errReset, refused}, []int{0, size, 0}, nil},
			{0, []any{needed, accepted}, []int{0, size}, accepted},
			{2 * offerInterval, []any{accepted}, []int{size}, accepted},
		} {
			time.Sleep(step.delay)
			shard.replies, shard.eventSizes = step.replies, nil
			event, err := readEvent(i, "f", bytes.NewReader(make([]byte, size)))
			require.NoError(t, err)
			outcome, err := i.Submit(t.Context(), Request{Function: "f", ID: "id", Event: event})
			require.Equal(t, step.expectedState == nil, err != nil, index)
			require.Equal(t, step.expectedState.GetStatus(), outcome.GetStatus(), index)
			require.Equal(t, step.expectedSizes, shard.eventSizes, index)
		}
	})
}
