package runtimeapi

import (
	"encoding/json"
	"net/http"

	"github.com/burst-runtime/burst/internal/host/barrier"
)

// maxReportBytes bounds the bodies that one process may post about its initialization, together.
const maxReportBytes = 16 << 20

// SnapshotOptions answers the questions of a bootstrap whose process is to be saved.
type SnapshotOptions struct {
	// AcceptedSites are as for barrier.Barrier.IsAccepted.
	AcceptedSites []string
	// Reference has the Fingerprints of the first initialization. It is nil unless this is the second.
	Reference []string
	Priming   Priming
}

// Findings are what a bootstrap has posted about its initialization.
type Findings struct {
	barrier.Report
	// HasReport is set once it has posted a Report, even an empty one.
	HasReport bool
	// Fingerprints describe seeded generators. If there is one, the bootstrap needs a second initialization.
	Fingerprints []string
	// StopPoint is the barrier before which it has asked for an early snapshot, or nil.
	StopPoint *barrier.Barrier
	// PrimeCount is the number of prime events that it has got. OutputBeforePriming is what it had printed by the first.
	PrimeCount          int
	OutputBeforePriming []byte

	postedBytes int
}

// SetSnapshotOptions must precede the process's first request.
func (s *Session) SetSnapshotOptions(options SnapshotOptions) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.snapshotOptions = options
}

// GetFindings returns what the process has posted so far.
func (s *Session) GetFindings() Findings {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.findings
}

// acceptFinding decodes body and passes it to accept, which runs with s.mu held. A sandbox that finishes
// initialization by itself gets the same replies as a process that is to be saved.
func acceptFinding[T any](s *Session, body []byte, accept func(T) []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state != stateInitializing && !s.isInDeferredInitializationLocked() {
		return replyInvalidState
	}
	var finding T
	if s.findings.postedBytes += len(body); s.findings.postedBytes > maxReportBytes || json.Unmarshal(body, &finding) != nil {
		// A bootstrap does not check the reply, and what it has tried to report must not pass for nothing.
		s.findings.Barriers = []barrier.Barrier{{Kind: barrier.State, Description: "a report of initialization that is malformed or too large"}}
		return replyMalformed
	}
	return accept(finding)
}

// routeInitialization answers a POST of one of our own bootstraps.
func (s *Session) routeInitialization(path string, body []byte) []byte {
	switch path {
	case "/init/report":
		return acceptFinding(s, body, func(report barrier.Report) []byte {
			s.findings.Add(report)
			s.findings.HasReport = true
			return replyAccepted
		})
	case "/init/barrier":
		return acceptFinding(s, body, func(next barrier.Barrier) []byte {
			if next.IsAccepted(s.snapshotOptions.AcceptedSites) || s.state != stateInitializing {
				return replyAccepted
			}
			s.findings.StopPoint = &next
			return formatReply(http.StatusOK, nil)
		})
	case "/init/compare":
		return acceptFinding(s, body, func(fingerprints []string) []byte {
			s.findings.Fingerprints = fingerprints
			encoded, _ := json.Marshal(s.snapshotOptions.Reference) // strings always encode
			return formatReply(http.StatusOK, encoded)
		})
	case "/init/generators":
		return s.acceptGeneratorStates(body)
	}
	return replyNotFound
}

// DeferInitialization announces a copy that runs the rest of initialization before it asks for an event. That part has the
// timeout of after-restore hooks, and its failure is the invocation's result. Call it before Resume.
func (s *Session) DeferInitialization() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isInitializationDeferred = true
}

// ReportProgramStarted is DeferInitialization and Resume for a process that is about to execute the function's program.
func (s *Session) ReportProgramStarted() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isInitializationDeferred, s.hasHooks = true, true
	s.setStateLocked(stateRestoring)
}

func (s *Session) isInDeferredInitializationLocked() bool {
	return s.isInitializationDeferred && s.state == stateRestoring
}

// describeStartPhase names the function's code that runs between a restore and the first poll for an event.
func (s *Session) describeStartPhase() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isInitializationDeferred {
		return "Initialization"
	}
	return "After-restore hooks"
}
