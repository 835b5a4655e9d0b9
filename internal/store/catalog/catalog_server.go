package catalog

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxVersionBytes is twice what the limits of the single settings allow. A version is copied into every record and placement.
const maxVersionBytes = 64 << 10

func (s server) BeginDeploy(ctx context.Context, request *wire.BeginDeployRequest) (*wire.DeployIntent, error) {
	if request.Function == "" {
		return nil, status.Error(codes.InvalidArgument, "begin deploy: function name is empty")
	}
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_BeginDeploy{BeginDeploy: request}}
	result, err := s.commitFunctionChange(ctx, request.Function, command)
	return &wire.DeployIntent{Id: result.intentID, DeployedVersion: result.version}, err
}

func (s server) CommitDeploy(ctx context.Context, request *wire.CommitDeployRequest) (*wire.Version, error) {
	if _, err := chunk.HashFromBytes(request.Version.GetManifest()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "commit deploy: manifest: %v", err)
	}
	if byteCount := proto.Size(request.Version); byteCount > maxVersionBytes {
		return nil, status.Errorf(codes.InvalidArgument, "commit deploy: the version's description has %d bytes, above the limit of %d", byteCount, maxVersionBytes)
	}
	l, err := s.getLeader()
	if err != nil {
		return nil, err
	}
	result, err := l.commitUploadedVersion(ctx, request)
	if err != nil {
		return nil, err
	}
	return result.version, l.waitForPropagation(ctx, request.Version.Function, result.sequence)
}

func (s server) AbortDeploy(ctx context.Context, intent *wire.DeployIntent) (*wire.Empty, error) {
	_, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_DeleteIntent{DeleteIntent: intent}})
	return &wire.Empty{}, err
}

func (s server) RenewIntent(ctx context.Context, intent *wire.DeployIntent) (*wire.Empty, error) {
	_, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_RenewIntent{RenewIntent: intent}})
	return &wire.Empty{}, err
}

func (s server) Rollback(ctx context.Context, key *wire.VersionKey) (*wire.Version, error) {
	result, err := s.commitFunctionChange(ctx, key.Function, &wire.CatalogCommand{Operation: &wire.CatalogCommand_Rollback{Rollback: key}})
	return result.version, err
}

func (s server) DeleteFunction(ctx context.Context, key *wire.VersionKey) (*wire.Empty, error) {
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_DeleteFunction{DeleteFunction: key}}
	_, err := s.commitFunctionChange(ctx, key.Function, command)
	return &wire.Empty{}, err
}

func (s server) GetVersion(ctx context.Context, key *wire.VersionKey) (version *wire.Version, err error) {
	err = s.readLatestState(ctx, func(state *state) (err error) {
		version, err = state.getVersionLocked(key)
		return err
	})
	return version, err
}

func (s server) ListVersions(ctx context.Context, key *wire.VersionKey) (*wire.VersionList, error) {
	list := &wire.VersionList{Routings: map[string]*wire.FunctionRouting{}}
	return list, s.readLatestState(ctx, func(state *state) error {
		if key.Function != "" {
			function, _, err := state.findVersionLocked(&wire.VersionKey{Function: key.Function})
			list.Versions, list.PreviousConfig, list.Labels = function.GetVersions(), function.GetPreviousConfig(), function.GetLabels()
			list.Routings[key.Function], list.Revision = buildRouting(function), computeRevision(function)
			return err
		}
		for _, name := range slices.Sorted(maps.Keys(state.functions.rows)) {
			if versions := state.functions.rows[name].Versions; len(versions) > 0 {
				list.Versions, list.Routings[name] = append(list.Versions, versions[0]), buildRouting(state.functions.rows[name])
			}
		}
		return nil
	})
}
