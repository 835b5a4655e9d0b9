package calls

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/host/calls/journal"
	"github.com/burst-runtime/burst/internal/wire"
)

// ErrorTypeReplayDiverged is the function error of a run that has omitted a recorded output, or has ended at an ambiguous call.
const ErrorTypeReplayDiverged = "Platform.ReplayDiverged"

const (
	// maxListedCallCount bounds the body of ErrorTypeReplayDiverged.
	maxListedCallCount = 1000
	// maxEarlierErrorBytes stays below wire.SmallPayloadBytes even if JSON escapes every byte.
	maxEarlierErrorBytes = 2 << 10
)

func (c *caller) CheckResult(ctx context.Context, failure *wire.JournalFailure) (divergence *Divergence, err error) {
	c.updateJournal(func(j *journal.Journal) {
		switch {
		case c.finalFailure != nil:
		case j.GetAmbiguityMessage() != "":
			divergence = buildDivergence(j, j.GetAmbiguityMessage())
		case j.HasDiverged():
			divergence = describeDivergence(j, failure, c.hasWritten.Load())
		case failure != nil && len(failure.Body) <= wire.SmallPayloadBytes:
			j.RecordFailure(failure)
		case failure.GetIsFinal():
			j.RecordFailure(shortenFailure(failure))
		}
	})
	// Each try keeps a copy of a final failure, because the journals of earlier ones expire first.
	if entryCount := c.countEntries(); entryCount > c.loadedCount || c.finalFailure != nil {
		ctx, cancel := context.WithTimeout(ctx, journalTimeout)
		defer cancel()
		err = c.commitJournal(ctx, entryCount)
	}
	return divergence, err
}

// shortenFailure returns a function error even for an HTTP response, of which a part would be invalid.
func shortenFailure(failure *wire.JournalFailure) *wire.JournalFailure {
	object := errorObject{
		Type:         cmp.Or(failure.FunctionError, ErrorTypeReplayDiverged),
		Message:      fmt.Sprintf("an earlier run has ended with a final error of %d bytes, which begins with earlier_error", len(failure.Body)),
		EarlierError: string(failure.Body[:maxEarlierErrorBytes]),
	}
	body, _ := json.Marshal(object) // strings always encode
	return &wire.JournalFailure{FunctionError: object.Type, Body: body, IsFinal: true}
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
	message := fmt.Sprintf("an earlier run has made %d calls, and this run has not repeated %s; a handler must make the same calls with the same payloads in every run", len(j.ListCalls()), omission)
	if failure != nil {
		message += "; this run ended with " + failure.FunctionError + failure.HttpError
	}
	if earlier := j.GetEarlierFailure(); earlier != nil && !hasWritten {
		return &Divergence{earlier, message}
	}
	return buildDivergence(j, message)
}

func buildDivergence(j *journal.Journal, message string) *Divergence {
	object := errorObject{Type: ErrorTypeReplayDiverged, Message: message, EarlierError: string(j.GetEarlierFailure().GetBody())}
	calls := j.ListCalls()
	for _, call := range calls[:min(len(calls), maxListedCallCount)] {
		object.Calls = append(object.Calls, listedCall{call.Function, invoker.FormatRepeatID(call.FirstTryID, call.TryIndex), j.IsRepeated(call)})
	}
	body, _ := json.Marshal(object) // strings and booleans always encode
	return &Divergence{&wire.JournalFailure{FunctionError: ErrorTypeReplayDiverged, Body: body}, message}
}
