package sandbox

import (
	"context"
	"math"
	"time"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// A client fails before the function's code runs if the snapshot's age expires a timeout on its restore poll. The
// checkpoint postpones the timeout that it knows. After any other has expired, the image's copies see less of that age.

// maxDotnetPollTime is how long a poll of AWS's .NET client may have waited, with a margin for the start or the thaw.
const maxDotnetPollTime = checkpoint.DotnetClientTimeout - time.Hour

// elapsedLimits are the successive limits on the time that a copy sees since its checkpoint.
var elapsedLimits = [...]time.Duration{math.MaxInt64, maxDotnetPollTime, 0}

// prepareEntry returns the entry for a new copy, whose session it lets lower the limit.
func (i *Image) prepareEntry(s *Sandbox) *launcher.Entry {
	if i.defersInitialization() {
		// A timeout that is pending belongs to a step that the copy has yet to make, so the time since the stop must not count.
		return i.selectEntry(s).WithMaxElapsed(-i.process.StoppedTime)
	}
	index := i.elapsedLimitIndex.Load()
	if elapsed := min(i.process.GetElapsed(), elapsedLimits[index]); elapsed > 0 {
		s.session.HandleRestorePollTimeout(func() {
			next := index + 1
			for elapsedLimits[next] >= elapsed {
				next++
			}
			if i.elapsedLimitIndex.CompareAndSwap(index, next) {
				i.manager.logger.Warn("the snapshot's age expired a timeout of the runtime client, so copies' monotonic clocks will leave out part of it",
					"age", i.process.GetElapsed(), "max_elapsed", elapsedLimits[next])
			}
		})
	}
	return i.selectEntry(s).WithMaxElapsed(elapsedLimits[index])
}

// killAfterMaxIdleTime kills a frozen copy before the timeout of its poll for an event expires, unless frozenCtx ends
// first. Most versions of AWS's .NET client would exit as they get that event.
func (s *Sandbox) killAfterMaxIdleTime(frozenCtx context.Context) {
	select {
	case <-time.After(s.image.maxIdleTime):
	case <-frozenCtx.Done():
	case <-s.done:
		return
	}
	s.freezer.mu.Lock()
	defer s.freezer.mu.Unlock()
	if frozenCtx.Err() == nil {
		s.Kill()
	}
}
