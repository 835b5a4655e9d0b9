package client_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/client"
)

func getError[Value any](_ Value, err error) error { return err }

func newDeployment(t *testing.T) client.Deployment {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "bootstrap"), []byte("#!/bin/sh\n"), 0o755))
	return client.Deployment{Function: "f", Path: directory, DeploySpec: api.DeploySpec{FunctionConfig: api.FunctionConfig{Runtime: api.RuntimeProvided}}}
}

// callEveryMethod returns the error of each method, through a server that calls handle.
func callEveryMethod(t *testing.T, handle http.HandlerFunc) map[string]error {
	server := httptest.NewServer(handle)
	defer server.Close()
	c, err := client.New(client.Config{Endpoints: []string{server.URL}, HTTPClient: server.Client()})
	require.NoError(t, err)
	ctx, request := t.Context(), client.Request{Function: "f", ID: "order-1"}
	return map[string]error{
		"Invoke": getError(c.Invoke(ctx, request)), "Enqueue": getError(c.Enqueue(ctx, request)), "Submit": getError(c.Submit(ctx, request, 0)),
		"Get": getError(c.Get(ctx, "f", "order-1", 0)), "GetLogs": getError(c.GetLogs(ctx, "f", "order-1")), "GetEvent": getError(c.GetEvent(ctx, "f", "order-1")),
		"Replay": getError(c.Replay(ctx, "f", "order-1")), "ListInvocations": getError(c.ListInvocations(ctx, "f", client.ListOptions{})),
		"GetStatus": getError(c.GetStatus(ctx)), "ListFunctions": getError(c.ListFunctions(ctx)), "ListVersions": getError(c.ListVersions(ctx, "f")),
		"GetVersion": getError(c.GetVersion(ctx, "f", "v")), "CompareSettings": getError(c.CompareSettings(ctx, "f", "v", "w")),
		"Deploy": getError(c.Deploy(ctx, newDeployment(t))), "Update": getError(c.Update(ctx, "f", api.UpdateRequest{})),
		"Rollback": getError(c.Rollback(ctx, "f", "")), "DeleteFunction": c.DeleteFunction(ctx, "f"), "Prewarm": getError(c.Prewarm(ctx, "f", api.PrewarmRequest{})),
		"SetDraining": c.SetDraining(ctx, "n", true), "ForgetNode": c.ForgetNode(ctx, "n"), "ListTokens": getError(c.ListTokens(ctx)),
		"CreateToken": getError(c.CreateToken(ctx, api.TokenSpec{Functions: []string{"f"}, Scopes: []string{api.ScopeInvoke}})), "RevokeToken": c.RevokeToken(ctx, 1),
		"FinalizeUpgrade": getError(c.FinalizeUpgrade(ctx)),
	}
}

func TestNoMethodFollowsARedirect(t *testing.T) {
	for _, status := range []int{301, 302, 303, 307, 308} {
		var followedCount atomic.Int64
		errs := callEveryMethod(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if r.URL.Path == "/target" {
				followedCount.Add(1)
			} else {
				http.Redirect(w, r, "/target", status)
			}
		})
		for method, err := range errs {
			assert.ErrorContains(t, err, "redirects to", "%s after %d", method, status)
		}
		assert.Zero(t, followedCount.Load())
	}
}

func TestNoMethodAcceptsAnotherServersSuccess(t *testing.T) {
	for _, body := range []string{"", "<html>", "{}", "null", `{"id": 7, "state": "ok"}`, `[{"id": "7"}]`} {
		errs := callEveryMethod(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			_, _ = io.WriteString(w, body)
		})
		for method, err := range errs {
			assert.Error(t, err, "%s with the body %q", method, body)
		}
	}
}

func TestResultOfAnotherInvocationIsAnError(t *testing.T) {
	c := newClient(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.HeaderInvocationID, "order-2")
		w.Header().Set(api.HeaderVersion, "v1")
	})
	_, err := c.Invoke(t.Context(), client.Request{Function: "f", ID: "order-1"})
	require.ErrorContains(t, err, `is "order-2", expected "order-1"`)
}

func TestRollbackLeavesTheTargetToTheCatalog(t *testing.T) {
	var body []byte
	c := newFakeClient(t, func(request *http.Request) (*http.Response, error) {
		if !strings.HasSuffix(request.URL.Path, "/rollback") {
			return newResponse(request, http.StatusOK, `[{"version": "v2", "previous_config": {}}, {"version": "v1"}]`), nil
		}
		body, _ = io.ReadAll(request.Body)
		return newResponse(request, http.StatusOK, `{"version": "v2"}`), nil
	})
	_, err := c.Rollback(context.Background(), "f", "")
	require.NoError(t, err)
	require.JSONEq(t, "{}", string(body))
}
