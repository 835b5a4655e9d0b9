package logexport

import (
	"bytes"
	"encoding/pem"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

// exportLine exports one line with the settings in the environment, and returns all that the process logged.
func exportLine(t *testing.T) (e *Exporter, logged string) {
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
	return e, output.String()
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
		_, output := exportLine(t)
		require.Contains(t, output, "log export failed")
		require.NotContains(t, output, "hunter")
		require.Equal(t, "hunter2", <-keys)
	}
}

func TestCollectorWarningDropsNothingAndPlainHTTPIgnoresCertificates(t *testing.T) {
	collector := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/x-protobuf")
		_, _ = w.Write([]byte("\x0a\x06\x12\x04slow")) // partial_success { error_message: "slow" }
	}))
	defer collector.Close()
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", collector.URL)
	t.Setenv("OTEL_EXPORTER_OTLP_CERTIFICATE", writeCertificate(t))
	e, output := exportLine(t)
	require.Contains(t, output, "slow")
	require.Equal(t, []float64{1, 0}, []float64{testutil.ToFloat64(e.exportedLines), testutil.ToFloat64(e.rejectedLines)})
}

func writeCertificate(t *testing.T) string {
	secure := httptest.NewTLSServer(nil)
	secure.Close()
	certificatePath := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw}), 0o600))
	return certificatePath
}
