package logexport

import (
	"bytes"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// exportLine exports one line with the settings in the environment, and returns all that the process logged.
func exportLine(t *testing.T) string {
	var output bytes.Buffer
	log.SetOutput(&output) // the destination of OpenTelemetry's default error handler
	defer log.SetOutput(os.Stderr)
	e, err := New(Config{Logger: slog.New(slog.NewTextHandler(&output, nil))})
	require.NoError(t, err)
	stop := e.Start()
	stream := openStream(e, "f")
	stream.Append([]byte("line\n"))
	stream.Close("", nil)
	stop()
	return output.String()
}

func TestCollectorCredentialsAreSentAndNeverLogged(t *testing.T) {
	keys := make(chan string, 1)
	collector := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		keys <- r.Header.Get("Api-Key")
		w.WriteHeader(http.StatusForbidden)
	}))
	defer collector.Close()
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", strings.Replace(collector.URL, "://", "://user:hunter2@", 1)+"/hunter2")
	for _, headers := range []string{"api-key=hunter2,", "api-key=hunter2,Authorization: Bearer hunter2", "a=hunter2%,api-key = hunter%32"} {
		t.Setenv("OTEL_EXPORTER_OTLP_HEADERS", headers)
		output := exportLine(t)
		require.Contains(t, output, "log export failed")
		require.NotContains(t, output, "hunter")
		require.Equal(t, "hunter2", <-keys)
	}
}
