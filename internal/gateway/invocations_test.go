package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/frontend/auth"
)

func TestSubmitWhoseTokenCannotBeCheckedGetsAnIDToRetryWith(t *testing.T) {
	handle := withRetryID(auth.Tokens{Scoped: &auth.ScopedTokens{}}.Require(auth.Invoke, nil))
	submit := func(token, key string) (statusCode int, id string) {
		request, response := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set(api.HeaderIdempotencyKey, key)
		handle.ServeHTTP(response, request)
		return response.Code, response.Header().Get(api.HeaderInvocationID)
	}
	for key, expectedID := range map[string]string{"order-1": "^order-1$", "": "^[0-9a-f-]{36}$"} {
		statusCode, id := submit(api.GenerateTokenSecret(), key)
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
		require.Regexp(t, expectedID, id)
	}
	statusCode, id := submit("wrong", "order-1")
	require.Equal(t, http.StatusUnauthorized, statusCode)
	require.Empty(t, id)
}
