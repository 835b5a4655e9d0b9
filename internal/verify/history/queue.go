package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
)

// QueuedInvocation is an invocation that was accepted into the queue of a paused function, with its result.
type QueuedInvocation struct {
	ID string `json:"id"`
	// EarliestStart is the later of the first submit plus the delay, and the first request to resume.
	EarliestStart time.Duration `json:"earliest_start_ns"`
	// IsCancelled is set if a cancellation that covers it was acknowledged before the request to resume.
	IsCancelled bool `json:"cancelled,omitempty"`
	// RoutedVersions are those of the last change of its name's routing, which was acknowledged after its acceptance.
	RoutedVersions []string `json:"routed_versions"`
	// AcceptedVersion is the version that the 202 named.
	AcceptedVersion string `json:"accepted_version,omitempty"`

	// Error is set if the cluster did not complete one of the requests about it.
	Error         string `json:"error,omitempty"`
	Version       string `json:"version,omitempty"`
	FunctionError string `json:"function_error,omitempty"`
	// AnsweredVersion is the version whose label the handler returned.
	AnsweredVersion string `json:"answered_version,omitempty"`
	Runs            []Run  `json:"runs,omitempty"`
}

// clockSlack allows for the difference between the clocks of the gateway and the store, which end a delay together.
const clockSlack = 50 * time.Millisecond

func (c *checker) checkQueued(queued *QueuedInvocation) {
	c.summary.QueuedCount++
	addViolation := func(rule Rule, problem string) {
		c.summary.addViolation(rule, fmt.Sprintf("%s: %+v", problem, *queued))
	}
	if slices.ContainsFunc(queued.Runs, func(run Run) bool { return run.Started != 0 && run.Started < queued.EarliestStart-clockSlack }) {
		addViolation(RuleQueueWait, "a run started too early")
	}
	if queued.IsCancelled {
		c.summary.CancelledCount++
	}
	switch {
	case queued.Error != "":
		addViolation(RuleNotLost, "the queued invocation has no result")
	case queued.IsCancelled != (queued.FunctionError == api.ErrorCancelled) || queued.IsCancelled && len(queued.Runs) > 0:
		addViolation(RuleCancelled, "the result or the runs contradict the cancellations")
	case queued.IsCancelled:
	case queued.AcceptedVersion != "" || !slices.Contains(queued.RoutedVersions, queued.Version):
		addViolation(RuleRouted, "the version was not chosen by the last routing")
	case queued.FunctionError != "" || queued.AnsweredVersion != queued.Version || len(queued.Runs) == 0:
		addViolation(RuleAnswer, "no run of the version explains the result")
	}
}
