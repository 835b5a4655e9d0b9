package client

import (
	"context"
	"net/http"

	"github.com/burst-runtime/burst/api"
)

// Promote gives a retained version percent of the invocations without a qualifier, and makes it current with 100. It returns as Deploy does.
func (c *Client) Promote(ctx context.Context, function, versionID string, percent float64) (version api.Version, err error) {
	request := api.PromoteRequest{Version: versionID, Percent: &percent}
	if _, err = request.GetBasisPoints(); err == nil {
		err = c.callJSON(ctx, http.MethodPost, formatFunctionPath(function)+"/promote", request, &version)
	}
	return version, err
}

// SetAlias returns when new invocations of function:alias start only on the given version.
func (c *Client) SetAlias(ctx context.Context, function, alias, versionID string) (version api.Version, err error) {
	if err = api.ValidateAlias(alias); err == nil {
		err = c.callJSON(ctx, http.MethodPut, formatFunctionPath(function)+"/aliases/"+alias, api.AliasRequest{Version: versionID}, &version)
	}
	return version, err
}

// DeleteAlias also cancels the queued invocations of the alias, when they are due.
func (c *Client) DeleteAlias(ctx context.Context, function, alias string) error {
	if err := api.ValidateAlias(alias); err != nil {
		return err
	}
	return c.callJSON(ctx, http.MethodDelete, formatFunctionPath(function)+"/aliases/"+alias, nil, nil)
}

// ListVersionActivity is ListVersions with api.Version.Activity, for which it asks every store.
func (c *Client) ListVersionActivity(ctx context.Context, function string) (versions []api.Version, err error) {
	err = c.callJSON(ctx, http.MethodGet, formatFunctionPath(function)+"/versions?activity=true", nil, &versions)
	return versions, err
}
