package runtimeapi

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

// maxEntropyReportBytes bounds what a deploy's response carries from POST /init/entropy.
const maxEntropyReportBytes = 1 << 20

// acceptEntropyCallSites takes a JSON array of the call sites that drew entropy during initialization.
func (s *Session) acceptEntropyCallSites(body []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	var callSites []entropy.CallSite
	switch {
	case s.state != stateInitializing:
		return replyInvalidState
	case len(body) > maxEntropyReportBytes || json.Unmarshal(body, &callSites) != nil:
		return replyMalformed
	}
	s.entropyCallSites.Store(&callSites)
	return replyAccepted
}

// SetSeedComparison sets what answers POST /init/generators. Without it, no state is variable.
func (s *Session) SetSeedComparison(comparison *entropy.Comparison) {
	s.seedComparison.Store(comparison)
}

// classifyGenerators takes a JSON array of digests of generators' states, and replies with the variable ones.
func (s *Session) classifyGenerators(body []byte) []byte {
	s.mu.Lock()
	isInitializing := s.state == stateInitializing
	s.mu.Unlock()
	var digests []string
	switch {
	case !isInitializing:
		return replyInvalidState
	case len(body) > maxEntropyReportBytes || json.Unmarshal(body, &digests) != nil:
		return replyMalformed
	}
	comparison := s.seedComparison.Load()
	encoded, _ := json.Marshal(slices.DeleteFunc(digests, func(digest string) bool { return !comparison.IsVariable([]byte(digest)) })) // strings always encode
	return formatReply(http.StatusOK, encoded)
}

// HasReportedEntropy reports whether the process has posted to /init/entropy.
func (s *Session) HasReportedEntropy() bool { return s.entropyCallSites.Load() != nil }

// EntropyCallSites returns what the process has posted to /init/entropy.
func (s *Session) EntropyCallSites() []entropy.CallSite {
	if callSites := s.entropyCallSites.Load(); callSites != nil {
		return *callSites
	}
	return nil
}
