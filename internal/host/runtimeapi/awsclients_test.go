package runtimeapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/knownfailure"
)

// deliverEmptyEvent returns what a runtime client receives for an invocation without an event.
func deliverEmptyEvent(t *testing.T, id string) (http.Header, string) {
	session := newSession(t)
	client := connectClient(t, session.Serve)
	client.poll(InvocationNext)
	startInvoke(t.Context(), session, Invocation{ID: id, Timeout: testTimeout})
	return client.receive(http.StatusOK)
}

func TestRequestIDCanStandInAURLUnescaped(t *testing.T) {
	header, _ := deliverEmptyEvent(t, `CORP\ada`)
	knownfailure.Expect(t, "AWS's Ruby and .NET clients cannot post the result of an ID that is invalid in a URL", func(t require.TestingT) {
		require.NotContains(t, header.Get("Lambda-Runtime-Aws-Request-Id"), `\`)
	})
}

func TestEmptyEventArrivesAsAnEmptyObject(t *testing.T) {
	_, event := deliverEmptyEvent(t, "id")
	require.Equal(t, "{}", event)
}
