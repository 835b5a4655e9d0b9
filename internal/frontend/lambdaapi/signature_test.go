package lambdaapi

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.Equal(t, expected[:], parsed.hashCanonicalRequest(request, emptyPayloadHash))
}
