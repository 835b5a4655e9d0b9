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
	case s.state != stateInitializing && !s.isInDeferredInitializationLocked():
		return replyInvalidState
	case len(body) > maxEntropyReportBytes || json.Unmarshal(body, &callSites) != nil:
		return replyMalformed
	}
	s.entropyCallSites.Store(&callSites)
	return replyAccepted
}

// acceptGeneratorStates takes a JSON array of [address, length]. Each copy fills that memory with random bytes
// before any of its threads resumes.
func (s *Session) acceptGeneratorStates(body []byte) []byte {
	const maxStateCount, maxStateBytes = 25_000, 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	var pairs [][2]uint64
	switch {
	case s.state != stateInitializing && !s.isInDeferredInitializationLocked():
		return replyInvalidState
	case len(body) > maxEntropyReportBytes || json.Unmarshal(body, &pairs) != nil || len(pairs) > maxStateCount:
		return replyMalformed
	}
	var states []entropy.Span
	for _, pair := range pairs {
		if pair[1] > maxStateBytes {
			return replyMalformed
		}
		states = append(states, entropy.Span{Address: pair[0], Length: pair[1]})
	}
	s.generatorStates.Store(&states)
	return replyAccepted
}

// GetGeneratorStates returns what the process has posted to /init/generators.
func (s *Session) GetGeneratorStates() []entropy.Span {
	if posted := s.generatorStates.Load(); posted != nil {
		return *posted
	}
	return nil
}

// SetSeedConstants sets what answers POST /init/seeds. Without it, every seed counts as constant.
func (s *Session) SetSeedConstants(constants *entropy.Constants) { s.seedConstants.Store(constants) }

// selectUnknownSeeds takes a JSON array of seeds as text, and replies with those that are not known to be constant.
func (s *Session) selectUnknownSeeds(body []byte) []byte {
	s.mu.Lock()
	isInitializing := s.state == stateInitializing || s.isInDeferredInitializationLocked()
	s.mu.Unlock()
	var texts []string
	switch {
	case !isInitializing:
		return replyInvalidState
	case len(body) > maxEntropyReportBytes || json.Unmarshal(body, &texts) != nil:
		return replyMalformed
	}
	constants := s.seedConstants.Load()
	isConstant := func(seed string) bool { return constants == nil || constants.ContainsText(seed) }
	encoded, _ := json.Marshal(slices.DeleteFunc(texts, isConstant)) // strings always encode
	return formatReply(http.StatusOK, encoded)
}

// HasReportedEntropy reports whether the process has posted to /init/entropy.
func (s *Session) HasReportedEntropy() bool { return s.entropyCallSites.Load() != nil }

// EntropyCallSites returns what the process has posted to /init/entropy.
func (s *Session) EntropyCallSites() (callSites []entropy.CallSite) {
	if posted := s.entropyCallSites.Load(); posted != nil {
		callSites = append(callSites, *posted...)
	}
	return callSites
}
