package client

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/burst-runtime/burst/api"
)

// CreateToken returns a token with its secret, once every gateway accepts it.
func (c *Client) CreateToken(ctx context.Context, spec api.TokenSpec) (token api.Token, err error) {
	if err = spec.Normalize(); err == nil {
		err = c.callJSON(ctx, http.MethodPost, "/v1/tokens", spec, &token)
	}
	return token, err
}

// CreateJoinToken returns a token with which new nodes get their certificates.
func (c *Client) CreateJoinToken(ctx context.Context, validity time.Duration) (token api.JoinToken, err error) {
	err = c.callJSON(ctx, http.MethodPost, api.JoinTokensPath, api.JoinTokenSpec{ValidityMs: validity.Milliseconds()}, &token)
	return token, err
}

// ListTokens returns the scoped tokens, without their secrets.
func (c *Client) ListTokens(ctx context.Context) (tokens []api.Token, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/v1/tokens", nil, &tokens)
	return tokens, err
}

// RevokeToken returns once no gateway accepts the token.
func (c *Client) RevokeToken(ctx context.Context, id uint64) error {
	return c.callJSON(ctx, http.MethodDelete, "/v1/tokens/"+strconv.FormatUint(id, 10), nil, nil)
}
