package httpserver

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// testShedder may refuse the requests below /shed/.
type testShedder struct{}

func (testShedder) Classify(_, path string, _ func(string) string) (account string, isRefusable bool) {
	_, account, _ = strings.Cut(path, "/shed/")
	return account, true
}

func (testShedder) Refuse(_ string, getHeader func(string) string, _ time.Duration) Refusal {
	return Refusal{Status: http.StatusTooManyRequests, NamesAndValues: []string{"X-Key", getHeader("x-key")}, Body: []byte("refused")}
}

func TestOnlyALateRequestBeyondItsShareOfAStandingQueueIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, longAgo := newAdmission(), time.Now().Add(-time.Hour)
		a.maxRunnable = 2
		started := []func(){a.admit("surge", true, longAgo), a.admit("surge", true, longAgo)}
		verdicts, isRefusable := make(chan func(), 1), true
		// waitInQueue reports whether a request waited, and was admitted once the earlier ones had started.
		waitInQueue := func(arrivalTime time.Time) bool {
			go func() { verdicts <- a.admit("surge", isRefusable, arrivalTime) }()
			if synctest.Wait(); len(verdicts) > 0 {
				require.Nil(t, <-verdicts)
				return false
			}
			started[0]()
			started[0] = <-verdicts
			return started[0] != nil
		}
		for range 3 {
			require.True(t, waitInQueue(longAgo), "the queue is transient")
			time.Sleep(transientDuration / 2)
		}
		require.True(t, waitInQueue(time.Now().Add(-maxQueueDelay)))
		require.False(t, waitInQueue(longAgo))
		isRefusable = false
		require.True(t, waitInQueue(longAgo))
		isRefusable = true

		other := "other"
		for a.getIndex(other) == a.getIndex("surge") {
			other += "x"
		}
		a.admit(other, true, longAgo)()
		time.Sleep(2 * transientDuration)
		require.True(t, waitInQueue(longAgo), "the queue is new")
	})
}

// saturate makes a service behave as under a standing queue, in which no handler of account starts.
func saturate(s *service, account string) {
	s.admission.runnableCounts[s.admission.getIndex(account)], s.admission.activeCount = s.admission.maxRunnable, 1
	s.admission.queueEnd = time.Now().Add(time.Hour)
}

// lateConn claims that its bytes arrived long ago.
type lateConn struct{ net.Conn }

func (lateConn) GetArrivalTime() time.Time { return time.Now().Add(-time.Hour) }

func newPipeClient(t *testing.T, s *service) *http.Client {
	client := newClient(&httptest.Server{}, 1<<20)
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
		clientSide, serverSide := net.Pipe()
		go s.newConnection(lateConn{serverSide}, serverSide).serve(t.Context())
		return clientSide, nil
	}
	return client
}

func TestRefusalsShareAConnectionWithAdmittedRequests(t *testing.T) {
	server := startServer(t, false, waitForCancellation)
	s := &service{server: server.Config, handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), shedder: testShedder{}, admission: newAdmission()}
	client := newPipeClient(t, s)
	for _, size := range []int{0, 1, frameBytes, 2 * connectionWindowBytes} {
		s.admission.mu.Lock()
		saturate(s, "surge")
		s.admission.mu.Unlock()
		response, body, err := send(t.Context(), client, "POST", server.URL+"/shed/surge", http.Header{"X-Key": {"k"}}, strings.NewReader(strings.Repeat("x", size)))
		require.NoError(t, err)
		assert.Equal(t, []any{429, "k", "refused"}, []any{response.StatusCode, response.Header.Get("X-Key"), string(body)})
		response, _, err = send(t.Context(), client, "POST", server.URL+"/read", nil, strings.NewReader("x"))
		require.NoError(t, err)
		assert.Equal(t, http.StatusOK, response.StatusCode)
	}
}

func TestPollerGateAdmitsEveryRequestUntilItStops(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	gate, err := startPollerGate(ctx, 3)
	require.NoError(t, err)
	var requests sync.WaitGroup
	for range 30 {
		requests.Go(func() { assert.True(t, gate.admit(t.Context())) })
	}
	requests.Wait()
	require.NoError(t, gate.pipe.Close())
	for range 3 {
		require.True(t, gate.admit(t.Context()))
	}
	require.False(t, gate.admit(t.Context()))
}

func TestHandlerCountsAsQueuedUntilItsFirstWait(t *testing.T) {
	isStarted, isUnlocked := make(chan struct{}), make(chan struct{})
	s := &service{server: startServer(t, false, waitForCancellation).Config, shedder: testShedder{}, admission: newAdmission()}
	s.handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		close(isStarted)
		<-isUnlocked // stands for a contended lock
		<-r.Context().Done()
	})
	go send(t.Context(), newPipeClient(t, s), "GET", "http://a/shed/f", nil, nil) //nolint:errcheck // ends with the test
	isQueued := func() bool {
		s.admission.mu.Lock()
		defer s.admission.mu.Unlock()
		return s.admission.activeCount > 0
	}
	<-isStarted
	require.True(t, isQueued())
	close(isUnlocked)
	require.Eventually(t, func() bool { return !isQueued() }, time.Minute, time.Millisecond)
}
