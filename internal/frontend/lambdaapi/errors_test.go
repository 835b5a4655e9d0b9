package lambdaapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/burst-runtime/burst/internal/frontend/problem"
)

// botocore's default retry mode decides by the status, and has no rule for 408.
func TestPayloadThatArrivesTooSlowlyGetsAStatusThatBotocoreRetries(t *testing.T) {
	response := httptest.NewRecorder()
	writeError(response, problem.New(http.StatusRequestTimeout, "the event did not arrive"))
	assert.Equal(t, http.StatusInternalServerError, response.Code)
	assert.Equal(t, "RequestTimeoutException", response.Header().Get("X-Amzn-Errortype"))
}
