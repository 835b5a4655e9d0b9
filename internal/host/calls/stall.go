package calls

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/runclock"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A callee's host that does not answer within reportTimeout is silent.
	reportTimeout = 2 * time.Second
	// maxWaitCount bounds the waits that are remembered after their client has given up.
	maxWaitCount = 4096
)

// stallMeter feeds the runclock.Calls of one run with the reports of its callees' hosts.
type stallMeter struct {
	// ctx ends with the run.
	ctx    context.Context
	server *Server

	mu      sync.Mutex
	account runclock.Calls
	// waits holds the latest try of each unanswered call.
	waits map[waitKey]*wait
	// withheld holds the waits for withheld answers, which every rerun would have too.
	withheld []*runclock.Wait
}

// waitKey has the suffix "/state" or "/part" in function for a read of a state or of a part of a result, which needs no admission.
type waitKey struct{ function, id string }

// wait is one try of a call. stallMeter.mu guards the fields from account on.
type wait struct {
	meter   *stallMeter
	key     waitKey
	isAsync bool
	// abandonOnce also makes later calls of abandon wait for the last report.
	abandonOnce sync.Once

	account *runclock.Wait
	// earlierAccounts are those of the call's abandoned tries.
	earlierAccounts []*runclock.Wait
	// reportTimer is nil if the wait has no callee, or has ended.
	reportTimer *time.Timer
	// hostAddress is where the callee ran at the last report, or empty.
	hostAddress string
	isAnswered  bool
}

// beginWait takes isAsync for a wait that involves no callee. newCalleeTimeout is the run's timeout if no other run can have
// started the callee, and otherwise zero. endWait must follow.
func (m *stallMeter) beginWait(function, id string, isAsync bool, newCalleeTimeout time.Duration) *wait {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.waits == nil {
		m.waits = map[waitKey]*wait{}
	}
	startedAt := time.Now()
	w := &wait{meter: m, key: waitKey{function, id}, isAsync: isAsync, account: m.account.BeginWait(startedAt)}
	if earlier := m.waits[w.key]; earlier == nil {
		w.account.MarkCalleeNew(newCalleeTimeout)
	} else {
		w.earlierAccounts = append(earlier.earlierAccounts, earlier.account) //nolint:gocritic // earlier is replaced
	}
	m.waits[w.key] = w
	if !isAsync {
		w.reportTimer = time.AfterFunc(w.account.GetReportInterval(0), func() {
			nextRequestAt := time.Now().Add(w.account.GetReportInterval(time.Since(startedAt)))
			w.updateProgress()
			m.mu.Lock()
			defer m.mu.Unlock()
			if w.reportTimer != nil {
				w.reportTimer.Reset(time.Until(nextRequestAt))
			}
		})
	}
	return w
}

// beginPayloadWait returns the function that records a wait for caller.payloadBytes as lost, once the call can start. Until
// then the handler would also wait for the calls that hold the budget, whose own waits decide what is lost.
func (m *stallMeter) beginPayloadWait() (settleWait func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	account := m.account.BeginDeferredWait(time.Now())
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.account.EndWait(account, time.Now())
	}
}

// beginWithheldWait stops the run's clock until the returned function is called.
func (m *stallMeter) beginWithheldWait() (endWait func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	account := m.account.BeginWait(time.Now())
	account.MarkWithheld()
	m.withheld = append(m.withheld, account)
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.account.EndWait(account, time.Now())
	}
}

// settle takes the result that answers the call, or nil for an acceptance.
func (w *wait) settle(result *wire.Result) {
	m := w.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	w.isAnswered = true
	w.stopReportsLocked()
	w.account.AddResult(time.Now(), time.Duration(result.GetHandlerTimeNs()))
	m.account.EndWait(w.account, time.Now())
	delete(m.waits, w.key)
}

// endWait measures the wait of a client that has given up, which may make the handler fail.
func (c *caller) endWait(w *wait, isAbandoned bool) {
	m := w.meter
	m.mu.Lock()
	defer m.mu.Unlock()
	w.stopReportsLocked()
	if w.isAnswered {
		return
	}
	if isAbandoned && m.ctx.Err() == nil && len(m.waits) <= maxWaitCount {
		w.account.Abandon(time.Now())
		go w.abandon()
		return
	}
	m.account.EndWait(w.account, time.Now())
	if m.waits[w.key] == w {
		delete(m.waits, w.key)
	}
}

