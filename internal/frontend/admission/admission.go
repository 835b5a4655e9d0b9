// Package admission limits the requests that a gateway has admitted and not yet decided, as TCP's congestion window
// limits packets. The limit grows steadily and falls with each late decision.
//
// A decision crosses the gateway's CPU, its network stack and a store, so its delay shows a queue in any of them. The
// excess is refused before it has a handler, which costs a tenth of an acceptance and nothing in the stores.
//
// Decisions are also late without a queue: on a slow disk, or on virtual CPUs that wait for their host. Refusals would
// only add their retries to that. So the limit has a floor, which only saturated CPUs can lower.
//
// Fairness is a dynamic threshold (Choudhury and Hahne): an account may hold no more than remains free, so those that
// overload the gateway always leave room for one that does not.
//
// journal/gateway-window.md has the measurements.
package admission

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// interval is about a decision timeout. The limit grows by growthFactor in each, which is therefore about the
	// share of late decisions under overload.
	interval     = 35 * time.Millisecond
	growthFactor = 1.02
	// One account gets half of the limit. Half of maxLimitPerCore is what a core can decide within an interval, and half
	// of floorPerCore what it has in flight at the rate for which the manual sizes it.
	minLimit, floorPerCore, maxLimitPerCore = 16, 72, 256
	busyUtilization, saturatedUtilization   = 0.6, 0.9
	// maxOverloadFactor keeps a retry-after within a few seconds.
	maxOverloadFactor = 16
)

// Window is safe for concurrent use.
//
// A ticket counts from Admit until its release, or until the end of the next interval. A slow upload, or a request that
// waits out an election, therefore holds up no other.
type Window struct {
	floor, maxLimit float64
	getUtilization  func() float64
	// vacancy has a value when a waiting request may fit. expiry sends one, because expired tickets do not.
	vacancy chan struct{}
	expiry  *time.Timer

	mu                sync.Mutex // guards the fields below, and every cohort
	limit             float64
	current, previous *cohort
}

// cohort describes one interval.
type cohort struct {
	startTime time.Time
	// ticketCounts is keyed by account, and sums to ticketCount.
	ticketCounts                             map[string]int
	ticketCount, admittedCount, refusedCount int
	lateness                                 float64
}

// NewWindow returns the window of a gateway with coreCount cores. getUtilization returns the share of their time that is in use.
func NewWindow(coreCount int, getUtilization func() float64) *Window {
	w := &Window{
		floor: float64(floorPerCore * coreCount), maxLimit: float64(maxLimitPerCore * coreCount), getUtilization: getUtilization,
		vacancy: make(chan struct{}, 1), limit: float64(maxLimitPerCore * coreCount), current: &cohort{}, previous: &cohort{},
	}
	w.expiry = time.AfterFunc(interval, w.signalVacancy)
	return w
}

// Admit returns nil if account has no room within timeout.
func (w *Window) Admit(account string, timeout time.Duration) *Ticket {
	ticket := w.tryAdmit(account)
	if ticket != nil || timeout == 0 {
		return ticket
	}
	deadline := time.After(timeout)
	for ; ticket == nil; ticket = w.tryAdmit(account) {
		w.expiry.Reset(interval)
		select {
		case <-w.vacancy:
		case <-deadline:
			return nil
		}
	}
	w.signalVacancy() // There may be room for the next one too.
	return ticket
}

func (w *Window) tryAdmit(account string) *Ticket {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.advanceLocked()
	c, freeCount := w.current, int(w.limit)-w.current.ticketCount-w.previous.ticketCount
	if c.ticketCounts[account]+w.previous.ticketCounts[account] >= freeCount {
		c.refusedCount++
		return nil
	}
	c.ticketCounts[account]++
	c.ticketCount++
	c.admittedCount++
	return &Ticket{window: w, cohort: c, account: account}
}

func (w *Window) signalVacancy() {
	select {
	case w.vacancy <- struct{}{}:
	default:
	}
}

// advanceLocked starts the next interval, if that is due.
func (w *Window) advanceLocked() {
	now := time.Now()
	intervalCount := float64(now.Sub(w.current.startTime)) / float64(interval)
	if intervalCount < 1 {
		return
	}
	w.limit = min(w.limit*math.Pow(growthFactor, intervalCount), w.maxLimit)
	if lateness := w.current.lateness; lateness > 0 {
		floor := min(w.limit, w.floor)
		if w.getUtilization() > saturatedUtilization {
			floor = minLimit
		}
		w.limit = max(w.limit-lateness, w.limit/2, floor)
	}
	if w.previous = w.current; intervalCount >= 2 {
		w.previous = &cohort{}
	}
	w.current = &cohort{startTime: now, ticketCounts: map[string]int{}}
}

// GetOverloadFactor returns the recent ratio of offered to admitted requests, at least 1. A retry-after that grows with
// it keeps the refused from returning faster than they can be served.
func (w *Window) GetOverloadFactor() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return min(1+float64(w.previous.refusedCount)/float64(w.previous.admittedCount+1), maxOverloadFactor)
}

// AreCPUsBusy reports whether requests may wait for the gateway's CPUs.
func (w *Window) AreCPUsBusy() bool { return w.getUtilization() > busyUtilization }

// Ticket is one request's part of a Window. Only that request's goroutine may use it. A nil Ticket does nothing.
type Ticket struct {
	window  *Window
	account string
	// cohort is nil after Release.
	cohort *cohort
}

// LookupOnly is the ticket of a request that was not admitted, but may get the result of a known ID.
var LookupOnly = &Ticket{}

// Release follows the decision. Further calls do nothing.
func (t *Ticket) Release() {
	if t == nil || t.cohort == nil {
		return
	}
	t.window.mu.Lock()
	t.cohort.ticketCounts[t.account]--
	t.cohort.ticketCount--
	t.window.mu.Unlock()
	t.cohort = nil
	t.window.signalVacancy()
}

// RecordLateDecision takes the delay as a multiple of the acceptable one, so that a long queue lowers the limit faster.
func (t *Ticket) RecordLateDecision(lateness float64) {
	if t == nil || t == LookupOnly {
		return
	}
	t.window.mu.Lock()
	defer t.window.mu.Unlock()
	t.window.advanceLocked()
	t.window.current.lateness += lateness
}

// IsGatewayBusy reports whether requests may wait for the gateway's CPUs, or it has refused one in this interval or the last.
func (t *Ticket) IsGatewayBusy() bool {
	if t == nil || t == LookupOnly {
		return t != nil
	}
	t.window.mu.Lock()
	defer t.window.mu.Unlock()
	t.window.advanceLocked()
	return t.window.current.refusedCount+t.window.previous.refusedCount > 0 || t.window.AreCPUsBusy()
}

type contextKey struct{}

// WithTicket returns a context from which GetTicket returns ticket.
func WithTicket(ctx context.Context, ticket *Ticket) context.Context {
	return context.WithValue(ctx, contextKey{}, ticket)
}

// GetTicket returns nil for a request without a ticket.
func GetTicket(ctx context.Context) *Ticket {
	ticket, _ := ctx.Value(contextKey{}).(*Ticket)
	return ticket
}
