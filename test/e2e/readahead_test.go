package e2e

import (
	"bytes"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// A body that stays unread holds the receive window of its connection, and so the invocations that a proxy sends on it.
func TestDeployBodyIsReadWhileTheCatalogIsDown(t *testing.T) {
	c := startCluster(t, localcluster.Options{Hosts: 1})
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	require.NoError(t, form.WriteField(api.PartSpec, `{"runtime": "python", "handler": "app.handler"}`))
	part, err := form.CreateFormField(api.PartBundle)
	require.NoError(t, err)
	data := make([]byte, 7e6)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	directory := writeFiles(t, map[string]string{"app.py": "def handler(event, context):\n    return len(open('data', 'rb').read())\n", "data": string(data)})
	require.NoError(t, bundle.Write(t.Context(), part, bundle.Options{Path: directory, Runtime: api.RuntimePython, Handler: "app.handler"}))
	require.NoError(t, form.Close())

	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, c.ClientConfig().Endpoints[0]+"/v1/functions/large/versions", reader)
	require.NoError(t, err)
	_, change := c.sendRequest(t, http.MethodPost, "/v1/changes", http.Header{"Authorization": {"Bearer " + c.ClientConfig().Token}}, "")
	request.Header.Set(api.HeaderChangeID, strconv.FormatUint(decodeJSON[api.Change](t, change).ID, 10))
	request.Header.Set("Authorization", "Bearer "+c.ClientConfig().Token)
	request.Header.Set("Content-Type", form.FormDataContentType())
	for _, store := range c.NodeNames(api.RoleStore) {
		applyFaults(t, store, c.Pause)
	}
	statuses := make(chan int, 1)
	go func() {
		defer close(statuses)
		if response, err := transport.RoundTrip(request); err == nil {
			_ = response.Body.Close()
			statuses <- response.StatusCode
		}
	}()
	// Without the catalog, the gateway would read this much only to discard it with a 503.
	_, err = io.CopyN(writer, &body, 5<<20)
	for _, store := range c.NodeNames(api.RoleStore) {
		applyFaults(t, store, c.Resume)
	}
	require.NoError(t, err)
	_, err = io.Copy(writer, &body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.Equal(t, http.StatusCreated, <-statuses)
	require.Equal(t, "7000000", string(c.invoke(t, "large", "id", "{}").Body))
}
