package calls

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/wire"
)

// ErrorTypeReplayDiverged is the function error of a run that has omitted a recorded output.
const ErrorTypeReplayDiverged = "Platform.ReplayDiverged"

const (
	// journalTimeout bounds a read before the handler, and a commit after it.
	journalTimeout = time.Minute
	// maxListedCallCount bounds the body of ErrorTypeReplayDiverged.
	maxListedCallCount = 1000
	// untilChanged is a delay that only a change of the journal ends.
	untilChanged time.Duration = math.MaxInt64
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
	// waitCount numbers the waits of beginJournalWait.
	waitCount            atomic.Uint64
	hasWritten, isClosed atomic.Bool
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
			if c.journal, c.loadedCount = journal.New(stored.Entries), len(stored.Entries); id == c.run.InvocationId {
				c.committedCount = c.loadedCount
			}
			// New calls keep their payloads while they wait for the recorded ones, which must still find room.
			c.payloadBytes = semaphore.NewWeighted(max(maxPayloadBytes, int64(c.config.MemoryMb)<<20))
			return true, nil
		}
	}
	return false, nil
}

func (c *caller) StartClock(getProgress func() time.Duration, expire func()) {
	c.getProgress, c.expire, c.journal.StartedAt = getProgress, expire, time.Now()
}

// waitForReplay returns once mayProceed, which is true unless the run has yet to repeat outputs. The handler never sees
// this wait fail, because it could react by undoing a recorded call.
func (c *caller) waitForReplay(ctx context.Context, mayProceed func(*journal.Journal) bool) error {
	return c.waitForJournal(ctx, func(j *journal.Journal) time.Duration {
		if mayProceed(j) {
			return 0
		} else if remainingTime := j.GetReplayTimeout() - c.getProgress(); remainingTime > 0 {
			return max(remainingTime, minRetryDelay)
		}
		c.expire()
		return untilChanged
	})
}

// recordCall waits while the call is new and the run has yet to repeat other outputs.
func (c *caller) recordCall(ctx context.Context, request *lambdaapi.NestedCall, hash requestHash, occurrence uint32) (call *journal.Call, err error) {
	draft, err := c.draftCall(ctx, request, hash, occurrence)
	if err != nil {
		return nil, err
	}
	waitErr := c.waitForReplay(ctx, func(j *journal.Journal) bool {
		if call, err = j.BeginCall(draft, journal.GetHistory(ctx), time.Now()); call == nil && err == nil {
			return false
		}
		c.announceChangeLocked()
		return true
	})
	if err != nil {
		return nil, request.RejectCall(err)
	} else if call == nil { // The handler's own timeout has ended the wait.
		c.updateJournal((*journal.Journal).HoldWrites)
	}
	return call, waitErr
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

// withholdAnswer stops the run's clock only for a probe, which a handler without any timer can meet.
func (c *caller) withholdAnswer(ctx context.Context, call *journal.Call) error {
	var probe *wait
	err := c.waitForJournal(ctx, func(j *journal.Journal) time.Duration {
		delay := j.GetProbeDelay(call, time.Now())
		if delay > 0 && probe == nil {
			probe = c.beginJournalWait()
		}
		return max(delay, j.GetAnswerDelay(call, time.Now()))
	})
	if probe != nil {
		probe.settle(nil)
	}
	return err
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

func (c *caller) BeforeNetworkWrite() error {
	var entryCount int
	c.updateJournal(func(j *journal.Journal) { entryCount = j.BeginWrite(time.Now()) })
	err := c.waitForReplay(c.ctx, (*journal.Journal).MayWrite)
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
	return c.checkJournal((*journal.Journal).MayHaveCompensated)
}

func (c *caller) CheckResult(ctx context.Context, failure *wire.JournalFailure) (divergence *Divergence, err error) {
	c.updateJournal(func(j *journal.Journal) {
		if j.HasDiverged() {
			divergence = describeDivergence(j, failure, c.hasWritten.Load())
		} else if failure != nil && len(failure.Body) <= wire.SmallPayloadBytes {
			j.RecordFailure(failure)
		}
	})
	if entryCount := c.countEntries(); entryCount > c.loadedCount {
		ctx, cancel := context.WithTimeout(ctx, journalTimeout)
		defer cancel()
		err = c.commitJournal(ctx, entryCount)
	}
	return divergence, err
}

// Divergence describes a run that has omitted a recorded output.
type Divergence struct {
	// Failure replaces the run's result.
	Failure *wire.JournalFailure
	Message string
}

// errorObject is a function error in Lambda's format.
type errorObject struct {
	Type    string `json:"errorType"`
	Message string `json:"errorMessage"`
	// EarlierError is the body of an earlier run's failure.
	EarlierError string       `json:"earlier_error,omitempty"`
	Calls        []listedCall `json:"calls,omitempty"`
}

type listedCall struct {
	Function   string `json:"function"`
	ID         string `json:"id"`
	IsRepeated bool   `json:"repeated"`
}

// describeDivergence takes the run's own failure, or nil. An earlier failure no longer describes the invocation if hasWritten is set.
func describeDivergence(j *journal.Journal, failure *wire.JournalFailure, hasWritten bool) *Divergence {
	omitted, isWrite := j.GetFirstOmission()
	omission := fmt.Sprintf("call %s of function %s", invoker.FormatRepeatID(omitted.FirstTryID, omitted.TryIndex), omitted.Function)
	if isWrite {
		omission = "a network write that it made when " + omission + " had failed or was unanswered"
	}
	calls := j.ListCalls()
	message := fmt.Sprintf("an earlier run has made %d calls, and this run has not repeated %s; a handler must make the same calls with the same payloads in every run", len(calls), omission)
	if failure != nil {
		message += "; this run ended with " + failure.FunctionError + failure.HttpError
	}
	earlier := j.GetEarlierFailure()
	if earlier != nil && !hasWritten {
		return &Divergence{earlier, message}
	}
	object := errorObject{Type: ErrorTypeReplayDiverged, Message: message, EarlierError: string(earlier.GetBody())}
	for _, call := range calls[:min(len(calls), maxListedCallCount)] {
		object.Calls = append(object.Calls, listedCall{call.Function, invoker.FormatRepeatID(call.FirstTryID, call.TryIndex), j.IsRepeated(call)})
	}
	body, _ := json.Marshal(object) // strings and booleans always encode
	return &Divergence{&wire.JournalFailure{FunctionError: ErrorTypeReplayDiverged, Body: body}, message}
}
