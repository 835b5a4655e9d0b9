package api

import "time"

// DefaultPrewarmHold applies when PrewarmRequest.HoldMs is omitted.
const DefaultPrewarmHold = 15 * time.Minute

// PrewarmRequest asks for idle sandboxes of a function's current version.
type PrewarmRequest struct {
	// Concurrency is the number of sandboxes. Zero cancels the function's scheduled request.
	Concurrency uint32 `json:"concurrency"`
	// At is when the sandboxes must be ready. The default is now.
	At time.Time `json:"at,omitzero"`
	// HoldMs is how long after At unused sandboxes are kept.
	HoldMs uint32 `json:"hold_ms,omitempty"`
}

// PrewarmResult tells what a PrewarmRequest achieved.
type PrewarmResult struct {
	// Scheduled means that the request was stored, to run a minute before At. The counts are then zero.
	Scheduled bool `json:"scheduled"`
	// Sandboxes is the number that are ready, on Hosts hosts.
	Sandboxes uint32 `json:"sandboxes"`
	Hosts     uint32 `json:"hosts"`
}
