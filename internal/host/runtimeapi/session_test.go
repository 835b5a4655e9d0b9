package runtimeapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testTimeout = time.Minute

// runtimeClient plays the process's side of one connection.
type runtimeClient struct {
	t      *testing.T
	conn   net.Conn
	reader *bufio.Reader
}

func newSession(t *testing.T) *Session {
	session := NewSession()
	t.Cleanup(func() { session.Fail(errors.New("test ended")) })
	return session
}

func connectClient(t *testing.T, attach func(net.Conn)) *runtimeClient {
	clientEnd, serverEnd := net.Pipe()
	t.Cleanup(func() { clientEnd.Close() })
	attach(serverEnd)
	return &runtimeClient{t: t, conn: clientEnd, reader: bufio.NewReader(clientEnd)}
}

func (c *runtimeClient) send(method, path, body string) {
	fmt.Fprintf(c.conn, "%s %s%s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", method, pathPrefix, path, len(body), body)
}

func (c *runtimeClient) poll(endpoint Endpoint) { c.send(http.MethodGet, string(endpoint), "") }

func (c *runtimeClient) receive(expectedStatus int) (http.Header, string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, expectedStatus, response.StatusCode, "%s", body)
	return response.Header, string(body)
}

func (c *runtimeClient) post(path, body string, expectedStatus int) {
	c.t.Helper()
	c.send(http.MethodPost, path, body)
	c.receive(expectedStatus)
}

// startInvoke returns a function that waits for the outcome.
func startInvoke(ctx context.Context, session *Session, invocation Invocation) func() (Result, error) {
	var result Result
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = session.Invoke(ctx, invocation)
	}()
	return func() (Result, error) {
		<-done
		return result, err
	}
}

// startRun returns a restored copy that has just received invocation "id".
func startRun(t *testing.T, invocation Invocation) (*Session, *runtimeClient, func() (Result, error)) {
	session := newSession(t)
	client := connectClient(t, func(conn net.Conn) { session.Resume(Poll{Endpoint: InvocationNext, Conn: conn}) })
	invocation.ID, invocation.Timeout = "id", testTimeout
	wait := startInvoke(t.Context(), session, invocation)
	client.receive(http.StatusOK)
	return session, client, wait
}

func TestSnapshotPointIsTheFirstPoll(t *testing.T) {
	for _, endpoint := range []Endpoint{InvocationNext, RestoreNext} {
		session := newSession(t)
		connectClient(t, session.Serve)
		var held net.Conn
		connectClient(t, func(conn net.Conn) { held = conn; session.Serve(conn) }).poll(endpoint)

		poll, err := session.WaitInitialized(t.Context())
		require.NoError(t, err)
		assert.Equal(t, endpoint, poll.Endpoint)
		assert.Same(t, held, poll.Conn)
	}
}

func TestRestoredCopyRunsHooksThenServesEvents(t *testing.T) {
	session := newSession(t)
	client := connectClient(t, func(conn net.Conn) { go session.Resume(Poll{Endpoint: RestoreNext, Conn: conn}) })
	client.receive(http.StatusOK)
	client.poll(InvocationNext)

	for _, id := range []string{"first", `with/slash"`} {
		wait := startInvoke(t.Context(), session, Invocation{ID: id, Event: []byte("event"), Timeout: testTimeout, ClientContext: "{\r\nA: b}"})
		header, event := client.receive(http.StatusOK)
		assert.Equal(t, "event", event)
		assert.Equal(t, id, header.Get("Lambda-Runtime-Aws-Request-Id"))
		assert.Equal(t, "{  A: b}", header.Get("Lambda-Runtime-Client-Context"))
		assert.NotEmpty(t, header.Get("Lambda-Runtime-Deadline-Ms"))

		client.post("/invocation/other/response", "wrong", http.StatusBadRequest)
		client.poll(InvocationNext)
		client.receive(http.StatusForbidden)
		client.post("/invocation/"+strings.ReplaceAll(id, `"`, "%22")+"/response", "answer", http.StatusAccepted)
		client.post("/invocation/"+id+"/response", "second answer", http.StatusForbidden)
		client.poll(InvocationNext)

		result, err := wait()
		require.NoError(t, err)
		assert.Equal(t, Result{Body: []byte("answer"), DeliveredAt: result.DeliveredAt, EnteredAt: result.EnteredAt, Reusable: true}, result)
	}
}

func TestPostedErrorsBecomeFunctionErrors(t *testing.T) {
	for body, expectedType := range map[string]string{
		`{"errorType":"KeyError"}`:     "KeyError",
		`{"errorType":"A\r\nB\u00e9"}`: "AB",
		`not JSON`:                     "Unhandled",
	} {
		_, client, wait := startRun(t, Invocation{})
		client.post("/invocation/id/error", body, http.StatusAccepted)
		client.poll(InvocationNext)
		result, err := wait()
		require.NoError(t, err)
		assert.Equal(t, expectedType, result.FunctionError)
		assert.Equal(t, body, string(result.Body))
	}
}

