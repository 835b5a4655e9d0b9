package history

import (
	"fmt"
	"slices"
)

// PayloadInvocation is an invocation with a large event, which its handler returns unless IsFailing is set.
type PayloadInvocation struct {
	ID        string `json:"id"`
	IsFailing bool   `json:"failing,omitempty"`
	// ExpectedHash and ReadHashes are the SHA-256 of the result, or of the kept event if IsFailing is set.
	ExpectedHash string   `json:"expected_hash"`
	ReadHashes   []string `json:"read_hashes,omitempty"`
	// Error is set if the cluster did not complete one of the requests about it.
	Error         string `json:"error,omitempty"`
	FunctionError string `json:"function_error,omitempty"`
}

func (c *checker) checkPayload(payload *PayloadInvocation) {
	c.summary.PayloadCount++
	switch {
	case payload.Error != "":
		c.summary.addViolation(RuleNotLost, fmt.Sprintf("a large event or result cannot be read: %+v", *payload))
	case len(payload.ReadHashes) == 0: // The reads have ended at another one's loss.
	case payload.IsFailing != (payload.FunctionError != "") || slices.ContainsFunc(payload.ReadHashes, func(hash string) bool { return hash != payload.ExpectedHash }):
		c.summary.addViolation(RuleAnswer, fmt.Sprintf("a large event or result has changed: %+v", *payload))
	}
}
