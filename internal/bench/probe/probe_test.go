package probe

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This gateway sends no Burst-Read-Time, as those of earlier releases do not.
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
	require.GreaterOrEqual(t, response.Decision, pause)
}

// Gateways with unrelated, drifting clocks share one address, and the client is often descheduled around its write.
func TestMeasuredWaitIsNeverTooLong(t *testing.T) {
	const networkDelay, tolerance = 80 * time.Millisecond, 10 * time.Millisecond
	random, origin, clocks := rand.New(rand.NewPCG(1, 1)), time.Now(), readClocks{byID: map[string]*readClock{}}
	drawDelay := func() time.Duration { return time.Duration(random.IntN(4) / 3 * random.IntN(int(time.Second))) }
	for index := range 20000 {
		gateway, startTime := random.IntN(3), time.Duration(index)*100*time.Millisecond
		delayBeforeWrite, delayAfterWrite, expected := drawDelay(), drawDelay(), drawDelay()
		readTime := startTime + delayBeforeWrite + networkDelay + expected
		readTime += time.Duration(gateway)*time.Hour + readTime/1e6*time.Duration(gateway-1)*(maxClockDriftPPM-10)
		wait, isMeasured := clocks.measureWait(fmt.Sprintf("%d:%d", gateway, readTime), origin.Add(startTime), origin.Add(startTime+delayBeforeWrite+delayAfterWrite))
		require.True(t, isMeasured)
		require.LessOrEqual(t, wait, expected+time.Millisecond)
		if index > 100 && delayAfterWrite == 0 {
			require.GreaterOrEqual(t, wait, expected-tolerance)
		}
	}
}
