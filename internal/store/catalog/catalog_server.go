package catalog

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// catalogServer implements wire.CatalogServer, whose definition documents the methods.
type catalogServer struct {
	wire.UnimplementedCatalogServer
	*Service
}

func (s catalogServer) BeginDeploy(ctx context.Context, request *wire.BeginDeployRequest) (*wire.DeployIntent, error) {
	if request.Function == "" {
		return nil, status.Error(codes.InvalidArgument, "begin deploy: function name is empty")
	}
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_BeginDeploy{BeginDeploy: request}}
	result, err := s.commitFunctionChange(ctx, request.Function, command)
	return &wire.DeployIntent{Id: result.intentID, DeployedVersion: result.version}, err
}

func (s catalogServer) CommitDeploy(ctx context.Context, request *wire.CommitDeployRequest) (*wire.Version, error) {
	if _, err := chunk.HashFromBytes(request.Version.GetManifest()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "commit deploy: manifest: %v", err)
	}
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}}
	result, err := s.commitAndPropagate(ctx, request.Version.Function, command)
	return result.version, err
}

func (s catalogServer) AbortDeploy(ctx context.Context, intent *wire.DeployIntent) (*wire.Empty, error) {
	_, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_DeleteIntent{DeleteIntent: intent}})
	return &wire.Empty{}, err
}

func (s catalogServer) RenewIntent(ctx context.Context, intent *wire.DeployIntent) (*wire.Empty, error) {
	_, err := s.commit(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_RenewIntent{RenewIntent: intent}})
	return &wire.Empty{}, err
}

func (s catalogServer) Rollback(ctx context.Context, key *wire.VersionKey) (*wire.Version, error) {
	result, err := s.commitFunctionChange(ctx, key.Function, &wire.CatalogCommand{Operation: &wire.CatalogCommand_Rollback{Rollback: key}})
	return result.version, err
}

func (s catalogServer) DeleteFunction(ctx context.Context, key *wire.VersionKey) (*wire.Empty, error) {
	command := &wire.CatalogCommand{Operation: &wire.CatalogCommand_DeleteFunction{DeleteFunction: key}}
	_, err := s.commitFunctionChange(ctx, key.Function, command)
	return &wire.Empty{}, err
}

func (s catalogServer) GetVersion(ctx context.Context, key *wire.VersionKey) (version *wire.Version, err error) {
	if _, err := s.getConfirmedLeader(ctx); err != nil {
		return nil, err
	}
	return s.state.getVersion(key)
}

func (s catalogServer) ListVersions(ctx context.Context, key *wire.VersionKey) (*wire.VersionList, error) {
	if _, err := s.getConfirmedLeader(ctx); err != nil {
		return nil, err
	}
	s.state.mu.RLock()
	defer s.state.mu.RUnlock()
	if key.Function != "" {
		function, _, err := s.state.findVersionLocked(&wire.VersionKey{Function: key.Function})
		return &wire.VersionList{Versions: function.GetVersions(), PreviousConfig: function.GetPreviousConfig()}, err
	}
	list := &wire.VersionList{}
	for _, function := range s.state.functions.rows {
		if len(function.Versions) > 0 {
			list.Versions = append(list.Versions, function.Versions[0])
		}
	}
	slices.SortFunc(list.Versions, func(a, b *wire.Version) int { return cmp.Compare(a.Function, b.Function) })
	return list, nil
}
