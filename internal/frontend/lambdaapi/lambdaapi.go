// Package lambdaapi serves AWS Lambda's Invoke operation and its main management operations, so that the AWS CLI,
// the SDKs and Terraform's provider work unmodified.
//
// An SDK sends the same amz-sdk-invocation-id or aws-sdk-invocation-id with every retry of a call. That
// header, or the caller's own X-Amz-Durable-Execution-Name, is the invocation ID, so a retry joins the
// first run.
package lambdaapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
	"github.com/burst-runtime/burst/internal/frontend/invoker"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	headerRequestID     = "X-Amzn-Requestid"
	headerExecutionName = "X-Amz-Durable-Execution-Name"
	maxLogTailBytes     = 4 << 10
	// emptyEvent stands for a payload of no bytes.
	emptyEvent = "{}"
)

var emptyPayloadHash = sha256.Sum256(nil)

// Config configures the API.
type Config struct {
	Invoker *invoker.Invoker
	// Tokens are the secret access keys. The access key ID is ignored.
	Tokens   auth.Tokens
	Catalog  wire.CatalogClient
	Deployer Deployer
}

type handler struct {
	Config
	numbers *numberCache
}

// Mount adds the API's routes to mux.
func Mount(mux *http.ServeMux, config Config) {
	Route(mux, (&handler{config, newNumberCache()}).serveInvoke)
	mountManagement(mux, config)
}

// Route gives Invoke requests to serveInvoke, and sends its error in Lambda's format.
func Route(mux *http.ServeMux, serveInvoke func(http.ResponseWriter, *http.Request) error) {
	mux.HandleFunc("POST /2015-03-31/functions/{name}/invocations", func(w http.ResponseWriter, r *http.Request) {
		if err := serveInvoke(w, r); err != nil {
			problem.DiscardBody(w, r)
			writeError(w, err)
		}
	})
	for _, version := range apiVersions {
		mux.HandleFunc("/"+version+"/", func(w http.ResponseWriter, _ *http.Request) {
			writeError(w, newError(kindUnknownOperation, "this endpoint does not implement that operation of Lambda; docs/lambda-management.md lists those of a gateway"))
		})
	}
}

// apiVersions begin the paths of Lambda's operations.
var apiVersions = strings.Fields(`2014-11-13 2015-03-31 2016-08-19 2017-03-31 2017-10-31 2018-10-31 2019-09-25 2019-09-30 2020-04-22 2020-06-30
	2021-07-20 2021-10-31 2021-11-15 2024-08-31 2025-11-30 2025-12-01 2026-07-09`)

func (h *handler) serveInvoke(w http.ResponseWriter, r *http.Request) error {
	findGrant, isSigned, err := h.parseCredentials(r)
	if err != nil {
		return err
	}
	request, err := parseRequest(r)
	if err != nil {
		return err
	}
	w.Header().Set(headerRequestID, request.id)
	options := invoker.EventOptions{Account: invoker.UnverifiedAccount}
	if !isSigned {
		grant, err := findGrant(request)
		if err := cmp.Or(err, checkGrant(grant, request)); err != nil {
			return err
		}
		options.Account = request.function
	}
	event, err := h.Invoker.ReadEvent(w, r, options)
	if err != nil {
		return err
	}
	defer event.Release()
	request.payloadHash = [sha256.Size]byte(event.Hash())
	grant, err := findGrant(request)
	if err == nil {
		err = checkGrant(grant, request)
	}
	if err != nil {
		httplimit.RejectSignature(r.Context())
		return err
	}
	httplimit.ConfirmSignature(r.Context())
	if err := validatePayload(event.Bytes()); err != nil {
		return err
	}
	event.Accept(request.function)
	if request.invocationType == typeDryRun {
		list, err := h.Catalog.ListVersions(r.Context(), &wire.VersionKey{Function: request.function})
		if err != nil {
			return err
		}
		return answerDryRun(w, list, request)
	}
	resolved, err := h.resolveVersionNumber(r.Context(), request)
	if err != nil {
		return err
	}
	state, err := h.submitEvent(w, r, request, event)
	if err != nil {
		return err
	}
	var executedVersion string
	if request.invocationType == typeRequestResponse {
		if request.qualifier != "" {
			executedVersion = h.findExecutedVersion(r.Context(), request, resolved, state)
		}
		if err := auth.RetryWhileStale(r.Context(), func() error {
			renewed, err := h.Tokens.Renew(grant)
			return cmp.Or(err, checkGrant(renewed, request))
		}); err != nil {
			return err
		}
	}
	return h.writeOutcome(r.Context(), w, request, state, executedVersion)
}

