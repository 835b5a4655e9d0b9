package catalog

import (
	"context"
	"math"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/wire"
)

// uploadQuorum is the number of stores that have a chunk when its upload is acknowledged, if that many are listed.
const uploadQuorum = 2

// commitUploadedVersion checks the stores of a version and commits it. No audit gets a list of versions in between.
func (l *leader) commitUploadedVersion(ctx context.Context, request *wire.CommitDeployRequest) (outcome, error) {
	if err := l.deployCommits.Acquire(ctx, 1); err != nil {
		return outcome{}, err
	}
	defer l.deployCommits.Release(1)
	if err := l.checkUploadStores(ctx, request); err != nil {
		return outcome{}, err
	}
	// The command may still be applied after ctx has ended. The end of the term ends the wait.
	return l.propose(context.WithoutCancel(ctx), &wire.CatalogCommand{Operation: &wire.CatalogCommand_CommitDeploy{CommitDeploy: request}})
}

// waitForCheckedDeploys returns once the deploys that have passed checkUploadStores are applied, or the term has ended.
func (l *leader) waitForCheckedDeploys(ctx context.Context) error {
	if err := l.deployCommits.Acquire(ctx, math.MaxInt64); err != nil {
		return err
	}
	l.deployCommits.Release(math.MaxInt64)
	return nil
}

// checkUploadStores refuses a version whose chunks may all be on stores that left after its upload. Their drains
// did not wait for it. A drain that ends later does, because it needs this store's audit with the new list of stores.
func (s *Service) checkUploadStores(ctx context.Context, request *wire.CommitDeployRequest) error {
	stores := wire.ListMemberKeys(s.config.Router.Stores())
	removedNames := slices.DeleteFunc(slices.Clone(request.UploadStores), func(name string) bool { return slices.Contains(stores, name) })
	if len(removedNames) == 0 || len(removedNames) < min(uploadQuorum, len(request.UploadStores)) {
		return nil
	}
	if len(stores) == 0 {
		return status.Error(codes.Unavailable, "commit deploy: the list of stores is not known yet")
	}
	return s.readLatestState(ctx, func(state *state) error {
		if state.intents.rows[request.IntentId].GetCommittedVersion() != nil { // The request is a repeat.
			return nil
		}
		return status.Errorf(codes.Aborted, "%s left the stores after the upload of function %q, so chunks may be missing; deploy it again",
			strings.Join(removedNames, ", "), request.Version.Function)
	})
}
