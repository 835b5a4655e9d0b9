package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestEventIsWithheldOnceAnUnrecordedReplayMayHaveExpired(t *testing.T) {
	call := &wire.FailedEvent{ArrivalUnixNs: 10, IsReplayed: new(false), CallContext: &wire.CallContext{RequestId: "call-1"}}
	for name, test := range map[string]struct {
		event    *wire.FailedEvent
		result   *wire.Result
		expected bool
	}{
		"recorded replays":         {&wire.FailedEvent{ArrivalUnixNs: 10, IsReplayed: new(false)}, nil, false},
		"only a chain ID":          {&wire.FailedEvent{ArrivalUnixNs: 10, IsReplayed: new(false), CallContext: &wire.CallContext{}}, nil, false},
		"earlier release, old":     {&wire.FailedEvent{ArrivalUnixNs: 10}, nil, true},
		"earlier release, recent":  {&wire.FailedEvent{ArrivalUnixNs: 110}, nil, false},
		"call, old":                {call, &wire.Result{StartedUnixNs: 20, HandlerTimeNs: 5}, true},
		"call, started recently":   {call, &wire.Result{StartedUnixNs: 110}, false},
		"call, completed recently": {call, &wire.Result{StartedUnixNs: 20, HandlerTimeNs: 90}, false},
	} {
		require.Equal(t, test.expected, mayHaveExpiredReplay(test.event, test.result, time.Unix(0, 100)), name)
	}
}
