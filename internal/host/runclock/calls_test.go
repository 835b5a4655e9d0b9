package runclock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	tick      = 10 * time.Millisecond
	seedCount = 2000
)

// step is a call of calleeIndex, or work for duration if that is positive.
type step struct {
	duration    time.Duration
	calleeIndex int
}

type interval struct{ start, end time.Duration }

func (i interval) contains(now time.Duration) bool { return i.start <= now && now < i.end }

// program describes an invocation and the faults that it meets.
type program struct {
	threads [][]step
	// submitTime is when a client submits it, or negative.
	submitTime time.Duration
	// The host is silent during pause. The invocation has no run during outage, which ends an earlier one.
	pause, outage interval
	startDelay    time.Duration
}

type scenario struct {
	programs   []program
	storePause interval
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(1+random.IntN(int(limit/tick))) * tick
}

// drawTree returns invocations that have one caller each. The first is the root.
func drawTree(random *rand.Rand) (s scenario) {
	s.programs = make([]program, 2+random.IntN(6))
	for index := range s.programs {
		s.programs[index] = program{threads: make([][]step, 1+random.IntN(2)), submitTime: -time.Duration(index)}
		for threadIndex := range s.programs[index].threads {
			s.programs[index].threads[threadIndex] = []step{{duration: drawDuration(random, 3*time.Second)}}
		}
		if index > 0 {
			s.addCall(random, random.IntN(index), index)
		}
	}
	return s
}

func (s *scenario) addCall(random *rand.Rand, callerIndex, calleeIndex int) {
	threads := s.programs[callerIndex].threads
	thread := &threads[random.IntN(len(threads))]
	*thread = slices.Insert(*thread, random.IntN(len(*thread)+1), step{calleeIndex: calleeIndex})
}

// addJoins gives some invocations a second caller, or a client.
func (s *scenario) addJoins(random *rand.Rand) {
	for index := 1; index < len(s.programs); index++ {
		if random.IntN(2) == 0 {
			s.addCall(random, random.IntN(index), index)
		} else {
			s.programs[index].submitTime = drawDuration(random, time.Second)
		}
	}
}

func (s *scenario) addFaults(random *rand.Rand) {
	for range 1 + random.IntN(3) {
		start, p := drawDuration(random, 4*time.Second), &s.programs[random.IntN(len(s.programs))]
		switch fault := (interval{start, start + drawDuration(random, 6*time.Second)}); random.IntN(4) {
		case 0:
			p.pause = fault
		case 1:
			p.outage = fault
		case 2:
			p.startDelay = fault.end - fault.start
		default:
			s.storePause = fault
		}
	}
}

type simThread struct {
	steps    []step
	workTime time.Duration
	// The other fields describe the open call, if wait is set.
	wait                      *Wait
	startTime, nextReportTime time.Duration
	isHostKnown               bool
	initialLoss               time.Duration
	initialProgress, baseline time.Duration
}

type simRun struct {
	startTime, pause time.Duration
	threads          []*simThread
	calls            Calls
	// activeTime counts the ticks in which the handler or an awaited one, at any depth, has worked. It has CallOverhead for each call.
	activeTime, lastIncrement time.Duration
	// These are the clocks of two rejected rules. One subtracts a callee's whole time from its wait, and the other adds
	// the callee's progress to the caller's clock at the start of the wait.
	lossWithoutBaseline, additiveProgress time.Duration
}

type simInvocation struct {
	program
	run *simRun
	// endTime is zero until the handler has ended.
	endTime, finalProgress time.Duration
}

type world struct {
	now         time.Duration
	storePause  interval
	invocations []*simInvocation
	reportCount int
}

func newWorld(s scenario) *world {
	w := &world{storePause: s.storePause}
	for _, p := range s.programs {
		w.invocations = append(w.invocations, &simInvocation{program: p})
	}
	return w
}

func (w *world) getTime() time.Time { return time.Unix(1, 0).Add(w.now) }

func (w *world) getReport(inv *simInvocation) Report {
	switch r := inv.run; {
	case r == nil:
		return Report{}
	case inv.endTime > 0:
		return Report{Elapsed: w.now - r.startTime, Progress: inv.finalProgress}
	default:
		return Loss{Pause: r.pause, Calls: r.calls.GetLoss(w.getTime())}.BuildReport(w.now - r.startTime)
	}
}