func (w *wait) stopReportsLocked() {
	if w.reportTimer != nil {
		w.reportTimer.Stop()
		w.reportTimer = nil
	}
}

// abandon ends the wait after a last report.
func (w *wait) abandon() {
	w.abandonOnce.Do(func() {
		w.updateProgress()
		w.meter.mu.Lock()
		defer w.meter.mu.Unlock()
		w.meter.account.EndWait(w.account, time.Now())
	})
}

func (c *caller) GetLoss() runclock.CallLoss {
	c.stalls.mu.Lock()
	defer c.stalls.mu.Unlock()
	return c.stalls.account.GetLoss(time.Now())
}

func (c *caller) MeasureFinalLoss() runclock.CallLoss {
	var superseded []waitKey
	c.updateJournal(func(j *journal.Journal) {
		c.abandonClosedRequestsLocked()
		for _, call := range j.ListSupersededCalls(time.Now()) {
			superseded = append(superseded, waitKey{call.Function, invoker.FormatRepeatID(call.FirstTryID, call.TryIndex)})
		}
	})
	var group sync.WaitGroup
	c.stalls.mu.Lock()
	for _, w := range c.stalls.waits {
		w.account.Abandon(time.Now())
		group.Go(w.abandon)
	}
	c.stalls.mu.Unlock()
	group.Wait()
	return c.stalls.forgetCalls(superseded)
}

// forgetCalls returns the loss that a rerun can avoid. That leaves out the calls with keys, which are no longer awaited either.
func (m *stallMeter) forgetCalls(keys []waitKey) runclock.CallLoss {
	m.mu.Lock()
	defer m.mu.Unlock()
	accounts := slices.Clone(m.withheld)
	for _, key := range keys {
		if w := m.waits[key]; w != nil {
			accounts = append(append(accounts, w.account), w.earlierAccounts...)
			delete(m.waits, key)
		}
	}
	for _, account := range accounts {
		m.account.EndWait(account, time.Now())
	}
	loss := m.account.GetLoss(time.Now())
	for _, account := range accounts {
		loss = loss.Subtract(account)
	}
	return loss
}

// updateProgress asks the callee's shard only while its host is unknown.
func (w *wait) updateProgress() {
	m, requestedAt := w.meter, time.Now()
	ctx, cancel := context.WithTimeout(m.ctx, reportTimeout)
	defer cancel()
	m.mu.Lock()
	state := &wire.InvocationState{HostAddress: w.hostAddress}
	m.mu.Unlock()
	var report runclock.Report
	var err error
	if state.HostAddress == "" && !w.isAsync {
		state, err = m.server.invoker.Get(ctx, w.key.function, w.key.id, 0)
	}
	if err == nil && state.Result == nil {
		report, err = m.server.fetchReport(ctx, w.key, state.HostAddress)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	switch w.hostAddress = ""; {
	case err != nil:
		w.account.AddSilence(time.Now())
	case state.Result != nil:
		w.account.AddResult(time.Now(), time.Duration(state.Result.HandlerTimeNs))
	default:
		if w.account.AddReport(requestedAt, report); report.Elapsed > 0 {
			w.hostAddress = state.HostAddress
		}
	}
}

// fetchReport takes an empty hostAddress for an invocation without a slot.
func (s *Server) fetchReport(ctx context.Context, key waitKey, hostAddress string) (runclock.Report, error) {
	if hostAddress == "" {
		return runclock.Report{}, nil
	}
	answer, err := s.getHandlerTime(ctx, hostAddress, &wire.HandlerTimeRequest{Function: key.function, InvocationId: key.id})
	return runclock.Report{
		Elapsed: time.Duration(answer.GetElapsedNs()), Progress: time.Duration(answer.GetDurationNs()), Unknown: time.Duration(answer.GetUnknownNs()),
		IsRerun: answer.GetIsRerun(),
	}, err
}
