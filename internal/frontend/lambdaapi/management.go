package lambdaapi

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/frontend/auth"
	"github.com/burst-runtime/burst/internal/frontend/httplimit"
	"github.com/burst-runtime/burst/internal/frontend/problem"
)

// This file admits the requests of Lambda's management operations. changes.go has the way in which they change a function.

const (
	// maxCodeRequestBytes is Lambda's limit, which fits a zip file of 50 MB in base64.
	maxCodeRequestBytes = 70_167_211
	// maxOtherRequestBytes also bounds a request with code, apart from its zip file.
	maxOtherRequestBytes = 256 << 10
)

// Spool is a temporary file.
type Spool interface {
	NewReader() io.Reader
	GetByteCount() int64
	Close()
}

// call is one authorized request.
type call struct {
	*Config
	w     http.ResponseWriter
	r     *http.Request
	ctx   context.Context
	grant auth.Grant
	// function and qualifier are from the path, and empty if that has none.
	function, qualifier string
	requestHash         []byte
	// fields has the members of the body that no step has taken yet.
	fields fields
	zip    *zipFile
}

func mountManagement(mux *http.ServeMux, config Config) {
	const function, urlConfig = "/2015-03-31/functions/{name}", "/2021-10-31/functions/{name}/url"
	for _, route := range []struct {
		pattern string
		status  int
		handle  func(*call) (any, error)
	}{
		{"POST /2015-03-31/functions", http.StatusCreated, (*call).createFunction},
		{"GET /2015-03-31/functions", http.StatusOK, (*call).listFunctions},
		{"GET /2015-03-31/functions/{$}", http.StatusOK, (*call).listFunctions},
		{"GET " + function, http.StatusOK, (*call).getFunction},
		{"DELETE " + function, http.StatusNoContent, (*call).deleteFunction},
		{"GET " + function + "/configuration", http.StatusOK, (*call).getConfiguration},
		{"PUT " + function + "/configuration", http.StatusOK, (*call).updateConfiguration},
		{"PUT " + function + "/code", http.StatusOK, (*call).updateCode},
		{"GET /2020-06-30/functions/{name}/code-signing-config", http.StatusOK, (*call).getCodeSigningConfig},
		{"GET " + function + "/versions", http.StatusOK, (*call).listVersions},
		{"POST " + function + "/versions", http.StatusCreated, (*call).publishVersion},
		{"GET " + function + "/aliases", http.StatusOK, (*call).listAliases},
		{"POST " + function + "/aliases", http.StatusCreated, (*call).createAlias},
		{"GET " + function + "/aliases/{alias}", http.StatusOK, (*call).getAlias},
		{"PUT " + function + "/aliases/{alias}", http.StatusOK, (*call).updateAlias},
		{"DELETE " + function + "/aliases/{alias}", http.StatusNoContent, (*call).deleteAlias},
		{"POST " + urlConfig, http.StatusCreated, (*call).createURL},
		{"PUT " + urlConfig, http.StatusOK, (*call).updateURL},
		{"GET " + urlConfig, http.StatusOK, (*call).getURL},
		{"DELETE " + urlConfig, http.StatusNoContent, (*call).deleteURL},
		{"POST " + function + "/policy", http.StatusCreated, (*call).addPermission},
		{"PUT /2017-10-31/functions/{name}/concurrency", http.StatusOK, (*call).putConcurrency},
		{"GET /2019-09-30/functions/{name}/concurrency", http.StatusOK, (*call).getConcurrency},
		{"DELETE /2017-10-31/functions/{name}/concurrency", http.StatusNoContent, (*call).deleteConcurrency},
		{"GET /2017-03-31/tags/{name}", http.StatusOK, (*call).listTags},
		{"POST /2017-03-31/tags/{name}", http.StatusNoContent, (*call).addTags},
		{"DELETE /2017-03-31/tags/{name}", http.StatusNoContent, (*call).removeTags},
	} {
		hasCode := route.pattern == "POST /2015-03-31/functions" || strings.HasSuffix(route.pattern, "/code")
		mux.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) {
			document, err := serveManagement(&config, w, r, hasCode, route.handle)
			if err != nil {
				problem.DiscardBody(w, r)
				writeError(w, classifyManagementError(err))
				return
			}
			w.Header().Set("Content-Type", "application/json")
			if w.WriteHeader(route.status); route.status != http.StatusNoContent {
				_ = json.NewEncoder(w).Encode(document) // fails only when the client has gone
			}
		})
	}
}

