package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/wire"
)

// updateFunction deploys testFunction with the settings that change sets, and waits until every shard has them.
func (w *world) updateFunction(change func(*wire.FunctionConfig)) {
	version := buildVersion(testFunction, w.checker.deployedGenerations[testFunction]+1, 0)
	change(version.Config)
	w.deployVersion(version)
	w.advanceTime(decisionLimit)
}

// countErrors returns the number of requests with each saved function error. It fails if one has no result.
func (w *world) countErrors(requests []*simRequest) map[string]int {
	counts := map[string]int{}
	for _, request := range requests {
		result := w.checker.histories[request.key].result
		require.NotNil(w.t, result, request.key)
		counts[result.State.Result.FunctionError]++
	}
	return counts
}

func TestWaitingRequestRunsOnlyIfItsURLStillAdmitsIt(t *testing.T) {
	t.Parallel()
	const requestCount = 40
	const anonymous, authenticated = wire.CallerKind_CALLER_KIND_ANONYMOUS_URL, wire.CallerKind_CALLER_KIND_AUTHENTICATED_URL
	for name, test := range map[string]struct {
		clusterVersion uint32
		kind           wire.CallerKind
		url            *wire.FunctionURL
		expectedError  string
	}{
		"anonymous, closed":        {clusterversion.V8, anonymous, nil, CancelledError},
		"anonymous, private":       {clusterversion.V8, anonymous, &wire.FunctionURL{}, CancelledError},
		"anonymous, in an upgrade": {clusterversion.V7, anonymous, &wire.FunctionURL{}, CancelledError},
		"anonymous, public":        {clusterversion.V8, anonymous, &wire.FunctionURL{IsPublic: true}, ""},
		"authenticated, closed":    {clusterversion.V8, authenticated, nil, CancelledError},
		"authenticated, private":   {clusterversion.V8, authenticated, &wire.FunctionURL{}, ""},
		"API, closed":              {clusterversion.V8, wire.CallerKind_CALLER_KIND_UNSPECIFIED, nil, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := newQuietWorld(t, worldConfig{shardCount: 3, hostCount: 1, slotCount: 4}, 0, time.Millisecond)
			setURL := func(url *wire.FunctionURL) {
				w.updateFunction(func(config *wire.FunctionConfig) {
					config.MaxConcurrency, config.QueueTimeoutMs, config.Url = 2, 60_000, url
				})
			}
			w.clusterVersion = test.clusterVersion
			setURL(&wire.FunctionURL{IsPublic: true})
			w.fillCap(10 * time.Second)
			w.fillCap(10 * time.Second)
			w.callerKind = test.kind
			requests := w.submitEvents(requestCount, smallEvent)
			w.advanceTime(time.Second)
			setURL(test.url)
			if w.advanceTime(time.Second); test.expectedError == "" { // A client that is not admitted does not wait for a permit.
				w.advanceTime(20 * time.Second)
			}
			require.Equal(t, map[string]int{test.expectedError: requestCount}, w.countErrors(requests))
		})
	}
}
