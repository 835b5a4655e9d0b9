// Package runclock decides how much of a run's time counts against its timeout, and whether its failure is saved.
// It does no I/O, and no type is safe for concurrent use.
//
// A run's clock is its elapsed time less its Loss. The host measures pauses and waits for pages and a CPU. Calls
// derives the rest from the reports of the awaited callees. See journal/one-clock.md and journal/one-rerun-rule.md.
package runclock

import "time"

const (
	// CallOverhead is the part of each call that is never lost, so that a handler that makes calls in a loop times out.
	CallOverhead = 50 * time.Millisecond
	// A call that is answered within minReportInterval costs no message.
	minReportInterval = 100 * time.Millisecond
	maxReportInterval = 500 * time.Millisecond
	// A new callee reports at most timeoutReportCount times in its caller's timeout.
	timeoutReportCount = 10
	// maxUnknownTime exceeds the Report.Unknown of the longest chain of calls. That of runs which await each other grows
	// without a limit. The excess counts as progress, so they time out.
	maxUnknownTime = 10 * time.Second
)

// Report is a reading of a run's clock. It is zero for an invocation that has no run.
type Report struct {
	// Elapsed is the time since the start of the run.
	Elapsed time.Duration
	// Progress has counted against the run's timeout.
	Progress time.Duration
	// Unknown is the most that the next reports of the run's own callees can add to Progress.
	Unknown time.Duration
	// IsRerun is set unless this is the invocation's first run.
	IsRerun bool
}

// CallLoss is the time that a run's calls have waited for the platform.
type CallLoss struct {
	// Total counts parallel waits once.
	Total time.Duration
	// Unknown is the part of Total that callees may yet report as their progress.
	Unknown time.Duration
	// Abandoned sums the losses of the waits that were mostly lost and have ended without an answer. It includes
	// CallOverhead, because a handler's own timeout can be shorter than that.
	Abandoned time.Duration
	// Blocked is Abandoned plus the longest time for which an open call has made no progress.
	Blocked time.Duration
}

// Calls is the account of one run's waits. The zero value is ready.
type Calls struct {
	// settled is the Total of the waits that have ended.
	settled, abandoned time.Duration
	waits              map[*Wait]struct{}
}

// Wait is lost time, except for CallOverhead and the progress of its callee.
type Wait struct {
	// abandonedAt is zero while the handler waits.
	startedAt, abandonedAt time.Time
	// requestedAt is when the last report was requested, and advancedAt when the last one with more progress was.
	requestedAt, advancedAt time.Time
	// initialLoss is Calls.settled at startedAt.
	initialLoss time.Duration
	// baseline is at least the callee's progress at startedAt. The first report sets it.
	baseline    time.Duration
	hasBaseline bool
	// hasSeenRun is set by the first report of a run. isUncharged is set if that was a rerun, whose lost run may have
	// made all of its progress before startedAt.
	hasSeenRun, isUncharged bool
	// progress is the highest of any run of the callee, so a rerun counts only once it has passed the lost run.
	progress, unknown time.Duration
	hasEnded          bool
	// minInterval is set by MarkCalleeNew.
	minInterval time.Duration
	isWithheld  bool
	// finalLoss is set by EndWait, and isAbandonedLoss if it is a part of Calls.abandoned.
	finalLoss       time.Duration
	isAbandonedLoss bool
}

// MarkWithheld must directly follow BeginWait. The journal bounds the wait for a withheld answer, so it never counts as blocked.
func (w *Wait) MarkWithheld() { w.isWithheld = true }

// MarkCalleeNew must directly follow BeginWait. A callee that this wait starts has no earlier progress, so its result is exact
// without a report, and reports only keep the caller's timeout from being late.
func (w *Wait) MarkCalleeNew(callerTimeout time.Duration) {
	w.minInterval = callerTimeout / timeoutReportCount
}

// GetReportInterval returns the time until the next request for a Report, once the wait has lasted waitTime.
func (w *Wait) GetReportInterval(waitTime time.Duration) time.Duration {
	return min(max(waitTime/8, w.minInterval, minReportInterval), maxReportInterval)
}

// BeginWait starts a wait, for which EndWait must follow.
func (c *Calls) BeginWait(now time.Time) *Wait {
	if c.waits == nil {
		c.waits = map[*Wait]struct{}{}
	}
	w := c.BeginDeferredWait(now)
	c.waits[w] = struct{}{}
	return w
}