// managementKindByStatus differs from kindByStatus, which describes events.
var managementKindByStatus = map[int]errorKind{
	http.StatusBadRequest:         kindInvalidParameter,
	http.StatusUnauthorized:       kindInvalidSignature,
	http.StatusConflict:           {http.StatusConflict, "ResourceConflictException"},
	http.StatusPreconditionFailed: {http.StatusPreconditionFailed, "PreconditionFailedException"},
	http.StatusTooManyRequests:    kindTooManyRequests,
}

func classifyManagementError(err error) error {
	document := problem.From(err)
	if kind, isListed := managementKindByStatus[document.Status]; isListed {
		return newError(kind, "%s", document.Detail)
	}
	return err
}

func newParameterError(format string, arguments ...any) error {
	return problem.New(http.StatusBadRequest, format, arguments...)
}

func serveManagement(config *Config, w http.ResponseWriter, r *http.Request, hasCode bool, handle func(*call) (any, error)) (_ any, err error) {
	if err := problem.CheckQuery(r); err != nil {
		return nil, err
	}
	c := &call{Config: config, w: w, r: r, ctx: r.Context()}
	if name := r.PathValue("name"); name != "" {
		if c.function, c.qualifier, err = parseFunction(name, r.URL.Query().Get("Qualifier")); err != nil {
			return nil, err
		}
	}
	defer func() {
		if c.zip != nil {
			c.zip.Close()
		}
	}()
	body, err := c.receive(hasCode)
	if err != nil {
		return nil, err
	}
	closeBody := sync.OnceFunc(body.Close)
	defer closeBody()
	var result any
	run := func(ctx context.Context) error {
		c.ctx = ctx
		err := c.decode(body, hasCode)
		if closeBody(); err == nil {
			result, err = handle(c)
		}
		return err
	}
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		err = run(c.ctx)
	} else {
		err = c.Deployer.RunChange(w, r, c.grant, c.getChangeKey, run)
	}
	return result, err
}

// receive reads the body, which a signature covers, and then checks the token.
func (c *call) receive(hasCode bool) (Spool, error) {
	grant, err := c.Tokens.GetBearerGrant(c.r)
	var claim *signature
	if err == nil && !grant.IsValid() {
		claim, err = parseSignature(c.r, time.Now())
	}
	if err != nil {
		return nil, err
	}
	hasher := sha256.New()
	body, err := c.readBody(hasCode, hasher)
	if err != nil {
		return nil, err
	}
	payloadHash := [sha256.Size]byte(hasher.Sum(nil))
	if claim != nil {
		grant, err = claim.findGrant(c.r, &invokeRequest{function: c.function, payloadHash: payloadHash}, c.Tokens)
	} else {
		grant, err = c.Tokens.Renew(grant)
	}
	if err = cmp.Or(err, c.authorize(grant)); err != nil {
		body.Close()
		httplimit.RejectSignature(c.ctx)
		return nil, err
	}
	httplimit.ConfirmSignature(c.ctx)
	fmt.Fprint(hasher, c.r.Method, c.r.URL.RequestURI())
	c.grant, c.requestHash = grant, hasher.Sum(nil)
	return body, nil
}

func (c *call) decode(body Spool, hasCode bool) error {
	if hasCode {
		return c.decodeWithCode(body)
	}
	return c.decodeFields(body.NewReader())
}

func (c *call) decodeFields(source io.Reader) error {
	if err := json.NewDecoder(source).Decode(&c.fields); err != nil && !errors.Is(err, io.EOF) {
		return newParameterError("parse the request body as a JSON object: %.300v", err)
	}
	return nil
}

func (c *call) authorize(grant auth.Grant) error {
	switch {
	case !grant.IsValid() && c.function == "":
		return newError(kindInvalidSignature, "the request's signature does not match; the secret access key must be the administrator's token")
	case !grant.IsValid():
		return newError(kindInvalidSignature, "the request's signature does not match; the secret access key must be a token that is valid for function %q", c.function)
	case c.function == "":
		return grant.Check(auth.Administer, "")
	}
	return grant.Check(auth.Deploy, c.function)
}

type memorySpool []byte

func (s memorySpool) NewReader() io.Reader { return bytes.NewReader(s) }
func (s memorySpool) GetByteCount() int64  { return int64(len(s)) }
func (memorySpool) Close()                 {}

func (c *call) readBody(hasCode bool, hasher io.Writer) (Spool, error) {
	if hasCode {
		return c.Deployer.SpoolBody(c.w, io.TeeReader(http.MaxBytesReader(nil, c.r.Body, maxCodeRequestBytes), hasher))
	}
	if c.r.ContentLength == 0 {
		return memorySpool{}, nil
	}
	if err := httplimit.Reserve(c.ctx, maxOtherRequestBytes); err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.TeeReader(http.MaxBytesReader(nil, c.r.Body, maxOtherRequestBytes), hasher))
	return memorySpool(content), err
}
