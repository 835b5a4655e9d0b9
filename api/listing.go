package api

import "time"

// The number of invocations on a page.
const (
	DefaultListLimit = 100
	MaxListLimit     = 1000
)

// Values of InvocationSummary.State.
const (
	StateUnfinished = "unfinished"
	StateSucceeded  = "succeeded"
	StateFailed     = "failed"
)

// InvocationSummary describes an accepted invocation without its event or result.
type InvocationSummary struct {
	ID string `json:"id"`
	// Time is the arrival of the request that was accepted.
	Time      time.Time `json:"time"`
	Version   string    `json:"version"`
	State     string    `json:"state"`
	ErrorType string    `json:"error_type,omitempty"`
}

// InvocationPage lists invocations, newest first.
type InvocationPage struct {
	Invocations []InvocationSummary `json:"invocations"`
	// NextCursor is the next page's cursor parameter, and empty on the last page.
	NextCursor string `json:"next_cursor,omitempty"`
}
