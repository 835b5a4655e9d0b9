package runtimeapi

import (
	"encoding/json"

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

// EntropyCallSites returns what the process has posted to /init/entropy.
func (s *Session) EntropyCallSites() []entropy.CallSite {
	if callSites := s.entropyCallSites.Load(); callSites != nil {
		return *callSites
	}
	return nil
}
