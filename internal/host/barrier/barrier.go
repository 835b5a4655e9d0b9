// Package barrier describes the steps of initialization that the copies of a snapshot cannot share, and the
// snapshot modes that precede them. See journal/snapshot-modes.md.
package barrier

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Mode says how much of initialization a version's snapshot holds. The values are stored.
type Mode string

// The modes, from the fastest start to the slowest.
const (
	// Full is saved after initialization.
	Full Mode = "full"
	// Early is saved before the first barrier, and each sandbox runs the rest.
	Early Mode = "early"
	// Exec saves no process: each sandbox executes the program.
	Exec Mode = "exec"
)

// ModeVariable is the environment variable that tells a bootstrap its Mode. It is absent for Full.
const ModeVariable = "BURST_SNAPSHOT_MODE"

// Kind classifies a Barrier.
type Kind string

// The kinds of barrier.
const (
	// Draw is a random value, or a generator, that no copy renews.
	Draw Kind = "draw"
	// Clock is a read of the wall clock or the process ID. It matters only to an Early snapshot.
	Clock Kind = "clock"
	// Connection is a socket that is connected, is connecting or has sent a datagram.
	Connection Kind = "connection"
	// File is an open file of /tmp, whose device and inode numbers differ in a copy.
	File Kind = "file"
	// Pending is a request or a computation that is in progress.
	Pending Kind = "pending"
	// State is anything else that cannot be saved.
	State Kind = "state"
)

const defaultRemedy = "do this in the handler or in an after-restore hook"

var remedies = map[Kind]string{
	Draw:       "draw it in the handler or in an after-restore hook",
	Connection: "close it before initialization ends, and connect in the handler or in an after-restore hook",
	File:       "close it before initialization ends, and open it in the handler or in an after-restore hook",
	Pending:    "wait for it during initialization or in a before-snapshot hook",
}

// Barrier is a step of initialization, or its result, that copies cannot share.
type Barrier struct {
	Kind Kind `json:"kind"`
	// Location is the responsible line: the innermost frame, followed by " from " and the outermost one if there are
	// several. It is empty if it is unknown.
	Location string `json:"location"`
	// Description is a noun phrase, such as "a draw of 16 random bytes".
	Description string `json:"description"`
	// Remedy is an imperative clause. If it is empty, that of the Kind applies.
	Remedy string `json:"remedy"`
}

func (b Barrier) String() string {
	if b.Location == "" {
		return b.Description
	}
	return b.Location + ": " + b.Description
}

// GetRemedy returns what removes the barrier.
func (b Barrier) GetRemedy() string {
	remedy := cmp.Or(b.Remedy, remedies[b.Kind], defaultRemedy)
	switch site := b.getAcceptableSite(); {
	case site == "":
		return remedy
	case b.Kind == File:
		return fmt.Sprintf("%s; if nothing compares its inode number, pass --accept-shared-random %q", remedy, site)
	default:
		return fmt.Sprintf("%s; if every sandbox may have the same values, pass --accept-shared-random %q", remedy, site)
	}
}

// getAcceptableSite returns the innermost frame, or "" for a barrier that cannot be accepted.
func (b Barrier) getAcceptableSite() string {
	if b.Kind != Draw && b.Kind != File {
		return ""
	}
	frame, _, _ := strings.Cut(b.Location, " from ")
	return frame
}

// IsAccepted reports whether one of acceptedSites names the innermost frame. It matches whole words, so that
// app.py:3 accepts neither app.py:30 nor myapp.py:3.
func (b Barrier) IsAccepted(acceptedSites []string) bool {
	frame := b.getAcceptableSite()
	return frame != "" && slices.ContainsFunc(acceptedSites, func(site string) bool {
		matches, _ := regexp.MatchString(`(^|\W)`+regexp.QuoteMeta(strings.TrimSuffix(site, "/"))+`(\W|$)`, frame) // invalid UTF-8 matches nothing
		return matches
	})
}

// Socket is what a language's runtime knows about an open socket. The capture finds the sockets by itself.
type Socket struct {
	Descriptor uint64 `json:"descriptor"`
	// Location is as in a Barrier.
	Location string `json:"location"`
	// Reconnects is set if the socket is idle, and its client replaces it without an error once it is closed.
	Reconnects bool `json:"reconnects"`
}

// Report is what one observer has found in the process that is being saved.
type Report struct {
	Barriers []Barrier `json:"barriers"`
	Sockets  []Socket  `json:"sockets"`
	// ReopenedPorts has the server's port of each connection that a bootstrap has closed, and reopens in a copy.
	ReopenedPorts []uint16 `json:"reopened_ports"`
	// HasAfterRestoreHooks is set if the function has registered one of its own.
	HasAfterRestoreHooks bool `json:"has_after_restore_hooks"`
}

// Add adds the findings of other.
func (r *Report) Add(other Report) {
	r.Barriers = append(r.Barriers, other.Barriers...)
	r.Sockets = append(r.Sockets, other.Sockets...)
	r.ReopenedPorts = append(r.ReopenedPorts, other.ReopenedPorts...)
	r.HasAfterRestoreHooks = r.HasAfterRestoreHooks || other.HasAfterRestoreHooks
}
