package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/burst-runtime/burst/api"
)

// GetStatus describes the cluster.
func (c *Client) GetStatus(ctx context.Context) (status api.Status, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

// ListFunctions returns the current version of every function.
func (c *Client) ListFunctions(ctx context.Context) (versions []api.Version, err error) {
	err = c.callJSON(ctx, http.MethodGet, "/v1/functions", nil, &versions)
	return versions, err
}

// ListVersions returns a function's retained versions, the current one first.
func (c *Client) ListVersions(ctx context.Context, function string) (versions []api.Version, err error) {
	err = c.callJSON(ctx, http.MethodGet, formatFunctionPath(function)+"/versions", nil, &versions)
	return versions, err
}

// GetVersion returns one version, with its origin reads.
func (c *Client) GetVersion(ctx context.Context, function, versionID string) (version api.Version, err error) {
	err = c.callJSON(ctx, http.MethodGet, formatFunctionPath(function)+"/versions/"+url.PathEscape(versionID), nil, &version)
	return version, err
}

// Rollback makes a retained version current. An empty versionID undoes the last deploy, update or rollback.
func (c *Client) Rollback(ctx context.Context, function, versionID string) (version api.Version, err error) {
	err = c.callJSON(ctx, http.MethodPost, formatFunctionPath(function)+"/rollback", api.RollbackRequest{Version: versionID}, &version)
	return version, err
}

// DeleteFunction removes a function. Its queued invocations are cancelled, the other accepted ones finish, and its results stay readable.
func (c *Client) DeleteFunction(ctx context.Context, function string) error {
	return c.callJSON(ctx, http.MethodDelete, formatFunctionPath(function), nil, nil)
}

// SetDraining starts or stops moving work away from a node. It never declares the disk of a store lost.
func (c *Client) SetDraining(ctx context.Context, node string, draining bool) error {
	return c.callJSON(ctx, http.MethodPut, formatDrainingPath(node), api.DrainRequest{Draining: draining}, nil)
}

// DrainLostStore drains a node and, if it is a store that is down, declares its disk lost: the other stores stop waiting for it,
// and writes that only it has are lost.
func (c *Client) DrainLostStore(ctx context.Context, node string) error {
	if err := c.callJSON(ctx, http.MethodPost, "/v1/nodes/"+url.PathEscape(node)+diskLostSuffix, nil, nil); err != nil {
		return err
	}
	return c.callJSON(ctx, http.MethodPut, formatDrainingPath(node)+"?disk_lost=true", api.DrainRequest{Draining: true}, nil)
}

// diskLostSuffix ends a path that takes no change ID, because the catalog may be waiting for the lost store.
const diskLostSuffix = "/disk-lost"

func formatDrainingPath(node string) string {
	return "/v1/nodes/" + url.PathEscape(node) + "/draining"
}

// ForgetNode stops listing a host, scheduler or gateway that is down for good.
func (c *Client) ForgetNode(ctx context.Context, node string) error {
	return c.callJSON(ctx, http.MethodDelete, "/v1/nodes/"+url.PathEscape(node), nil, nil)
}

// finalizePath takes no change ID, because no later request can undo it.
const finalizePath = "/v1/finalize"

// FinalizeUpgrade enables the formats of the release that all nodes run, after which none can be rolled back.
func (c *Client) FinalizeUpgrade(ctx context.Context) (result api.Finalization, err error) {
	err = c.callJSON(ctx, http.MethodPost, finalizePath, nil, &result)
	return result, err
}

// Prewarm readies idle sandboxes of a function, now or at a later time.
func (c *Client) Prewarm(ctx context.Context, function string, request api.PrewarmRequest) (result api.PrewarmResult, err error) {
	err = c.callJSON(ctx, http.MethodPost, formatFunctionPath(function)+"/prewarm", request, &result)
	return result, err
}
