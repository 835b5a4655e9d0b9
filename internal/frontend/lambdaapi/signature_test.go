package lambdaapi

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/frontend/auth"
)

func TestAuthorityIsSignedInPlaceOfHost(t *testing.T) {
	now := time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)
	request := httptest.NewRequest(http.MethodPost, "http://gateway:7480/path", nil)
	request.Header.Set("X-Amz-Date", "20260102T030405Z")
	request.Header.Set("Authorization",
		"AWS4-HMAC-SHA256 Credential=key/20260102/eu-west-1/lambda/aws4_request, SignedHeaders=:authority;x-amz-date, Signature="+strings.Repeat("0", 64))
	parsed, err := parseSignature(request, now)
	require.NoError(t, err)
	expected := sha256.Sum256(fmt.Appendf(nil, "POST\n/path\n\n:authority:gateway:7480\nx-amz-date:20260102T030405Z\n\n:authority;x-amz-date\n%x", emptyPayloadHash))
	require.Equal(t, expected[:], parsed.hashCanonicalRequest(request, "", emptyPayloadHash))
}

func TestValuesOfAParameterMayBeSortedBeforeOrAfterTheirEncoding(t *testing.T) {
	for query, isValid := range map[string]bool{"tagKeys=team-name&tagKeys=team%3Aowner": true, "tagKeys=team%3Aowner&tagKeys=team-name": true, "tagKeys=team-name": false} {
		request := httptest.NewRequest(http.MethodDelete, "http://gateway/path?tagKeys=team-name&tagKeys=team%3Aowner", nil)
		claim, key := &signature{timestamp: "20260102T030405Z", scope: "20260102/eu-west-1/lambda/aws4_request", signedHeaders: "host"}, []byte("AWS4secret")
		for part := range strings.SplitSeq(claim.scope, "/") {
			key = computeHMAC(key, part)
		}
		hash := sha256.Sum256(fmt.Appendf(nil, "DELETE\n/path\n%s\nhost:gateway\n\nhost\n%x", query, emptyPayloadHash))
		claim.value = hex.EncodeToString(computeHMAC(key, fmt.Sprintf("%s\n%s\n%s\n%x", signatureAlgorithm, claim.timestamp, claim.scope, hash)))
		grant, err := claim.findGrant(request, &invokeRequest{payloadHash: emptyPayloadHash}, auth.Tokens{Admin: []string{"secret"}})
		require.NoError(t, err)
		require.Equal(t, isValid, grant.IsValid(), query)
	}
}