// advanceTick moves callees before their callers.
func (w *world) advanceTick() {
	w.now += tick
	for _, inv := range slices.Backward(w.invocations) {
		r := inv.run
		if r != nil {
			r.lastIncrement = 0
		}
		switch {
		case inv.endTime > 0:
		case inv.outage.contains(w.now):
			inv.run = nil
		case r == nil:
			if inv.submitTime >= 0 && w.now >= inv.submitTime+inv.startDelay+CallOverhead && !w.storePause.contains(w.now) {
				inv.run = &simRun{startTime: w.now}
				for _, steps := range inv.threads {
					inv.run.threads = append(inv.run.threads, &simThread{steps: steps})
				}
			}
		case inv.pause.contains(w.now):
			r.pause += tick
		default:
			r.threads = slices.DeleteFunc(r.threads, func(thread *simThread) bool { return w.advanceThread(r, thread) })
			if r.activeTime += r.lastIncrement; !slices.ContainsFunc(r.threads, func(thread *simThread) bool { return thread.wait != nil }) {
				r.additiveProgress += min(r.lastIncrement, tick)
			}
			if len(r.threads) == 0 {
				inv.finalProgress = w.getReport(inv).Progress
				inv.endTime = w.now
			}
		}
	}
}

func (w *world) advanceThread(r *simRun, thread *simThread) (hasEnded bool) {
	if current := thread.steps[0]; current.duration > 0 {
		r.lastIncrement = max(r.lastIncrement, tick)
		if thread.workTime += tick; thread.workTime < current.duration {
			return false
		}
	} else if !w.advanceCall(r, thread, w.invocations[current.calleeIndex]) {
		return false
	}
	*thread = simThread{steps: thread.steps[1:]}
	return len(thread.steps) == 0
}

func (w *world) advanceCall(r *simRun, thread *simThread, callee *simInvocation) (isAnswered bool) {
	if thread.wait == nil {
		thread.wait, thread.startTime = r.calls.BeginWait(w.getTime()), w.now
		if callee.run == nil && (callee.submitTime < 0 || callee.submitTime > w.now) && len(thread.steps)%2 == 0 {
			thread.wait.MarkCalleeNew(time.Minute)
		}
		thread.nextReportTime = w.now + thread.wait.GetReportInterval(0)
		thread.initialLoss, thread.initialProgress, r.lastIncrement = r.lossWithoutBaseline, r.additiveProgress, CallOverhead+tick
		if callee.run != nil {
			thread.baseline = callee.run.additiveProgress
		} else if callee.submitTime < 0 || callee.submitTime > w.now {
			callee.submitTime = w.now
		}
	}
	if callee.run != nil {
		r.lastIncrement = max(r.lastIncrement, callee.run.lastIncrement)
		r.additiveProgress = max(r.additiveProgress, thread.initialProgress+callee.run.additiveProgress-thread.baseline)
	}
	waitTime, isStorePaused := w.now-thread.startTime, w.storePause.contains(w.now)
	if callee.endTime > 0 && !isStorePaused {
		thread.wait.AddResult(w.getTime(), callee.finalProgress)
		r.calls.EndWait(thread.wait, w.getTime())
		r.lossWithoutBaseline = max(r.lossWithoutBaseline, thread.initialLoss+waitTime-CallOverhead-callee.getProgressWithoutBaseline())
		return true
	}
	if w.now >= thread.nextReportTime && (callee.run == nil || !callee.pause.contains(w.now)) && (thread.isHostKnown || !isStorePaused) {
		thread.wait.AddReport(w.getTime(), w.getReport(callee))
		thread.isHostKnown, thread.nextReportTime = callee.run != nil, w.now+thread.wait.GetReportInterval(waitTime)
		w.reportCount++
	}
	return false
}

func (inv *simInvocation) getProgressWithoutBaseline() time.Duration {
	return inv.endTime - inv.run.startTime - inv.run.pause - inv.run.lossWithoutBaseline
}

// finishRoot returns the root, and the highest progress that its last run has had.
func (w *world) finishRoot() (root *simInvocation, maxProgress time.Duration) {
	for root = w.invocations[0]; root.endTime == 0; {
		if w.advanceTick(); root.run == nil {
			maxProgress = 0
		}
		maxProgress = max(maxProgress, w.getReport(root).Progress)
	}
	return root, maxProgress
}

// countEarlyTimeouts gives each root a timeout of minReportInterval more than the time that drawCase says it needs.
func countEarlyTimeouts(t *testing.T, drawCase func(*rand.Rand) (root *simInvocation, progress, neededTime time.Duration)) (withoutBaseline, additive int) {
	for seed := range uint64(seedCount) {
		root, progress, neededTime := drawCase(rand.New(rand.NewPCG(seed, 0)))
		timeout := neededTime + minReportInterval
		require.LessOrEqual(t, progress, timeout, "seed %d", seed)
		if root.getProgressWithoutBaseline() > timeout {
			withoutBaseline++
		}
		if root.run.additiveProgress > timeout {
			additive++
		}
	}
	t.Logf("early timeouts in %d seeds: %d without a baseline, %d with additive progress", seedCount, withoutBaseline, additive)
	return withoutBaseline, additive
}

