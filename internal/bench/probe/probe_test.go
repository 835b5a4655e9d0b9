package probe

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// The client's own time would also count the network and a generator that is short of CPU, and a request that waits for
// its result shows the client no acceptance at all.
func TestDecisionIncludesTheWaitForAPausedGateway(t *testing.T) {
	const pause = 60 * time.Millisecond
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			time.Sleep(pause)
			w.Header().Set("Burst-Accept-Latency-Ms", "1")
			w.WriteHeader(http.StatusAccepted)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	pool, err := Open(t.Context(), []string{server.URL}, "token", 1)
	require.NoError(t, err)
	defer pool.Close()

	response := pool.Submit(t.Context(), 0, Request{Function: "f", ID: "id", Event: []byte("{}")})
	require.Equal(t, http.StatusAccepted, response.Status)
	knownfailure.Expect(t, "burst bench and burst verify miss the wait for a paused gateway", func(t require.TestingT) {
		require.GreaterOrEqual(t, response.Decision, pause)
	})
}
