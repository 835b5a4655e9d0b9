package bench

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bench/probe"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/bench/workload"
)

// The fake cluster's clock is ahead of this machine's, and its host's clock is behind.
const (
	clusterClockOffset = time.Hour
	hostClockOffset    = 3 * time.Hour
)

// newFakeGenerator returns a generator with one arrival, whose gateway answers with the statuses in
// order. changeAnswer edits each answer.
func newFakeGenerator(t *testing.T, statuses []int, changeAnswer func(*workload.Answer)) *generator {
	oracle := workload.NewOracle(1, 1)
	var requestCount atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		clusterTime := time.Now().Add(clusterClockOffset)
		if r.URL.Path == "/healthz" {
			w.Header().Set("Burst-Time-Ns", fmt.Sprint(clusterTime.UnixNano()))
			return
		}
		w.Header().Set("Burst-Invocation-Id", r.Header.Get("Idempotency-Key"))
		w.Header().Set("Burst-Version", "v1")
		w.Header().Set("Burst-Host-Clock-Offset-Ns", fmt.Sprint(hostClockOffset.Nanoseconds()))
		w.Header().Set("Retry-After", "1")
		w.Header().Set("Retry-After-Ms", "1")
		w.WriteHeader(statuses[min(int(requestCount.Add(1)), len(statuses))-1])
		answer := oracle.ComputeAnswer(r.Header.Get("Idempotency-Key"), workload.Event{})
		answer.EnteredNs = clusterTime.Add(-hostClockOffset).UnixNano()
		changeAnswer(&answer)
		_ = json.NewEncoder(w).Encode(answer)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)

	pool, err := probe.Open(t.Context(), []string{server.URL}, "token", 1)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	g := &generator{pool: pool, targets: []*target{{name: "f", versionID: "v1", oracle: oracle}}, arrivals: []arrival{{class: report.ClassMain}}}
	g.clockOffset, _, err = pool.EstimateClockOffset(t.Context())
	require.NoError(t, err)
	g.start = time.Now()
	return g
}

func TestGeneratorClassifiesOutcomes(t *testing.T) {
	tests := map[string]struct {
		statuses      []int
		checksumError uint32
		expected      report.Outcome
	}{
		"result":                  {[]int{200}, 0, report.OutcomeCorrect},
		"result after refusals":   {[]int{429, 503, 202, 503, 200}, 0, report.OutcomeCorrect},
		"wrong checksum":          {[]int{200}, 1, report.OutcomeWrong},
		"always refused":          {[]int{429}, 0, report.OutcomeRefused},
		"unknown after accepting": {[]int{202, 404}, 0, report.OutcomeLost},
		"server error":            {[]int{429, 500}, 0, report.OutcomeUndecided},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			g := newFakeGenerator(t, test.statuses, func(answer *workload.Answer) { answer.Checksum += test.checksumError })
			g.sendAll(t.Context())
			require.Equal(t, test.expected, g.samples[0].Outcome)
			require.Equal(t, test.statuses[0], g.samples[0].FirstStatus)
		})
	}
}

func TestStartLatencyIncludesLagAndCorrectsClocks(t *testing.T) {
	const lag = 10 * time.Minute
	g := newFakeGenerator(t, []int{200}, func(*workload.Answer) {})
	g.start = g.start.Add(-lag)
	g.sendAll(t.Context())
	require.InDelta(t, lag, g.samples[0].Lag, float64(time.Minute))
	require.InDelta(t, lag, g.samples[0].Start, float64(time.Minute))
}

func TestReplayDetectsSecondRun(t *testing.T) {
	// The fake gateway stamps each answer with the current time, as a second run would.
	g := newFakeGenerator(t, []int{200}, func(*workload.Answer) {})
	g.sendAll(t.Context())
	require.Equal(t, 1, g.replayResults(t.Context()))
	require.EqualValues(t, 1, g.changedCount.Load())
}
