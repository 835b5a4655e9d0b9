package gateway

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/gateway/httpserver"
)

// The memory that a handler loads, whatever its client has sent.
const (
	// A failed event is held as received and as decoded or submitted.
	failedEventBytes = 2 * api.MaxEventBytes
	// A comparison holds the settings of two versions.
	comparisonBytes = 2 * api.MaxDeploySpecBytes
	// A listing holds a page from every shard.
	listingBytes = 4 << 20
)

var noMemoryBody, _ = json.Marshal(problem.From(httplimit.ErrNoMemory)) // It encodes without an error.

// GetAccount implements httpserver.Shedder.
func (s Shedder) GetAccount(path string, getHeader func(string) string) httplimit.Account {
	path, _, _ = strings.Cut(path, "?")
	var account httplimit.Account
	for _, prefix := range []string{nativePathPrefix, lambdaPathPrefix, api.URLPathPrefix} {
		if rest, hasPrefix := strings.CutPrefix(path, prefix); hasPrefix {
			account.Name, _, _ = strings.Cut(rest, "/")
		}
	}
	tokenClass := httplimit.ClassAdministration
	if strings.HasPrefix(path, api.URLPathPrefix) || strings.Contains(path, account.Name+"/invocations") {
		tokenClass = httplimit.ClassToken
	}
	switch grant, _ := s.tokens.GetAuthorizationGrant(getHeader("authorization")); { // The handler reports the error.
	case grant.GetTokenID() != 0:
		account = httplimit.Account{Class: tokenClass, Name: "token " + strconv.FormatUint(grant.GetTokenID(), 10)}
	case grant.IsValid():
		account.Class = tokenClass
	case strings.HasPrefix(path, lambdaPathPrefix):
		account.Class = httplimit.ClassSigned
	case path == "/healthz" || path == "/metrics":
		account = httplimit.Account{Class: httplimit.ClassMonitoring, Name: path}
	}
	return account
}

// RefuseForMemory implements httpserver.Shedder.
func (s Shedder) RefuseForMemory(method, path string, getHeader func(string) string) *httpserver.Refusal {
	if function, _ := classifyRequest(method, path, getHeader); function != "" && s.invoker != nil {
		return new(s.buildRefusal(path, getHeader, 0))
	}
	return &httpserver.Refusal{
		Status: http.StatusServiceUnavailable, Body: noMemoryBody, NamesAndValues: []string{"Content-Type", api.ProblemContentType, "Retry-After", "1"},
	}
}

// withMemory calls next once its request may hold byteCount bytes.
func withMemory(byteCount int64, next problem.HandlerFunc) problem.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := httplimit.Reserve(r.Context(), byteCount); err != nil {
			return err
		}
		return next(w, r)
	}
}
