package runtimeapi

import (
	"encoding/json"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

// acceptGeneratorStates takes a JSON array of [address, length]. Each copy fills that memory with random bytes
// before any of its threads resumes.
func (s *Session) acceptGeneratorStates(body []byte) []byte {
	const maxBodyBytes, maxStateCount, maxStateBytes = 1 << 20, 25_000, 4096
	s.mu.Lock()
	defer s.mu.Unlock()
	var pairs [][2]uint64
	switch {
	case s.state != stateInitializing && !s.isInDeferredInitializationLocked():
		return replyInvalidState
	case len(body) > maxBodyBytes || json.Unmarshal(body, &pairs) != nil || len(pairs) > maxStateCount:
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
