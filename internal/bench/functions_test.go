package bench

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
)

func TestDeployGoesOnWhileAPassMakesProgress(t *testing.T) {
	const versionCount = 3
	for name, test := range map[string]struct {
		isFailing     func(requestIndex int) bool
		expectedCount int
	}{
		"every other deploy fails": {func(requestIndex int) bool { return requestIndex%2 == 1 }, versionCount},
		"all but the first fail":   {func(requestIndex int) bool { return requestIndex > 0 }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var mu sync.Mutex
			deployed, requestCount := []api.Version{}, 0
			routes := http.NewServeMux()
			routes.HandleFunc("POST /v1/changes", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(api.Change{ID: 1}) })
			routes.HandleFunc("GET /v1/runtimes", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode([]api.Runtime{}) })
			routes.HandleFunc("GET /v1/functions", func(w http.ResponseWriter, _ *http.Request) {
				mu.Lock()
				defer mu.Unlock()
				_ = json.NewEncoder(w).Encode(deployed)
			})
			routes.HandleFunc("POST /v1/functions/{function}/versions", func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				mu.Lock()
				defer mu.Unlock()
				if requestCount++; test.isFailing(requestCount - 1) {
					w.WriteHeader(http.StatusInternalServerError)
					return
				}
				deployed = append(deployed, api.Version{Function: r.PathValue("function"), Version: "v1"})
				w.Header().Set(api.HeaderChangeID, r.Header.Get(api.HeaderChangeID))
				_ = json.NewEncoder(w).Encode(deployed[len(deployed)-1])
			})
			server := httptest.NewUnstartedServer(routes)
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			defer server.Close()

			settings := GetProfile(report.ProfileOnsale).Settings
			settings.Functions, settings.VersionCount = []string{"cards"}, versionCount
			err := Deploy(t.Context(), Options{Settings: settings, Gateways: []string{server.URL}, Part: 1, PartCount: 1, Progress: io.Discard}, 1)
			require.Equal(t, test.expectedCount < versionCount, err != nil, "error: %v", err)
			require.Len(t, deployed, test.expectedCount)
		})
	}
}