func TestFaultsAddNoProgress(t *testing.T) {
	t.Parallel()
	_, additiveCount := countEarlyTimeouts(t, func(random *rand.Rand) (*simInvocation, time.Duration, time.Duration) {
		s := drawTree(random)
		healthy, _ := newWorld(s).finishRoot()
		s.addFaults(random)
		root, progress := newWorld(s).finishRoot()
		return root, progress, healthy.endTime - healthy.run.startTime
	})
	require.Positive(t, additiveCount, "the scenarios must expose a wrong rule")
}

func TestOnlyProgressAfterAJoinCounts(t *testing.T) {
	t.Parallel()
	countWithoutBaseline, _ := countEarlyTimeouts(t, func(random *rand.Rand) (*simInvocation, time.Duration, time.Duration) {
		s := drawTree(random)
		s.addJoins(random)
		s.addFaults(random)
		root, progress := newWorld(s).finishRoot()
		return root, progress, root.run.activeTime
	})
	require.Positive(t, countWithoutBaseline, "the scenarios must expose a wrong rule")
}

func TestRerunOfAnUnseenRunIsNotCharged(t *testing.T) {
	for isRerun, expectedLoss := range map[bool]time.Duration{false: 4 * time.Second, true: 10 * time.Second} {
		var calls Calls
		start := time.Unix(1, 0)
		w, end := calls.BeginWait(start), start.Add(10*time.Second)
		w.AddReport(start.Add(minReportInterval), Report{})
		w.AddReport(start.Add(5*time.Second), Report{Elapsed: time.Second, Progress: time.Second, IsRerun: isRerun})
		w.AddResult(end, 6*time.Second)
		calls.EndWait(w, end)
		require.Equal(t, expectedLoss-CallOverhead, calls.GetLoss(end).Total)
	}
}

func TestResultOfANewCalleeCountsWithoutAReport(t *testing.T) {
	for timeout, expectedLoss := range map[time.Duration]time.Duration{time.Second: 300 * time.Millisecond, time.Minute: 0} {
		var calls Calls
		start := time.Unix(1, 0)
		w, end := calls.BeginWait(start), start.Add(400*time.Millisecond+CallOverhead)
		w.MarkCalleeNew(timeout)
		w.AddResult(end, 400*time.Millisecond)
		calls.EndWait(w, end)
		require.Equal(t, expectedLoss, calls.GetLoss(end).Total)
	}
}

func TestHealthyCallsLoseNoTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := drawTree(random)
		w := newWorld(s)
		root, _ := w.finishRoot()
		require.Zero(t, root.run.calls.GetLoss(w.getTime()), "seed %d", seed)
		// A joined callee that ends before its first report adds no progress.
		s.addJoins(random)
		w = newWorld(s)
		root, _ = w.finishRoot()
		require.LessOrEqual(t, root.run.calls.GetLoss(w.getTime()).Total, time.Duration(len(s.programs)-1)*(minReportInterval-CallOverhead), "seed %d", seed)
	}
}

func TestRunsThatAwaitEachOtherTimeOutBeforeTheyAreBlocked(t *testing.T) {
	t.Parallel()
	var maxDelay time.Duration
	for seed := range uint64(seedCount / 10) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, timeout := drawTree(random), drawDuration(random, 100*time.Second)
		s.addJoins(random)
		s.addFaults(random)
		s.addCall(random, random.IntN(len(s.programs)), 0)
		w := newWorld(s)
		for root := w.invocations[0]; w.getReport(root).Progress < timeout; w.advanceTick() {
			if root.run != nil && root.run.calls.GetLoss(w.getTime()).IsBlocked(w.now, timeout) || w.now > 2*timeout+maxBlockedTime {
				t.Fatalf("seed %d: no timeout of %s after %s: %+v", seed, timeout, w.now, w.getReport(root))
			}
		}
		maxDelay = max(maxDelay, w.now-timeout)
	}
	t.Logf("the latest timeout was %s late, faults included", maxDelay)
}

func TestSharedCalleesCostOneReportForEachCall(t *testing.T) {
	t.Parallel()
	const layerCount, width, workTime = 10, 4, 10 * time.Second
	var s scenario
	for index := range layerCount * width {
		p := program{threads: [][]step{{{duration: workTime}}}}
		for calleeIndex := (index/width + 1) * width; calleeIndex < min(index/width+2, layerCount)*width; calleeIndex++ {
			p.threads = append(p.threads, []step{{calleeIndex: calleeIndex}})
		}
		s.programs = append(s.programs, p)
	}
	w := newWorld(s)
	for w.now < workTime {
		w.advanceTick()
	}
	require.Greater(t, w.getReport(w.invocations[0]).Progress, workTime-layerCount*maxReportInterval)
	require.Less(t, w.reportCount, layerCount*width*width*int(workTime/minReportInterval))
}
