package api

import (
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// Scopes of a token. None includes another.
const (
	// ScopeInvoke allows submitting invocations, reading their results, and cancelling or replaying one by its ID, on every API.
	ScopeInvoke = "invoke"
	// ScopeLogs allows listing invocations and reading their output.
	ScopeLogs = "logs"
	// ScopeDeploy allows deploys, updates, promotions, rollbacks, aliases, pauses, prewarms, cancelling a queue and listing versions.
	ScopeDeploy = "deploy"
)

// Limits of tokens.
const (
	MaxTokenCount        = 10_000
	MaxTokensPerFunction = 100
	MaxFunctionsPerToken = 100
)

var tokenSecretPattern = regexp.MustCompile(`^burst_[0-9a-f]{64}$`)

// GenerateTokenSecret returns a new random secret.
func GenerateTokenSecret() string {
	var random [32]byte
	_, _ = rand.Read(random[:]) // never fails
	return fmt.Sprintf("burst_%x", random)
}

// IsTokenSecret reports whether text has the form that GenerateTokenSecret returns.
func IsTokenSecret(text string) bool { return tokenSecretPattern.MatchString(text) }

// TokenSpec is the request to create a token.
type TokenSpec struct {
	Functions []string `json:"functions"`
	Scopes    []string `json:"scopes"`
	// Secret is the bearer token. The gateway generates one if a request has none; a request that may be
	// repeated needs its own. Only the response to the creation contains it.
	Secret string `json:"token,omitempty"`
}

// Normalize sorts the lists, removes their duplicates, generates a missing secret and checks every field.
func (s *TokenSpec) Normalize() error {
	s.Functions = slices.Compact(slices.Sorted(slices.Values(s.Functions)))
	s.Scopes = slices.Compact(slices.Sorted(slices.Values(s.Scopes)))
	if s.Secret == "" {
		s.Secret = GenerateTokenSecret()
	}
	switch {
	case len(s.Functions) == 0:
		return errors.New("the token needs a function")
	case len(s.Scopes) == 0:
		return errors.New("the token needs a scope: invoke, logs or deploy")
	case !IsTokenSecret(s.Secret):
		return errors.New("token must be burst_ followed by 64 random lower-case hexadecimal digits")
	}
	for _, scope := range s.Scopes {
		if scope != ScopeInvoke && scope != ScopeLogs && scope != ScopeDeploy {
			return fmt.Errorf("scope %.40q must be invoke, logs or deploy", scope)
		}
	}
	return validateList("functions of the token", s.Functions, MaxFunctionsPerToken, ValidateFunctionName)
}

// Token describes a credential that is limited to functions and scopes.
type Token struct {
	ID uint64 `json:"id,string"`
	TokenSpec
	CreatedAt time.Time `json:"created_at"`
}
