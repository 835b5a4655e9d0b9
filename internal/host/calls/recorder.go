package calls

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/host/calls/receipt"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// journalTimeout bounds a read before the handler, and a commit after it.
	journalTimeout = time.Minute
	// untilChanged is a delay that only a change of the journal ends.
	untilChanged = journal.Forever
)

// recorder connects the journal.Journal of one run to its shard.
type recorder struct {
	mu      sync.Mutex
	journal *journal.Journal
	// changed is closed at the next update. It is nil unless somebody waits.
	changed chan struct{}
	// appended is closed at the end of the append that is in flight, or is nil. appendErr is final.
	appended  chan struct{}
	appendErr error
	// loadedCount is above committedCount while the entries are those of an earlier try.
	loadedCount, committedCount int
	// openRequests holds the requests of recorded calls until the journal knows of their end.
	openRequests map[*openRequest]struct{}
	// waitingReceipts holds those of the requests that wait for other outputs.
	waitingReceipts map[*receipt.Answer]struct{}
	// finalFailure is that of the loaded journal, or nil.
	finalFailure *wire.JournalFailure
	// waitCount numbers the waits of beginJournalWait.
	waitCount            atomic.Uint64
	hasWritten, isClosed atomic.Bool
}

type openRequest struct {
	call    *journal.Call
	receipt *receipt.Answer
	// hasAnswer is set if the request has got the call's answer. It then stays open after hasReturned while that may be taken back.
	hasAnswer, hasReturned bool
}

// finishRequestLocked follows the response.
func (r *recorder) finishRequestLocked(request *openRequest) {
	if request.hasReturned = true; !request.hasAnswer || !r.journal.MayTakeBackAnswer(request.call) {
		r.endRequestLocked(request)
	}
}

func (r *recorder) endRequestLocked(request *openRequest) {
	if _, isOpen := r.openRequests[request]; isOpen {
		delete(r.openRequests, request)
		r.journal.AbandonCall(request.call, time.Now())
		r.announceChangeLocked()
	}
}

// abandonClosedRequestsLocked precedes each output, which can otherwise overtake the closure that has caused it.
func (r *recorder) abandonClosedRequestsLocked() {
	for request := range r.openRequests {
		mayTakeBack := request.hasAnswer && r.journal.MayTakeBackAnswer(request.call)
		isUnread := (mayTakeBack || request.call.MayHaveTimeout(time.Now())) && request.receipt.IsUnread()
		if isUnread && mayTakeBack {
			r.journal.TakeBackAnswer(request.call)
		}
		if isUnread || request.hasReturned && !mayTakeBack {
			r.endRequestLocked(request)
		}
	}
}

func (r *recorder) readJournal(read func(*journal.Journal)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	read(r.journal)
}

func (r *recorder) checkJournal(check func(*journal.Journal) bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return check(r.journal)
}

func (r *recorder) updateJournal(update func(*journal.Journal)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	update(r.journal)
	r.announceChangeLocked()
}

