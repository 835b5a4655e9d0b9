package gateway

import (
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) listTokens(_ http.ResponseWriter, r *http.Request) (any, error) {
	list, err := g.tokens.ListTokens(r.Context(), &wire.ListTokensRequest{})
	if err != nil {
		return nil, err
	}
	tokens := make([]api.Token, len(list.Tokens))
	for index, token := range list.Tokens {
		tokens[index] = describeToken(token)
	}
	return tokens, nil
}

func (g *Gateway) createToken(w http.ResponseWriter, r *http.Request) (any, error) {
	var spec api.TokenSpec
	if err := readJSON(r, maxJSONBytes, &spec); err != nil {
		return nil, err
	}
	if err := spec.Normalize(); err != nil {
		return nil, problem.New(http.StatusBadRequest, "%v", err)
	}
	digest := auth.ComputeDigest(spec.Secret)
	token, err := g.tokens.CreateToken(r.Context(), &wire.Token{Digest: digest[:], Functions: spec.Functions, Scopes: spec.Scopes})
	if err != nil {
		return nil, err
	}
	g.Logger.Info("created token", "id", token.Id, "functions", token.Functions, "scopes", token.Scopes)
	if !clock.Sleep(r.Context(), auth.PropagationDelay) {
		return nil, r.Context().Err()
	}
	description := describeToken(token)
	description.Secret = spec.Secret
	w.Header().Set("Cache-Control", "no-store")
	return description, nil
}

func (g *Gateway) revokeToken(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		// The text is not repeated, because it may be the token itself.
		return nil, problem.New(http.StatusBadRequest, "a token's ID is the number that `burst token list` shows")
	}
	_, err = g.tokens.RevokeToken(r.Context(), &wire.Token{Id: id})
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	// NotFound waits too, because another request may have revoked the token a moment ago.
	if !clock.Sleep(r.Context(), auth.PropagationDelay) {
		return nil, r.Context().Err()
	}
	if err == nil {
		g.Logger.Info("revoked token", "id", id)
	}
	return nil, err
}

func describeToken(token *wire.Token) api.Token {
	return api.Token{
		ID: token.Id, TokenSpec: api.TokenSpec{Functions: token.Functions, Scopes: token.Scopes}, CreatedAt: time.UnixMilli(token.CreatedUnixMs).UTC(),
	}
}
