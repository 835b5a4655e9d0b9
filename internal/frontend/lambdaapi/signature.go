package lambdaapi

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/burst-runtime/burst/internal/frontend/auth"
)

// This file verifies AWS Signature Version 4. Signing the request again with the Go SDK's signer
// would not do: that signer chooses the signed headers itself, and here the client has chosen them.

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	timestampLayout    = "20060102T150405Z"
	maxClockSkew       = 15 * time.Minute
)

// authorizationPattern captures the credential scope, the signed header names and the signature.
var authorizationPattern = regexp.MustCompile(`^` + signatureAlgorithm +
	` +Credential=[^,]*/([0-9]{8}/[^/,]+/lambda/aws4_request), *SignedHeaders=([^,]+), *Signature=([0-9a-f]{64})$`)

// signature is a request's unverified claim.
type signature struct {
	timestamp     string
	scope         string
	signedHeaders string
	value         string
}

// parseSignature makes every check that needs no body.
func parseSignature(r *http.Request, now time.Time) (*signature, error) {
	match := authorizationPattern.FindStringSubmatch(r.Header.Get("Authorization"))
	if match == nil {
		return nil, newError(kindIncompleteSignature,
			"the request needs an Authorization header with a valid bearer token, or Signature Version 4 for the service lambda with a token as the secret access key")
	}
	s := &signature{timestamp: r.Header.Get("X-Amz-Date"), scope: match[1], signedHeaders: match[2], value: match[3]}
	signedAt, err := time.Parse(timestampLayout, s.timestamp)
	if err != nil {
		return nil, newError(kindIncompleteSignature, "X-Amz-Date %.40q must have the form %s", s.timestamp, timestampLayout)
	}
	if now.Sub(signedAt).Abs() > maxClockSkew {
		return nil, newError(kindInvalidSignature, "Signature expired: %s is more than %v from the gateway's time, %s",
			s.timestamp, maxClockSkew, now.UTC().Format(timestampLayout))
	}
	// A name that is listed many times would make the canonical request far larger than the request.
	names := strings.Split(s.signedHeaders, ";")
	if !slices.ContainsFunc(names, isHostHeader) || !slices.IsSorted(names) || s.signedHeaders != strings.ToLower(s.signedHeaders) ||
		len(slices.Compact(names)) != len(names) {
		return nil, newError(kindIncompleteSignature, "SignedHeaders %.200q must list distinct lower-case names in order, host among them", s.signedHeaders)
	}
	return s, nil
}

// isHostHeader includes the name that the JavaScript SDK signs over HTTP/2.
func isHostHeader(name string) bool { return name == "host" || name == ":authority" }

// findGrant returns the grant of the token that signed r.
func (s *signature) findGrant(r *http.Request, request *invokeRequest, tokens auth.Tokens) (auth.Grant, error) {
	var stringsToSign []string
	for _, query := range listCanonicalQueries(r.URL.Query()) {
		stringsToSign = append(stringsToSign, fmt.Sprintf("%s\n%s\n%s\n%x", signatureAlgorithm, s.timestamp, s.scope, s.hashCanonicalRequest(r, query, request.payloadHash)))
	}
	return tokens.FindSigner(request.function, func(key []byte) bool {
		for part := range strings.SplitSeq(s.scope, "/") {
			key = computeHMAC(key, part)
		}
		return slices.ContainsFunc(stringsToSign, func(text string) bool {
			return hmac.Equal(hex.AppendEncode(nil, computeHMAC(key, text)), []byte(s.value))
		})
	})
}

func (s *signature) hashCanonicalRequest(r *http.Request, query string, payloadHash [sha256.Size]byte) []byte {
	hash := sha256.New()
	// Every service but S3 escapes the already escaped path again.
	fmt.Fprintf(hash, "%s\n%s\n%s\n", r.Method, httpbinding.EscapePath(r.URL.EscapedPath(), false), query)
	for name := range strings.SplitSeq(s.signedHeaders, ";") {
		value := strings.Join(r.Header.Values(name), ",")
		if isHostHeader(name) {
			value = r.Host
		}
		fmt.Fprintf(hash, "%s:%s\n", name, strings.Join(strings.Fields(value), " "))
	}
	fmt.Fprintf(hash, "\n%s\n%x", s.signedHeaders, payloadHash)
	return hash.Sum(nil)
}

// listCanonicalQueries has one or two orders. The Go SDK sorts the values of a parameter before it encodes them, and botocore afterwards.
func listCanonicalQueries(query url.Values) (queries []string) {
	replaceSpaces := func(encoded string) string { return strings.ReplaceAll(encoded, "+", "%20") }
	compareEncoded := func(a, b string) int {
		return strings.Compare(replaceSpaces(url.QueryEscape(a)), replaceSpaces(url.QueryEscape(b)))
	}
	for _, compare := range []func(a, b string) int{strings.Compare, compareEncoded} {
		for values := range maps.Values(query) {
			slices.SortFunc(values, compare)
		}
		queries = append(queries, replaceSpaces(query.Encode()))
	}
	return slices.Compact(queries)
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}
