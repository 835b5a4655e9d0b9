package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func TestCanaryListsOnlyTheSettingsThatTakeEffect(t *testing.T) {
	current := api.FunctionConfig{URL: api.URLPublic, MaxConcurrency: 50, Schedule: "* * * * *", MemoryMB: 128}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var document any = api.SettingsDiff{Changes: api.CompareSettings(api.DeploySpec{FunctionConfig: current}, api.DeploySpec{})}
		if strings.HasSuffix(r.URL.Path, "/versions") {
			document = []api.Version{{Version: "current", Config: current}}
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(document)
	}))
	defer server.Close()
	c, err := client.New(client.Config{Endpoints: []string{server.URL}, HTTPClient: server.Client()})
	require.NoError(t, err)
	for percent, expected := range map[float64]string{
		0:   `^$`,
		5:   `^These stay .*: max_concurrency, schedule, url\n\nSettings that change:\n  removed memory_mb \(was 128\)\n$`,
		100: `(?s)^\nSettings that change:.*removed max_concurrency.*removed url`,
	} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		require.Regexp(t, expected, captureOutput(reader, writer, func() {
			apply := func() (api.Version, error) { return api.Version{Version: "next"}, nil }
			require.NoError(t, runTrafficChange(t.Context(), c, "shop", percent, func(io.Writer, api.Version) {}, apply))
		}))
	}
}
