// Package auth checks bearer tokens.
package auth

import (
	"crypto/subtle"
	"net/http"
	"strings"

	"github.com/burst-runtime/burst/internal/gateway/problem"
)

// Permission is what a token allows. Each one includes those below it.
type Permission int

// The permissions.
const (
	None Permission = iota
	Invoke
	Administer
)

// Tokens are a cluster's secrets. Each list may hold several, so that one can be replaced without downtime.
type Tokens struct {
	Admin, Invoke []string
}

// GetPermission returns what token allows.
func (t Tokens) GetPermission(token string) Permission {
	switch {
	case containsToken(t.Admin, token):
		return Administer
	case containsToken(t.Invoke, token):
		return Invoke
	default:
		return None
	}
}

// GetBearerPermission returns what the bearer token of r allows.
func (t Tokens) GetBearerPermission(r *http.Request) Permission {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return None
	}
	return t.GetPermission(token)
}

func containsToken(tokens []string, token string) bool {
	for _, candidate := range tokens {
		if candidate != "" && subtle.ConstantTimeCompare([]byte(candidate), []byte(token)) == 1 {
			return true
		}
	}
	return false
}

// Require returns a handler that calls next only for requests with a permission.
func (t Tokens) Require(required Permission, next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		permission := t.GetBearerPermission(r)
		if permission == None {
			w.Header().Set("WWW-Authenticate", "Bearer")
			return problem.New(http.StatusUnauthorized, "the request needs the header Authorization: Bearer TOKEN with a valid token")
		}
		if permission < required {
			return problem.New(http.StatusForbidden, "this token may only invoke functions; use the administrator's token")
		}
		return next(w, r)
	}
}
