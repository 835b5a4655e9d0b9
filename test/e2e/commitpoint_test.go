package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// beginChange returns the headers of a change whose ID was issued to token.
func (c *testCluster) beginChange(t *testing.T, token string) http.Header {
	header := newHeader("Authorization", "Bearer "+token)
	_, body := c.sendRequest(t, http.MethodPost, "/v1/changes", header, "")
	header.Set(api.HeaderChangeID, fmt.Sprint(decodeJSON[api.Change](t, body).ID))
	return header
}

// requireStatus sends a request of the form "METHOD PATH BODY", and returns the response's body.
func (c *testCluster) requireStatus(t *testing.T, expectedStatus int, header http.Header, request string) string {
	t.Helper()
	parts := append(strings.SplitN(request, " ", 3), "")
	response, body := c.sendRequest(t, parts[0], parts[1], header, parts[2])
	require.Equal(t, expectedStatus, response.StatusCode, "%s: %s", request, body)
	return body
}

func TestRefusedDrainRemovesNoStore(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 2})
	admin := c.ClientConfig().Token
	const drain = `PUT /v1/nodes/store-0/draining {"draining":true}`
	tooEarly := c.beginChange(t, admin)
	c.requireStatus(t, http.StatusConflict, tooEarly, drain)
	c.startExtraStore(t, "store-3")
	c.waitForStatus(t, func(status api.Status) bool {
		return status.FullyReplicated && slices.ContainsFunc(status.Nodes, func(node api.Node) bool { return node.Name == "store-3" })
	})
	c.requireStatus(t, http.StatusConflict, tooEarly, drain)

	delayed := c.beginChange(t, admin)
	require.NoError(t, c.client.SetDraining(t.Context(), "store-0", false))
	require.Contains(t, c.requireStatus(t, http.StatusConflict, delayed, drain), "superseded")

	// An undo succeeds only for an active store, and only one of four stores can be drained.
	require.NoError(t, c.client.SetDraining(t.Context(), "store-0", false))
	require.NoError(t, c.client.SetDraining(t.Context(), "store-1", true))
	require.Contains(t, c.requireStatus(t, http.StatusConflict, nil, drain), "start another store first")
}

func TestChangeIsCheckedAtItsCommitPoint(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	admin, deployment := c.ClientConfig().Token, newPythonDeployment(t, "own", echoSource)
	c.deploy(t, deployment)
	createToken := func(t *testing.T) api.Token {
		return decodeJSON[api.Token](t, c.requireStatus(t, http.StatusCreated, nil, `POST /v1/tokens {"functions":["own"],"scopes":["deploy"]}`))
	}
	const update = `PATCH /v1/functions/own {"env":{"A":"1"}}`

	t.Run("a refusal is final", func(t *testing.T) {
		unknown, malformed := c.beginChange(t, admin), c.beginChange(t, admin)
		c.requireStatus(t, http.StatusBadRequest, malformed, "PATCH /v1/functions/own {")
		c.requireStatus(t, http.StatusBadRequest, malformed, update)
		c.requireStatus(t, http.StatusNotFound, unknown, strings.Replace(update, "own", "other", 1))
		c.deployPython(t, "other", echoSource)
		c.requireStatus(t, http.StatusNotFound, unknown, strings.Replace(update, "own", "other", 1))

		failed := c.beginChange(t, admin)
		c.requireStatus(t, http.StatusBadRequest, failed, `PATCH /v1/functions/own {"handler":"app.absent"}`)
		c.requireStatus(t, http.StatusBadRequest, failed, update)
		require.Len(t, c.listVersionIDs(t, "own"), 1)
	})

	t.Run("an interrupted upload is no refusal", func(t *testing.T) {
		header := c.beginChange(t, admin)
		conn, err := net.Dial("tcp", strings.TrimPrefix(c.ClientConfig().Endpoints[0], "http://"))
		require.NoError(t, err)
		defer conn.Close()
		_, err = fmt.Fprintf(conn, "PATCH /v1/functions/own HTTP/1.1\r\nHost: burst\r\nAuthorization: Bearer %s\r\n%s: %s\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\ndamaged\r\n",
			admin, api.HeaderChangeID, header.Get(api.HeaderChangeID))
		require.NoError(t, err)
		response, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Contains(t, string(response), "408 Request Timeout")
		c.requireStatus(t, http.StatusCreated, header, update)
	})

	t.Run("a change ID belongs to one token", func(t *testing.T) {
		token := createToken(t)
		used, open := c.beginChange(t, admin), c.beginChange(t, admin)
		const prewarm = `POST /v1/functions/NAME/prewarm {"concurrency":0}`
		c.requireStatus(t, http.StatusNotFound, used, strings.Replace(prewarm, "NAME", "secret", 1))
		for _, header := range []http.Header{used, open} {
			foreign := newHeader("Authorization", "Bearer "+token.Secret, api.HeaderChangeID, header.Get(api.HeaderChangeID))
			require.NotContains(t, c.requireStatus(t, http.StatusBadRequest, foreign, strings.Replace(prewarm, "NAME", "own", 1)), "secret")
		}
		c.requireStatus(t, http.StatusOK, open, strings.Replace(prewarm, "NAME", "own", 1))
		c.requireStatus(t, http.StatusOK, c.beginChange(t, token.Secret), strings.Replace(prewarm, "NAME", "own", 1))
	})

	t.Run("a token is revoked during its deploy", func(t *testing.T) {
		token, expected := createToken(t), c.listVersionIDs(t, "own")
		transport := &lossyTransport{failureCount: 10}
		_, err := c.newLossyClient(t, transport).Deploy(t.Context(), deployment)
		require.Error(t, err)
		var revokeErr error
		// The gateway sends 100 Continue after it has checked the token, and the upload waits for this callback.
		trace := &httptrace.ClientTrace{Got100Continue: func() { revokeErr = c.client.RevokeToken(t.Context(), token.ID) }}
		request := transport.copyRequest(httptrace.WithClientTrace(t.Context(), trace), bytes.NewReader(transport.body))
		request.Header.Del(api.HeaderChangeID)
		request.Header.Set("Authorization", "Bearer "+token.Secret)
		request.Header.Set("Expect", "100-continue")
		response, err := (&http.Transport{ExpectContinueTimeout: time.Hour, DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, revokeErr)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusUnauthorized, response.StatusCode)
		require.Equal(t, expected, c.listVersionIDs(t, "own"))
	})
}
