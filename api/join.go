package api

import "time"

const (
	// JoinTokensPath takes a JoinTokenSpec by POST, and answers with a JoinToken.
	JoinTokensPath = "/v1/join-tokens"
	// MaxJoinTokenValidity is short because a join token cannot be revoked.
	MaxJoinTokenValidity = 7 * 24 * time.Hour
)

// JoinTokenSpec describes a new JoinToken.
type JoinTokenSpec struct {
	ValidityMs int64 `json:"validity_ms"`
}

// JoinToken gets any number of nodes their certificates until it expires.
type JoinToken struct {
	Secret    string    `json:"token"`
	ExpiresAt time.Time `json:"expires_at"`
}
