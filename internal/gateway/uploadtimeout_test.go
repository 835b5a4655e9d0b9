package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledUploadTimesOut(t *testing.T) {
	readErrors := make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(&uploadBody{ReadCloser: r.Body, controller: http.NewResponseController(w), timeout: 50 * time.Millisecond})
		readErrors <- err
	}))
	defer server.Close()
	stalled, writer := io.Pipe()
	defer writer.Close()
	go func() {
		if response, err := http.Post(server.URL, "", io.MultiReader(strings.NewReader("start"), stalled)); err == nil {
			response.Body.Close()
		}
	}()
	require.ErrorIs(t, <-readErrors, os.ErrDeadlineExceeded)
}
