package checkpoint

import (
	"errors"
	"math"
	"time"
)

// AWS's .NET runtime client has a timeout on every request, also on the poll in which it is checkpointed. That
// timeout is the timer of a CancellationTokenSource, whose first field refers to it:
//
//	class TimerQueueTimer { object queue, next, previous, callback, state, context, notify; long startTicks; uint dueTime, period; }
//
// The times are milliseconds of the monotonic clock. See journal/bugs/dotnet-client-timeout.md.
const (
	// DotnetClientTimeout is the timeout of that client.
	DotnetClientTimeout = 12 * time.Hour

	// Indexes of the words of a TimerQueueTimer, which begins with its method table.
	timerStateIndex, timerStartIndex, timerDueIndex = 5, 8, 9
	clientTimerDueWord                              = math.MaxUint32<<32 | uint64(DotnetClientTimeout/time.Millisecond) // no period
	timerPostponementMs                             = 1 << 48
)

// postponeDotnetPollTimeout moves the start of the poll's timer into the far future, so that the snapshot's age cannot
// expire it. The poll is the last request that the client has begun, so an earlier timer is the function's own.
func (c *capture) postponeDotnetPollTimeout() (err error) {
	if !c.target.HasDotnetClient {
		return nil
	}
	var timerAddress, startTicks uint64
	visit := func(address uint64, words []uint64) {
		if words[timerDueIndex] != clientTimerDueWord || words[timerStartIndex] < startTicks {
			return
		}
		// The reference tells the timer from a copy that the garbage collector has left behind.
		var source struct{ MethodTable, Timer uint64 }
		if c.readValue(words[timerStateIndex], &source) == nil && source.Timer == address {
			timerAddress, startTicks = address, words[timerStartIndex]
		}
	}
	for index := range c.areas {
		if a := &c.areas[index]; a.isPrivateData() {
			err = errors.Join(err, c.scanPrivateWords(a.Range, timerDueIndex+1, visit))
		}
	}
	if err != nil || timerAddress == 0 {
		return err
	}
	return c.writeValue(timerAddress+8*timerStartIndex, startTicks+timerPostponementMs)
}
