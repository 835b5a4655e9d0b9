package ociimage

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
)

func TestSilentRegistryIsATemporaryFailure(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	response, err := newTransport(100 * time.Millisecond).RoundTrip(request)
	if err == nil { // On a busy machine, the header may be late too.
		defer response.Body.Close()
		_, err = io.ReadAll(response.Body)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	var invalid *bundle.InvalidError
	require.NotErrorAs(t, classifyError("shop:1", err), &invalid)
}
