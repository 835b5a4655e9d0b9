package gateway

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/gateway/auth"
	"github.com/burst-runtime/burst/internal/gateway/problem"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// callTokens calls a method of wire.TokensClient on the catalog's leader.
func callTokens[Request, Response any](
	ctx context.Context, stores *router.Router,
	method func(wire.TokensClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogProbeTimeout)
	defer cancel()
	return router.CallMethod(ctx, stores, router.CatalogGroup, wire.NewTokensClient, method, request)
}

func (g *Gateway) fetchTokens(ctx context.Context, request *wire.ListTokensRequest) (*wire.TokenList, error) {
	return callTokens(ctx, g.Router, wire.TokensClient.ListTokens, request)
}

func (g *Gateway) listTokens(w http.ResponseWriter, r *http.Request) error {
	list, err := g.fetchTokens(r.Context(), &wire.ListTokensRequest{})
	if err != nil {
		return err
	}
	tokens := make([]api.Token, len(list.Tokens))
	for index, token := range list.Tokens {
		tokens[index] = describeToken(token)
	}
	return writeJSON(w, http.StatusOK, tokens)
}

func (g *Gateway) createToken(w http.ResponseWriter, r *http.Request) error {
	var spec api.TokenSpec
	if err := readJSON(w, r, &spec); err != nil {
		return err
	}
	if err := spec.Normalize(); err != nil {
		return problem.New(http.StatusBadRequest, "%v", err)
	}
	digest := auth.ComputeDigest(spec.Secret)
	token, err := callTokens(r.Context(), g.Router, wire.TokensClient.CreateToken, &wire.Token{Digest: digest[:], Functions: spec.Functions, Scopes: spec.Scopes})
	if err != nil {
		return err
	}
	g.Logger.Info("created token", "id", token.Id, "functions", token.Functions, "scopes", token.Scopes)
	if !clock.Sleep(r.Context(), auth.PropagationDelay) {
		return r.Context().Err()
	}
	description := describeToken(token)
	description.Secret = spec.Secret
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusCreated, description)
}

func (g *Gateway) revokeToken(w http.ResponseWriter, r *http.Request) error {
	id, err := strconv.ParseUint(r.PathValue("id"), 10, 64)
	if err != nil {
		// The text is not repeated, because it may be the token itself.
		return problem.New(http.StatusBadRequest, "a token's ID is the number that `burst token list` shows")
	}
	_, err = callTokens(r.Context(), g.Router, wire.TokensClient.RevokeToken, &wire.Token{Id: id})
	if err != nil && status.Code(err) != codes.NotFound {
		return err
	}
	// NotFound waits too, because another request may have revoked the token a moment ago.
	if !clock.Sleep(r.Context(), auth.PropagationDelay) {
		return r.Context().Err()
	}
	if err == nil {
		g.Logger.Info("revoked token", "id", id)
		w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func describeToken(token *wire.Token) api.Token {
	return api.Token{
		ID: token.Id, TokenSpec: api.TokenSpec{Functions: token.Functions, Scopes: token.Scopes}, CreatedAt: time.UnixMilli(token.CreatedUnixMs).UTC(),
	}
}
