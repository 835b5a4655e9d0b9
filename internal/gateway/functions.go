package gateway

import (
	"context"
	"encoding/hex"
	"net/http"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/origin"
	"github.com/burst-runtime/burst/internal/frontend/problem"
	"github.com/burst-runtime/burst/internal/wire"
)

func (g *Gateway) listVersions(_ http.ResponseWriter, r *http.Request) (any, error) {
	list, err := g.catalog.ListVersions(r.Context(), &wire.VersionKey{Function: r.PathValue("function")})
	if err != nil {
		return nil, err
	}
	versions := describeVersions(list)
	if r.PathValue("function") != "" && r.URL.Query().Get("activity") == "true" {
		g.addVersionActivity(r.Context(), versions)
	}
	if list.PreviousConfig != nil {
		versions[0].PreviousConfig = new(describeConfig(list.PreviousConfig))
	}
	return versions, nil
}

func describeVersions(list *wire.VersionList) []api.Version {
	versions := make([]api.Version, len(list.Versions))
	for index, version := range list.Versions {
		versions[index] = describeVersion(version)
		describeRouting(&versions[index], list.Routings[version.Function], index == 0 || version.Function != list.Versions[index-1].Function)
	}
	return versions
}

func (g *Gateway) getVersion(_ http.ResponseWriter, r *http.Request) (any, error) {
	version, err := callOnVersion(r, r.PathValue("version"), g.catalog.GetVersion)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), inspectTimeout)
	defer cancel()
	readBytes, err := origin.GetReadBytes(ctx, g.Endpoint, g.Router, chunk.Hash(version.Manifest))
	description := describeVersion(version)
	description.OriginReadBytes = &readBytes
	return description, err
}

func (g *Gateway) rollBack(_ http.ResponseWriter, r *http.Request) (any, error) {
	var request api.RollbackRequest
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	var replacedManifest []byte
	if request.ExpectedVersion != "" {
		var err error
		if replacedManifest, err = hex.DecodeString(request.ExpectedVersion); err != nil {
			return nil, problem.New(http.StatusBadRequest, "expected_version is %.80q, expected a version ID", request.ExpectedVersion)
		}
	} else if r.Header.Get(api.HeaderChangeID) == "" {
		return nil, problem.New(http.StatusBadRequest, "a delayed rollback could undo a later deploy, so it needs %s from POST /v1/changes, "+
			"or the current version as expected_version", api.HeaderChangeID)
	}
	version, err := callOnVersion(r, request.Version, func(ctx context.Context, key *wire.VersionKey, options ...grpc.CallOption) (*wire.Version, error) {
		key.ReplacedManifest = replacedManifest
		return g.catalog.Rollback(ctx, key, options...)
	})
	if err != nil {
		return nil, err
	}
	return describeVersion(version), nil
}

func (g *Gateway) deleteFunction(_ http.ResponseWriter, r *http.Request) (any, error) {
	return g.catalog.DeleteFunction(r.Context(), &wire.VersionKey{Function: r.PathValue("function")})
}

func (g *Gateway) prewarm(_ http.ResponseWriter, r *http.Request) (any, error) {
	request := api.PrewarmRequest{HoldMs: uint32(api.DefaultPrewarmHold.Milliseconds())}
	if err := readJSON(r, maxJSONBytes, &request); err != nil {
		return nil, err
	}
	command := &wire.PrewarmRequest{Function: r.PathValue("function"), Concurrency: request.Concurrency, HoldMs: request.HoldMs}
	if !request.At.IsZero() {
		command.AtUnixMs = request.At.UnixMilli()
	}
	response, err := g.catalog.Prewarm(r.Context(), command)
	return api.PrewarmResult{Scheduled: response.GetScheduled(), Sandboxes: response.GetSandboxCount(), Hosts: response.GetHostCount()}, err
}

// callOnVersion passes call a version of the function in the path of r. versionID may be empty.
func callOnVersion(r *http.Request, versionID string, call func(context.Context, *wire.VersionKey, ...grpc.CallOption) (*wire.Version, error)) (*wire.Version, error) {
	key := &wire.VersionKey{Function: r.PathValue("function")}
	if versionID != "" {
		hash, err := chunk.ParseHash(versionID)
		if err != nil {
			return nil, problem.New(http.StatusNotFound, "function %q has no version %.80q; a version ID has 64 hexadecimal digits", key.Function, versionID)
		}
		key.Manifest = hash[:]
	}
	return call(r.Context(), key)
}