func (r *recorder) announceChangeLocked() {
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

func (r *recorder) countEntries() (count int) {
	r.readJournal(func(j *journal.Journal) { count = len(j.ListEntries()) })
	return count
}

// waitForJournal returns once getDelay returns zero. The run's clock goes on.
func (r *recorder) waitForJournal(ctx context.Context, getDelay func(*journal.Journal) time.Duration) error {
	for {
		r.mu.Lock()
		delay := getDelay(r.journal)
		if delay > 0 && r.changed == nil {
			r.changed = make(chan struct{})
		}
		changed := r.changed
		r.mu.Unlock()
		if delay == 0 {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (c *caller) LoadJournal(ctx context.Context) (isReplay bool, err error) {
	if c.loadedCount > 0 { // after Restart
		return true, nil
	}
	// An earlier try has no journal if it has added no entry, or if its result has expired.
	ids := []string{c.run.InvocationId}
	if firstTryID := c.release.CallContext.GetRequestId(); firstTryID != "" {
		for _, tryIndex := invoker.ParseRepeatID(c.run.InvocationId); tryIndex > 0; tryIndex-- {
			ids = append(ids, invoker.FormatRepeatID(firstTryID, tryIndex-1))
		}
	}
	if c.release.Attempt <= 1 {
		ids = ids[1:]
	}
	for _, id := range ids {
		readCtx, cancel := context.WithTimeout(ctx, journalTimeout)
		stored, err := c.journals.ReadJournal(readCtx, c.function, id, c.release.CallContext.GetNonce())
		cancel()
		if err != nil {
			return false, fmt.Errorf("read the journal of invocation %q: %w", id, err)
		} else if len(stored.Entries) > 0 {
			if c.followJournal(journal.New(stored.Entries)); id == c.run.InvocationId {
				c.committedCount = c.loadedCount
			}
			return true, nil
		}
	}
	return false, nil
}

func (c *caller) followJournal(j *journal.Journal) {
	c.journal, c.loadedCount, c.finalFailure = j, len(j.ListEntries()), j.FindFinalFailure()
	// New calls keep their payloads while they wait for the recorded ones, which must still find room.
	c.payloadBytes = semaphore.NewWeighted(max(maxPayloadBytes, int64(c.config.MemoryMb)<<20))
}

func (c *caller) GetFinalFailure() *wire.JournalFailure { return c.finalFailure }

func (c *caller) Restart() Caller {
	var next *caller
	c.updateJournal(func(j *journal.Journal) {
		c.abandonClosedRequestsLocked()
		if j.EndRun(); j.NeedsRestart() {
			next = c.newCaller(c.release)
			next.followJournal(j.Restart())
			next.committedCount = c.committedCount
		}
	})
	if next == nil {
		return nil
	}
	c.Close()
	return next
}

func (c *caller) StartClock(getProgress func() time.Duration, expire func()) {
	c.getProgress, c.expire = getProgress, expire
	c.journal.StartedAt, c.journal.MayRecordV8 = time.Now(), c.getClusterVersion() >= clusterversion.V8
}

// waitForReplay returns once mayProceed, which is true unless the run has yet to repeat outputs. The handler never sees
// this wait fail, because it could react by undoing a recorded call.
func (c *caller) waitForReplay(ctx context.Context, mayProceed func(*journal.Journal) bool) error {
	return c.waitForJournal(ctx, func(j *journal.Journal) time.Duration {
		if mayProceed(j) {
			return 0
		} else if timeout := j.GetReplayTimeout(); timeout > 0 {
			if remainingTime := timeout - c.getProgress(); remainingTime > 0 {
				return max(remainingTime, minRetryDelay)
			}
		}
		c.expire()
		return untilChanged
	})
}

// recordCall waits while the call is new and the run has yet to repeat other outputs. finishRequestLocked must follow a success.
func (c *caller) recordCall(ctx context.Context, request *lambdaapi.NestedCall, hash requestHash, occurrence uint32) (opened *openRequest, err error) {
	draft, err := c.draftCall(ctx, request, hash, occurrence)
	if err != nil {
		return nil, err
	}
	answerReceipt := receipt.FromContext(ctx)
	waitErr := c.waitForReplay(ctx, func(j *journal.Journal) bool {
		c.abandonClosedRequestsLocked()
		var call *journal.Call
		if call, err = j.BeginCall(draft, journal.GetHistory(ctx), time.Now()); call == nil {
			if err == nil {
				c.waitingReceipts[answerReceipt] = struct{}{}
			}
			return err != nil
		}
		delete(c.waitingReceipts, answerReceipt)
		opened = &openRequest{call: call, receipt: answerReceipt}
		c.openRequests[opened] = struct{}{}
		c.announceChangeLocked()
		return true
	})
	if opened == nil {
		c.updateJournal(func(j *journal.Journal) {
			if delete(c.waitingReceipts, answerReceipt); err == nil { // The handler's own timeout has ended the wait.
				j.AbandonNewCall()
			}
		})
	}
	if err != nil {
		return nil, request.RejectCall(err)
	}
	return opened, waitErr
}

// commitJournal returns once the first entryCount entries have committed. One append is in flight at a time, and
// carries all entries that have gathered, so parallel calls share it. It outlasts ctx, because others may wait for it.
func (c *caller) commitJournal(ctx context.Context, entryCount int) error {
	appended, err := c.startAppend(entryCount)
	if appended == nil {
		return err
	}
	wait := c.beginJournalWait()
	defer func() { c.endWait(wait, ctx.Err() != nil) }()
	for ; appended != nil; appended, err = c.startAppend(entryCount) {
		select {
		case <-appended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	wait.settle(nil)
	return err
}

func (c *caller) beginJournalWait() *wait {
	return c.stalls.beginWait(c.function+"/journal/"+strconv.FormatUint(c.waitCount.Add(1), 10), c.run.InvocationId, true, 0)
}

// withholdAnswer stops the run's clock, because the same wait may not have counted in the recorded run.
func (c *caller) withholdAnswer(ctx context.Context, call *journal.Call) error {
	var endWait func()
	getDelay := func(j *journal.Journal) time.Duration {
		delay := j.WithholdAnswer(call, time.Now())
		if j.MustEnd() {
			c.expire()
		} else if delay > 0 && endWait == nil {
			endWait = c.stalls.beginWithheldWait()
		}
		return delay
	}
	err := c.waitForJournal(ctx, getDelay)
	if endWait == nil {
		return err
	}
	defer endWait()
	if err != nil {
		return err
	}
	// A thread that a timer has woken, and that still waits for a CPU, would find the answer first.
	runtimeapi.WaitForThreads(ctx)
	return c.waitForJournal(ctx, getDelay)
}

// startAppend returns nil if the first entryCount entries have committed, or never will.
func (c *caller) startAppend(entryCount int) (appended <-chan struct{}, err error) {
	r := &c.recorder
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.committedCount >= entryCount {
		return nil, nil
	} else if r.appended != nil || r.appendErr != nil {
		return r.appended, r.appendErr
	}
	entries := r.journal.ListEntries()
	request := &wire.AppendJournalRequest{Run: c.run, ReservationId: c.release.ReservationId, FirstIndex: uint32(r.committedCount), Entries: entries[r.committedCount:]}
	r.appended = make(chan struct{})
	go func() {
		// A write that the handler made just before its end is still delivered.
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		defer context.AfterFunc(c.ctx, func() { time.AfterFunc(journalTimeout, cancel) })()
		err := c.journals.AppendJournal(ctx, request)
		r.mu.Lock()
		defer r.mu.Unlock()
		if err == nil {
			r.committedCount = len(entries)
		} else {
			r.appendErr = fmt.Errorf("append to the journal: %w", err)
			c.cancel()
		}
		close(r.appended)
		r.appended = nil
	}()
	return r.appended, nil
}

func (c *caller) BeforeNetworkWrite(write journal.Write) error {
	var entryCount int
	hasBegun := false
	err := c.waitForReplay(c.ctx, func(j *journal.Journal) bool {
		for waiting := range c.waitingReceipts { // The write can overtake the closure that has caused it.
			if waiting.IsUnread() {
				j.AbandonNewCall()
			}
		}
		if c.abandonClosedRequestsLocked(); !j.AdmitWrite(write, time.Now()) {
			// A connection has no effect, and its first write can show that the run may restart.
			return write.ByteCount == 0 && !hasBegun && !j.MustEnd()
		} else if !hasBegun {
			entryCount, hasBegun = j.BeginWrite(write, time.Now()), true
			c.announceChangeLocked()
		}
		return j.MayWrite()
	})
	if err != nil {
		return err
	}
	c.hasWritten.Store(true)
	// The relay can read a write after the handler has returned, and its result may then commit first.
	if err = c.commitJournal(context.Background(), entryCount); c.isClosed.Load() {
		return nil
	}
	return err
}

func (c *caller) EndsWithWrite() bool { return c.checkJournal((*journal.Journal).EndsWithWrite) }

func (c *caller) MayHaveCompensated() bool {
	return c.checkJournal(func(j *journal.Journal) bool { return j.MayHaveCompensated(time.Now()) })
}
