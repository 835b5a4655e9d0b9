// Package functionurl serves /fn/NAME/... as AWS Lambda serves a function URL, with payload format 2.0.
//
// A gateway caches each function's URL settings only to skip a lookup for the requests that they admit.
// The shard checks every submit against the version that it accepts, and every refusal here rests on a
// new lookup, so a change of the settings takes effect when its deploy is acknowledged.
package functionurl

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

// sandboxPolicy omits allow-same-origin, so a browser gives the response an opaque origin. It then cannot
// read the storage or the windows of the dashboard, which shares the gateway's origin.
const sandboxPolicy = "sandbox allow-scripts allow-forms allow-modals allow-downloads allow-popups allow-popups-to-escape-sandbox"

var errURLChanged = errors.New("the function's URL settings changed during the request; send it again")

// Config configures the API.
type Config struct {
	Invoker *invoker.Invoker
	Tokens  auth.Tokens
	// Address is the HOST:PORT that the gateway advertises for HTTP.
	Address string
	// GetClusterVersion returns the active version.
	GetClusterVersion func() uint32
}

type handler struct {
	Config
	// urls maps a function that had a URL at its last lookup to the *wire.CurrentURL.
	urls sync.Map
}

// exchange is the state of one request.
type exchange struct {
	*handler
	w                   http.ResponseWriter
	r                   *http.Request
	function, qualifier string
	// rawPath is the path below the function's name, as it was sent.
	rawPath string
	grant   auth.Grant
	// current is nil until the settings are known.
	current *wire.CurrentURL
}