func TestErrorInTrailersReplacesStreamedResponse(t *testing.T) {
	_, client, wait := startRun(t, Invocation{})
	fmt.Fprintf(client.conn, "POST %s/invocation/id/response HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n0\r\n%s: Broken\r\n%s: e30=\r\n\r\n",
		pathPrefix, errorTypeHeader, errorBodyTrailer)
	client.receive(http.StatusAccepted)
	client.poll(InvocationNext)
	result, err := wait()
	require.NoError(t, err)
	assert.Equal(t, "Broken", result.FunctionError)
	assert.Equal(t, "{}", string(result.Body))
}

func TestResultSizeLimit(t *testing.T) {
	_, client, wait := startRun(t, Invocation{})
	client.post("/invocation/id/response", strings.Repeat("x", MaxResultBytes), http.StatusAccepted)
	client.poll(InvocationNext)
	result, err := wait()
	require.NoError(t, err)
	assert.Len(t, result.Body, MaxResultBytes)

	_, client, wait = startRun(t, Invocation{})
	client.post("/invocation/id/response", strings.Repeat("x", MaxResultBytes+1), http.StatusRequestEntityTooLarge)
	client.poll(InvocationNext)
	result, err = wait()
	require.NoError(t, err)
	assert.Equal(t, ErrorTypeResponseTooLarge, result.FunctionError)
	assert.True(t, result.Reusable)
}

func TestExitIsTheFunctionsFaultOnlyAfterDelivery(t *testing.T) {
	session, _, wait := startRun(t, Invocation{})
	session.ReportExit(errors.New("exit status 3"))
	result, err := wait()
	require.NoError(t, err)
	assert.Equal(t, ErrorTypeExit, result.FunctionError)
	assert.Contains(t, string(result.Body), "exit status 3")
	assert.False(t, result.Reusable)

	_, err = session.Invoke(t.Context(), Invocation{ID: "next", Timeout: testTimeout})
	assert.ErrorContains(t, err, "exit status 3")
}

func TestResultSurvivesExitBeforeNextPoll(t *testing.T) {
	session, client, wait := startRun(t, Invocation{})
	client.post("/invocation/id/response", "answer", http.StatusAccepted)
	session.ReportExit(nil)
	result, err := wait()
	require.NoError(t, err)
	assert.Equal(t, "answer", string(result.Body))
	assert.False(t, result.Reusable)
}

func TestPlatformFailureHidesLaterResultAndExit(t *testing.T) {
	session, client, wait := startRun(t, Invocation{})
	cause := errors.New("page unavailable")
	session.Fail(cause)
	client.send(http.MethodPost, "/invocation/id/response", "computed from a failed read")
	session.ReportExit(errors.New("signal: killed"))
	_, err := wait()
	assert.ErrorIs(t, err, cause)
}

func TestTimeoutExcludesStallTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 3 * testTimeout
		start := time.Now()
		_, _, wait := startRun(t, Invocation{StallTime: func() time.Duration { return time.Hour + min(time.Since(start), stall) }})
		result, err := wait()
		require.NoError(t, err)
		assert.Equal(t, ErrorTypeTimeout, result.FunctionError)
		assert.False(t, result.Reusable)
		assert.Equal(t, stall+testTimeout, time.Since(start))
	})
}

func TestTimeoutInterruptsUnreadEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := newSession(t)
		connectClient(t, func(conn net.Conn) { session.Resume(Poll{Endpoint: InvocationNext, Conn: conn}) })
		result, err := session.Invoke(t.Context(), Invocation{ID: "id", Timeout: time.Second})
		require.NoError(t, err)
		assert.Equal(t, ErrorTypeTimeout, result.FunctionError)
	})
}

func TestRestoreThatNeverPollsIsAPlatformError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := newSession(t)
		connectClient(t, func(conn net.Conn) { go session.Resume(Poll{Endpoint: RestoreNext, Conn: conn}) }).receive(http.StatusOK)
		_, err := session.Invoke(t.Context(), Invocation{ID: "id", Timeout: time.Second})
		assert.ErrorIs(t, err, errRestoreTimeout)
	})
}

func TestHookThatHangsIsAFunctionTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := newSession(t)
		client := connectClient(t, func(conn net.Conn) { go session.Resume(Poll{Endpoint: RestoreNext, Conn: conn}) })
		client.receive(http.StatusOK)
		const restoreTime = 30 * time.Second
		time.AfterFunc(restoreTime, func() { client.post("/restore/hooks", "", http.StatusAccepted) })
		startedAt := time.Now()
		result, err := session.Invoke(t.Context(), Invocation{ID: "id", Timeout: time.Second})
		require.NoError(t, err)
		assert.Equal(t, ErrorTypeTimeout, result.FunctionError)
		assert.Equal(t, restoreTime+minHookTimeout, time.Since(startedAt))
	})
}

func TestHookTimeoutExcludesStallTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := newSession(t)
		connectClient(t, func(conn net.Conn) { go session.Resume(Poll{Endpoint: RestoreNext, Conn: conn}) }).receive(http.StatusOK)
		session.ReportHooksStarted()
		const stall = 3 * restoreTimeout
		startedAt := time.Now()
		err := session.WaitIdle(t.Context(), testTimeout, func() time.Duration { return min(time.Since(startedAt), stall) })
		var initError *InitError
		require.ErrorAs(t, err, &initError)
		assert.Equal(t, ErrorTypeTimeout, initError.Type)
		assert.Equal(t, stall+testTimeout, time.Since(startedAt))
	})
}

func TestExitBeforeHooksIsAPlatformError(t *testing.T) {
	session := newSession(t)
	connectClient(t, func(conn net.Conn) { go session.Resume(Poll{Endpoint: RestoreNext, Conn: conn}) }).receive(http.StatusOK)
	session.ReportExit(errors.New("exit status 127"))
	_, err := session.Invoke(t.Context(), Invocation{ID: "id", Timeout: testTimeout})
	assert.ErrorContains(t, err, "exit status 127")
}

func TestCancelEndsInvocation(t *testing.T) {
	session := newSession(t)
	client := connectClient(t, func(conn net.Conn) { session.Resume(Poll{Endpoint: InvocationNext, Conn: conn}) })
	ctx, cancel := context.WithCancel(t.Context())
	wait := startInvoke(ctx, session, Invocation{ID: "id", Timeout: testTimeout})
	client.receive(http.StatusOK)
	cancel()
	_, err := wait()
	assert.ErrorIs(t, err, context.Canceled)
}

func TestFailedRestoreHookIsAFunctionError(t *testing.T) {
	session := newSession(t)
	client := connectClient(t, func(conn net.Conn) { go session.Resume(Poll{Endpoint: RestoreNext, Conn: conn}) })
	client.receive(http.StatusOK)
	client.send(http.MethodPost, "/restore/error", `{"errorType":"Runtime.AfterRestoreError","errorMessage":"no database"}`)
	result, err := session.Invoke(t.Context(), Invocation{ID: "id", Timeout: testTimeout})
	require.NoError(t, err)
	assert.Equal(t, "Runtime.AfterRestoreError", result.FunctionError)
	assert.Contains(t, string(result.Body), "no database")
}

func TestInitErrorCarriesBoundedLogTail(t *testing.T) {
	session := newSession(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	session.ServeLog(reader)
	output := strings.Repeat("noise\n", 100_000) + "last line"
	_, err = writer.WriteString(output)
	require.NoError(t, err)
	connectClient(t, session.Serve).send(http.MethodPost, "/init/error", `{"errorType":"ImportError","errorMessage":"no module"}`)

	_, err = session.WaitInitialized(t.Context())
	assert.Equal(t, &InitError{Type: "ImportError", Message: "no module", LogTail: []byte(output[len(output)-LogTailBytes:])}, err)
}

func TestConnectionsAreBounded(t *testing.T) {
	session := newSession(t)
	for range maxConnections {
		connectClient(t, session.Serve)
	}
	_, err := connectClient(t, session.Serve).reader.ReadByte()
	assert.ErrorIs(t, err, io.EOF)
}

// FuzzSession sends arbitrary bytes as the reply to an event. The invocation
// must end within the limits, whatever they are.
func FuzzSession(f *testing.F) {
	const next = "GET " + pathPrefix + "/invocation/next HTTP/1.1\r\n\r\n"
	for _, seed := range []string{
		"POST " + pathPrefix + "/invocation/id/response HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}" + next + next,
		"POST " + pathPrefix + "/invocation/id/error HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n" + next,
		"POST " + pathPrefix + "/invocation/id/response HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\n",
		"POST " + pathPrefix + "/init/error HTTP/1.0\r\n\r\n",
		"GET " + pathPrefix + "/restore/next HTTP/1.1\r\n\r\n\x00",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		synctest.Test(t, func(t *testing.T) {
			_, client, wait := startRun(t, Invocation{})
			go func() { _, _ = io.Copy(io.Discard, client.reader) }()
			_, _ = client.conn.Write(input)
			result, err := wait()
			require.NoError(t, err)
			assert.LessOrEqual(t, len(result.Body), MaxResultBytes)
			assert.Regexp(t, `^[ -~]{0,128}$`, result.FunctionError)
		})
	})
}