// BeginDeferredWait starts a wait that is lost time only if EndWait follows.
func (c *Calls) BeginDeferredWait(now time.Time) *Wait {
	return &Wait{startedAt: now, requestedAt: now, advancedAt: now, initialLoss: c.settled}
}

// AddReport records the answer to a request that was sent at requestedAt.
func (w *Wait) AddReport(requestedAt time.Time, report Report) {
	elapsedAtJoin := max(report.Elapsed-requestedAt.Sub(w.startedAt), 0)
	if !w.hasSeenRun && report.Elapsed > 0 {
		w.hasSeenRun, w.isUncharged = true, report.IsRerun && elapsedAtJoin == 0
	}
	if !w.hasBaseline {
		w.baseline, w.hasBaseline = min(elapsedAtJoin, report.Progress+report.Unknown), true
	}
	if progress := report.Progress - w.baseline; progress > w.progress {
		w.progress, w.advancedAt = progress, requestedAt
	}
	w.requestedAt, w.unknown = requestedAt, report.Unknown
}

// AddSilence records that a request for a report has had no answer until now.
func (w *Wait) AddSilence(now time.Time) { w.requestedAt, w.unknown = now, 0 }

// AddResult records the callee's final progress.
func (w *Wait) AddResult(now time.Time, progress time.Duration) {
	if w.hasBaseline {
		w.progress = max(w.progress, progress-w.baseline)
	} else if progress <= now.Sub(w.startedAt) { // otherwise the call has joined the callee at an unknown point
		w.progress = min(progress, w.GetReportInterval(0))
	}
	w.requestedAt, w.unknown = now, 0
}

// Abandon records that the handler no longer waits. One more report should precede EndWait.
func (w *Wait) Abandon(now time.Time) {
	if w.abandonedAt.IsZero() {
		w.abandonedAt = now
	}
}

// EndWait makes the loss of w final. A repeat has no effect.
func (c *Calls) EndWait(w *Wait, now time.Time) {
	if w.hasEnded {
		return
	}
	w.hasEnded = true
	delete(c.waits, w)
	loss, unknown := w.getLoss(now)
	loss -= unknown
	c.settled = max(c.settled, w.initialLoss+loss-CallOverhead)
	if w.finalLoss, w.isAbandonedLoss = loss, !w.abandonedAt.IsZero() && !w.isWithheld && loss > w.progress+unknown; w.isAbandonedLoss {
		c.abandoned += loss
	}
}

// getLoss includes CallOverhead. The time for which a report is overdue is no part of unknown.
func (w *Wait) getLoss(now time.Time) (loss, unknown time.Duration) {
	if !w.abandonedAt.IsZero() {
		now = w.abandonedAt
	}
	reportAge := min(max(now.Sub(w.requestedAt), 0), w.GetReportInterval(w.requestedAt.Sub(w.startedAt)))
	if w.isUncharged {
		return now.Sub(w.startedAt), w.unknown + reportAge
	}
	return now.Sub(w.startedAt) - w.progress, w.unknown + reportAge
}

// GetLoss returns the loss until now.
func (c *Calls) GetLoss(now time.Time) CallLoss {
	total, certainTotal := c.settled, c.settled
	var cycleTime, blocked time.Duration
	for w := range c.waits {
		loss, unknown := w.getLoss(now)
		loss += w.initialLoss - CallOverhead
		total, certainTotal, cycleTime = max(total, loss), max(certainTotal, loss-unknown), max(cycleTime, unknown-maxUnknownTime)
		if w.abandonedAt.IsZero() && !w.isWithheld {
			blocked = max(blocked, now.Sub(w.advancedAt))
		}
	}
	return CallLoss{Total: max(total-cycleTime, certainTotal), Unknown: total - certainTotal, Abandoned: c.abandoned, Blocked: c.abandoned + blocked}
}

// Subtract returns the loss without that of w, which has ended.
func (l CallLoss) Subtract(w *Wait) CallLoss {
	if l.Total = max(0, l.Total-w.finalLoss); w.isAbandonedLoss {
		l.Abandoned, l.Blocked = l.Abandoned-w.finalLoss, l.Blocked-w.finalLoss
	}
	return l
}
