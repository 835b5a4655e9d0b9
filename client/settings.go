package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"

	"github.com/burst-runtime/burst/api"
)

// Update changes the settings that request names. If any affects the snapshot, it builds a new version from the current package.
// It returns as Deploy does, and fails with status 409 if another version has become current meanwhile.
func (c *Client) Update(ctx context.Context, function string, request api.UpdateRequest) (version api.Version, err error) {
	body, err := json.Marshal(request)
	if err := errors.Join(err, api.ValidateFunctionName(function), request.Validate()); err != nil {
		return api.Version{}, err
	}
	err = c.retryDeploy(ctx, func(tries *change, endpoint string) error {
		response, err := tries.send(ctx, http.MethodPatch, endpoint, formatFunctionPath(function), nil, bytes.NewReader(body))
		if err == nil {
			err = decodeResponse(response, &version)
		}
		return err
	})
	return version, err
}

// CompareSettings lists the settings that change from one retained version to another.
func (c *Client) CompareSettings(ctx context.Context, function, fromVersionID, toVersionID string) (diff api.SettingsDiff, err error) {
	path := formatFunctionPath(function) + "/versions/" + url.PathEscape(toVersionID) + "/diff?from=" + url.QueryEscape(fromVersionID)
	err = c.callJSON(ctx, http.MethodGet, path, nil, &diff)
	return diff, err
}