// parseCredentials accepts a signature, which can be verified only with the payload's hash, or a
// bearer token as the native API does.
func (h *handler) parseCredentials(r *http.Request) (findGrant func(*invokeRequest) (auth.Grant, error), isSigned bool, err error) {
	if grant, err := h.Tokens.GetBearerGrant(r); grant.IsValid() || err != nil {
		return func(*invokeRequest) (auth.Grant, error) { return h.Tokens.Renew(grant) }, false, err
	}
	signature, err := parseSignature(r, time.Now())
	if err != nil {
		return nil, true, err
	}
	return func(request *invokeRequest) (auth.Grant, error) { return signature.findGrant(r, request, h.Tokens) }, true, nil
}

func checkGrant(grant auth.Grant, request *invokeRequest) error {
	if !grant.IsValid() {
		return newError(kindInvalidSignature, "the request's signature does not match; the secret access key must be a token that is valid for function %q", request.function)
	}
	if request.includeLogTail {
		if err := grant.Check(auth.ReadLogs, request.function); err != nil {
			return newError(kindAccessDenied, "LogType=Tail: %s", problem.From(err).Detail)
		}
	}
	return grant.Check(auth.Invoke, request.function)
}

// submitEvent returns the state of an accepted invocation.
func (h *handler) submitEvent(w http.ResponseWriter, r *http.Request, request *invokeRequest, event *invoker.Event) (_ *wire.InvocationState, err error) {
	if request.payloadHash == emptyPayloadHash {
		replay := r.WithContext(r.Context())
		replay.Body, replay.ContentLength = io.NopCloser(strings.NewReader(emptyEvent)), int64(len(emptyEvent))
		event.Release()
		if event, err = h.Invoker.ReadEvent(w, replay, invoker.EventOptions{Account: request.function}); err != nil {
			return nil, err
		}
		defer event.Release()
	}
	outcome, err := h.Invoker.Submit(r.Context(), request.buildSubmission(event))
	if outcome.GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_EVENT_MISMATCH && !request.isNamed {
		// Callers restored from one snapshot can draw the same SDK ID for different calls. Every retry
		// of this call derives the same second ID.
		request.id = fmt.Sprintf("%.200s-%x", request.id, request.payloadHash[:16])
		w.Header().Set(headerRequestID, request.id)
		outcome, err = h.Invoker.Submit(r.Context(), request.buildSubmission(event))
	}
	if err != nil {
		return nil, err
	}
	return outcome.InvocationState, checkAccepted(request, outcome.InvocationState)
}

// writeOutcome reports the version's ID if executedVersion is empty.
func (h *handler) writeOutcome(ctx context.Context, w http.ResponseWriter, request *invokeRequest, state *wire.InvocationState, executedVersion string) error {
	invoker.SetVersion(w.Header(), state)
	if request.invocationType == typeEvent {
		w.WriteHeader(http.StatusAccepted)
		return nil
	}
	result := state.Result
	if result == nil {
		return newUnfinishedError(request.id)
	}
	header := http.Header{"X-Amz-Executed-Version": {api.LatestQualifier}}
	if request.qualifier != "" {
		header.Set("X-Amz-Executed-Version", cmp.Or(executedVersion, hex.EncodeToString(state.Manifest)))
	}
	if result.FunctionError != "" {
		if err := translateFunctionError(result); err != nil {
			return err
		}
		header.Set("X-Amz-Function-Error", "Unhandled")
	}
	if request.includeLogTail {
		header.Set("X-Amz-Log-Result", base64.StdEncoding.EncodeToString(result.LogTail[max(0, len(result.LogTail)-maxLogTailBytes):]))
	}
	return h.Invoker.WriteResult(ctx, w, header, request.function, request.id, state)
}
