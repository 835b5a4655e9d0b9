// Package auth checks tokens: those that a node is configured with, and the scoped ones that the catalog holds.
package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// Permission is a class of requests. Invoke, ReadLogs and Deploy are scopes.
type Permission string

// The permissions.
const (
	Invoke     Permission = api.ScopeInvoke
	ReadLogs   Permission = api.ScopeLogs
	Deploy     Permission = api.ScopeDeploy
	Administer Permission = "administer"
	// ManageInvocations cancels an invocation, and reads and replays its failed event. The scope of Invoke includes it, and Tokens.Invoke do not.
	ManageInvocations Permission = "manage invocations"
)

// signingKeyPrefix precedes the secret in the first HMAC key of AWS Signature Version 4.
const signingKeyPrefix = "AWS4"

// ComputeDigest returns what the catalog stores in place of a secret. HMAC replaces a key above 64 bytes by
// its SHA-256, so the digest of a scoped token also verifies that token's signatures.
func ComputeDigest(secret string) [sha256.Size]byte {
	return sha256.Sum256([]byte(signingKeyPrefix + secret))
}

// Grant is what one token allows. The zero value belongs to an invalid token, and allows nothing.
type Grant struct {
	isAdmin, invokesAll bool
	scoped              *wire.Token
}

// IsValid reports whether the token is one of the cluster's.
func (g Grant) IsValid() bool { return g != Grant{} }

// GetTokenID returns the ID of a scoped token, and zero for a configured one.
func (g Grant) GetTokenID() uint64 { return g.scoped.GetId() }

// Check returns a problem with status 401 or 403 unless the token has a permission for function. An empty
// function means any of the token's.
func (g Grant) Check(required Permission, function string) error {
	switch {
	case !g.IsValid():
		return problem.New(http.StatusUnauthorized, "the request needs the header Authorization: Bearer TOKEN with a valid token")
	case g.isAdmin, g.invokesAll && required == Invoke:
		return nil
	case g.invokesAll:
		return problem.New(http.StatusForbidden, "this token may only invoke functions and read their results")
	case required == ManageInvocations:
		return g.Check(Invoke, function)
	case required == Administer:
		return problem.New(http.StatusForbidden, "this request needs the administrator's token")
	case !slices.Contains(g.scoped.GetScopes(), string(required)):
		return problem.New(http.StatusForbidden, "this token lacks the scope %q", required)
	case function != "" && !slices.Contains(g.scoped.Functions, function):
		return problem.New(http.StatusForbidden, "this token is not valid for function %.80q", function)
	default:
		return nil
	}
}

// Tokens are a cluster's secrets.
type Tokens struct {
	// Each list may hold several tokens, so that one can be replaced without downtime.
	Admin, Invoke, Metrics []string
	// Scoped is nil on a node without the gateway role.
	Scoped *ScopedTokens
}

// GetGrant returns what token allows. It fails if token looks like a scoped one and the list of those is stale.
func (t Tokens) GetGrant(token string) (Grant, error) {
	switch {
	case isListed(t.Admin, token):
		return Grant{isAdmin: true}, nil
	case isListed(t.Invoke, token):
		return Grant{invokesAll: true}, nil
	case !api.IsTokenSecret(token):
		return Grant{}, nil
	}
	list, err := t.Scoped.getList()
	return Grant{scoped: list.byDigest[ComputeDigest(token)]}, err
}

// Renew returns what the token of grant allows now. A client decides how long its body and its wait take, so a request
// looks its token up again after each of them.
func (t Tokens) Renew(grant Grant) (Grant, error) {
	if grant.scoped == nil {
		return grant, nil
	}
	list, err := t.Scoped.getList()
	return Grant{scoped: list.byDigest[[sha256.Size]byte(grant.scoped.Digest)]}, err
}

// GetBearerGrant is GetGrant for the bearer token of r.
func (t Tokens) GetBearerGrant(r *http.Request) (Grant, error) { return t.GetGrant(getBearerToken(r)) }

// GetAuthorizationGrant is GetGrant for the value of an Authorization header.
func (t Tokens) GetAuthorizationGrant(value string) (Grant, error) {
	return t.GetGrant(parseBearerToken(value))
}

// CanReadMetrics reports whether r has a token that may read the metrics of every function.
func (t Tokens) CanReadMetrics(r *http.Request) bool {
	token := getBearerToken(r)
	return isListed(t.Metrics, token) || isListed(t.Admin, token)
}

// getBearerToken returns "" if r has none.
func getBearerToken(r *http.Request) string { return parseBearerToken(r.Header.Get("Authorization")) }

func parseBearerToken(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// FindSigner returns the grant of the token whose first signing key satisfies isSigningKey. Among scoped
// tokens it tries only those of function.
func (t Tokens) FindSigner(function string, isSigningKey func(key []byte) bool) (Grant, error) {
	for _, token := range slices.Concat(t.Admin, t.Invoke) {
		if isSigningKey([]byte(signingKeyPrefix + token)) {
			return t.GetGrant(token)
		}
	}
	list, err := t.Scoped.getList()
	for _, token := range list.byFunction[function] {
		if isSigningKey(token.Digest) {
			return Grant{scoped: token}, nil
		}
	}
	return Grant{}, err
}

func isListed(tokens []string, token string) bool {
	for _, candidate := range tokens {
		if candidate != "" && subtle.ConstantTimeCompare([]byte(candidate), []byte(token)) == 1 {
			return true
		}
	}
	return false
}

// Require returns a handler that calls next only for requests with a permission, for the function in the
// path's {function} wildcard if the route has one.
func (t Tokens) Require(required Permission, next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := t.CheckRequest(r, required); err != nil {
			return err
		}
		return next(w, r)
	}
}

// CheckRequest makes the check of Require.
func (t Tokens) CheckRequest(r *http.Request, required Permission) error {
	grant, err := t.GetBearerGrant(r)
	if err != nil {
		return err
	}
	return grant.Check(required, r.PathValue("function"))
}