// NewHandler returns a handler that serves the paths below api.URLPathPrefix, and passes all others to next. It
// is no route of an http.ServeMux, which would redirect a path with "//", "." or "..".
func NewHandler(config Config, next http.Handler) http.Handler {
	serve := problem.HandlerFunc((&handler{Config: config}).serveURL)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(getRequestPath(r), api.URLPathPrefix) {
			serve.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

func (h *handler) serveURL(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Content-Security-Policy", sandboxPolicy)
	w.Header().Set(api.HeaderFunctionURL, "true")
	name, path, _ := strings.Cut(strings.TrimPrefix(getRequestPath(r), api.URLPathPrefix), "/")
	x := &exchange{handler: h, w: w, r: r, rawPath: "/" + path}
	err := x.serve(unescape(name, url.PathUnescape))
	if err != nil {
		w.Header().Set("Cache-Control", "no-store")
		x.addCORSHeaders()
	}
	return err
}

// getRequestPath returns the path as it was sent. r.URL.EscapedPath encodes a path again if it has a
// character such as "|".
func getRequestPath(r *http.Request) string {
	path, _, _ := strings.Cut(r.RequestURI, "?")
	if r.URL.IsAbs() {
		_, path, _ = strings.Cut(path, "://")
		_, path, _ = strings.Cut(path, "/")
		return "/" + path
	}
	return path
}

func (x *exchange) serve(reference string) (err error) {
	if x.function, x.qualifier, err = api.SplitQualifier(reference); err != nil {
		return problem.New(http.StatusNotFound, "%v", err)
	}
	if cached, found := x.urls.Load(x.function); found {
		x.current = cached.(*wire.CurrentURL)
	}
	if x.grant, err = x.Tokens.GetBearerGrant(x.r); err != nil {
		return err
	}
	if isPreflight(x.r) || x.checkAccess() != nil {
		if err := x.retryLookup(x.refreshSettings); err != nil {
			return err
		}
	}
	if isPreflight(x.r) && x.handlesCORS() {
		x.answerPreflight()
		return nil
	}
	if err := x.checkAccess(); err != nil {
		return err
	}
	if err := x.checkTarget(); err != nil {
		return err
	}
	deleteHopByHopHeaders(x.r.Header)
	var id string
	if err := x.retryLookup(func() (err error) { id, err = x.chooseInvocationID(); return err }); err != nil {
		return err
	}
	return invoker.DescribeUnconfirmed(x.w, id, x.invoke(x.r.Context(), id))
}

// retryLookup outlasts a short outage for a request with a key, which may repeat one that has run. lookup fails only
// with an *invoker.UnconfirmedError.
func (x *exchange) retryLookup(lookup func() error) error {
	for startTime := time.Now(); ; {
		err := lookup()
		unconfirmed, hasFailed := errors.AsType[*invoker.UnconfirmedError](err)
		if !hasFailed || x.getKey() == "" || time.Since(startTime) > invoker.OutageTimeout || !clock.Sleep(x.r.Context(), unconfirmed.RetryAfter) {
			return err
		}
	}
}

// checkTarget refuses a URL that the handler cannot be given unchanged.
func (x *exchange) checkTarget() error {
	switch {
	case !utf8.ValidString(x.r.RequestURI):
		return problem.New(http.StatusBadRequest, "the path or query is not UTF-8; percent-encode its bytes")
	case x.Tokens.ContainsToken(x.r.Host + x.r.RequestURI):
		return problem.New(http.StatusBadRequest, "the URL contains a burst token, which the handler would see; send it in the Authorization header")
	default:
		return nil
	}
}

func (x *exchange) refreshSettings() error {
	current, err := x.Invoker.GetURL(x.r.Context(), x.function)
	if err != nil {
		return err
	}
	if x.current = current; current.GetUrl() == nil {
		x.urls.Delete(x.function)
	} else {
		x.urls.Store(x.function, current)
	}
	return nil
}

// checkAccess does not tell an unknown function from one without a URL.
func (x *exchange) checkAccess() error {
	switch settings := x.current.GetUrl(); {
	case settings == nil:
		return problem.New(http.StatusNotFound, "function %q has no URL; deploy or update it with --url", x.function)
	case settings.IsPublic:
		return nil
	default:
		return x.grant.Check(auth.Invoke, x.function)
	}
}

func (x *exchange) getCallerKind() wire.CallerKind {
	if x.grant.Check(auth.Invoke, x.function) == nil {
		return wire.CallerKind_CALLER_KIND_AUTHENTICATED_URL
	}
	return wire.CallerKind_CALLER_KIND_ANONYMOUS_URL
}

func (x *exchange) invoke(ctx context.Context, id string) error {
	event, err := x.readEvent(id)
	if err != nil {
		return err
	}
	defer event.Release()
	if err := x.checkAccessAgain(); err != nil {
		return err
	}
	outcome, err := x.Invoker.Submit(ctx, invoker.Request{
		Function: x.function, Qualifier: x.qualifier, ID: id, IsIDGenerated: x.getKey() == "", Event: event, CallerKind: x.getCallerKind(), Wait: api.MaxWait,
	})
	if err != nil {
		return err
	}
	x.w.Header().Set(api.HeaderAcceptLatencyMs, invoker.FormatMilliseconds(outcome.AcceptLatency))
	switch outcome.Status {
	case wire.InvocationStatus_INVOCATION_STATUS_UNKNOWN_FUNCTION:
		return x.explainDenial()
	case wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH:
		return problem.New(http.StatusUnprocessableEntity, "this %s was already used with a different method, host, path, query, body or header", api.HeaderIdempotencyKey)
	}
	if err := invoker.CheckAccepted(x.w, x.function, id, outcome.InvocationState); err != nil {
		return err
	}
	// A store of cluster version 7 reports the generation of the version that ran, which need not be the current one.
	mayBeOfOtherVersion := x.GetClusterVersion() < clusterversion.V8 && (x.qualifier != "" || outcome.Generation != x.current.Generation)
	if outcome.Generation > x.current.Generation || mayBeOfOtherVersion {
		_ = x.refreshSettings() // after a failure, the result goes out with the earlier CORS settings
	}
	x.w.Header().Set(api.HeaderInvocationID, id)
	// Anybody may have this result, unless a qualifier has selected a version whose own URL needs a token.
	if isPublic := x.qualifier == "" && x.current.GetUrl().GetIsPublic() && outcome.Generation <= x.current.Generation; !isPublic {
		if err := auth.RetryWhileStale(ctx, x.checkAccessAgain); err != nil {
			return err
		}
	}
	return x.writeResponse(id, outcome.InvocationState)
}

// checkAccessAgain fails if the request has a token that was valid for the function and has been revoked since.
func (x *exchange) checkAccessAgain() error {
	if x.getCallerKind() == wire.CallerKind_CALLER_KIND_ANONYMOUS_URL {
		return nil
	}
	grant, err := x.Tokens.Renew(x.grant)
	return cmp.Or(err, grant.Check(auth.Invoke, x.function))
}

// explainDenial returns the error for a request that the cached settings admitted and the shard did not.
func (x *exchange) explainDenial() error {
	if err := x.refreshSettings(); err != nil {
		return err
	}
	if err := x.checkAccess(); err != nil {
		return err
	}
	if x.qualifier != "" {
		return problem.New(http.StatusNotFound, "function %q has no alias or version %q whose URL admits this request", x.function, x.qualifier)
	}
	return errURLChanged
}
