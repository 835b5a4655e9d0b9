package coordinator

import "time"

const (
	// pollSpacing is the least time between two polls of one kind in a shard, however many functions wait.
	pollSpacing = 8 * time.Millisecond
	// A poll for an event can cause a recall from each holder of a permit and a commit, and no client waits for it. Each further
	// function that waits therefore adds pollSpacing, up to maxEventPollSpacing.
	maxEventPollSpacing = 4 * pollSpacing
)

// throttle spaces the shard's background actions of one kind, and serves the functions that wait for one in round-robin order.
// It has one reservation at a time, so no delay is computed from a rate that is outdated when it ends.
type throttle struct {
	// functions lists the keys of waiters in the order of their turns.
	functions []string
	waiters   map[string][]throttleWaiter
	// isBusy is set while a reservation is pending or its waiter is called.
	isBusy bool
	// These are used only by schedulePoll. A maxSpacing of zero means pollSpacing.
	maxSpacing   time.Duration
	nextPollTime time.Time
}

type throttleWaiter struct {
	// reserve returns the delay before the action may happen.
	reserve func() time.Duration
	resume  func()
}

// takeTurn returns true if function may act at once. Otherwise waiter.resume is called when it may.
func (c *Coordinator) takeTurn(t *throttle, function string, waiter throttleWaiter) bool {
	if t.isBusy {
		t.pushWaiter(function, waiter)
		return false
	}
	delay := waiter.reserve()
	if delay <= 0 {
		return true
	}
	t.isBusy = true
	c.env.StartTimer(delay, func() {
		t.resumeWaiter(waiter)
		for !t.isBusy && len(t.functions) > 0 {
			if function, next := t.popWaiter(); c.takeTurn(t, function, next) {
				t.resumeWaiter(next)
			}
		}
	})
	return false
}

func (t *throttle) resumeWaiter(waiter throttleWaiter) {
	t.isBusy = true
	waiter.resume()
	t.isBusy = false
}

func (t *throttle) pushWaiter(function string, waiter throttleWaiter) {
	if t.waiters == nil {
		t.waiters = map[string][]throttleWaiter{}
	}
	if len(t.waiters[function]) == 0 {
		t.functions = append(t.functions, function)
	}
	t.waiters[function] = append(t.waiters[function], waiter)
}

func (t *throttle) popWaiter() (function string, waiter throttleWaiter) {
	function, t.functions = t.functions[0], t.functions[1:]
	waiters := t.waiters[function]
	if delete(t.waiters, function); len(waiters) > 1 {
		t.functions, t.waiters[function] = append(t.functions, function), waiters[1:]
	}
	return function, waiters[0]
}

// schedulePoll calls poll after minDelay at the earliest, and the spacing after the previous poll of t.
func (c *Coordinator) schedulePoll(t *throttle, function string, minDelay time.Duration, poll func()) {
	reserve := func() time.Duration {
		delay := max(0, t.nextPollTime.Sub(c.env.Now()))
		t.nextPollTime = c.env.Now().Add(delay + max(pollSpacing, min(t.maxSpacing, time.Duration(len(t.functions))*pollSpacing)))
		return delay
	}
	c.env.StartTimer(max(0, minDelay), func() {
		if c.takeTurn(t, function, throttleWaiter{reserve, poll}) {
			poll()
		}
	})
}

// expandPolls follows a success with one poll beyond the spacing, so that the waiters advance as fast as they can succeed.
func (c *Coordinator) expandPolls(t *throttle) {
	if len(t.functions) > 0 {
		_, next := t.popWaiter()
		c.env.StartTimer(0, next.resume)
	}
}

// turn is a partition's claim to one action of a throttle.
type turn int

const (
	turnUnclaimed turn = iota
	turnAwaited
	turnGranted
)

// claimTurn reports whether p may act now, which uses up its turn. If not, servePartition is called when it may.
func (c *Coordinator) claimTurn(p *partition, t *throttle, state *turn, reserve func() time.Duration) bool {
	switch *state {
	case turnAwaited:
		return false
	case turnUnclaimed:
		if !c.takeTurn(t, p.Function, throttleWaiter{reserve, func() {
			*state = turnGranted
			c.servePartition(p)
		}}) {
			*state = turnAwaited
			return false
		}
	}
	*state = turnUnclaimed
	return true
}
