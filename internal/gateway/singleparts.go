package gateway

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/change"
	"github.com/burst-runtime/burst/internal/frontend/lambdaapi"
	"github.com/burst-runtime/burst/internal/wire"
)

// A catalog at cluster version 7 has no command for a whole edit. Until the upgrade is finalized, the first part of an edit therefore has the
// request's change ID, and the second one an ID of its own. Only the settings are conditional on what was read, and no answer is saved.

// commitPartsSingly takes the results of planEdit.
func (d deployer) commitPartsSingly(ctx context.Context, edit *wire.FunctionEdit, base *wire.Version, cause error) (*wire.EditOutcome, error) {
	saved, err := d.readChange(ctx)
	if err != nil {
		return nil, err
	} else if cause != nil && (!saved.IsApplied || edit.Answer == nil) { // A repeat may conflict with its own first try.
		return nil, cause
	}
	outcome := &wire.EditOutcome{Answer: edit.Answer, Version: base}
	var parts []func(context.Context) error
	if edit.Config != nil {
		version := proto.CloneOf(base)
		version.Config = edit.Config
		parts = append(parts, func(ctx context.Context) error {
			_, _, err := d.commitVersion(ctx, edit.Function, edit.RequestHash, func(context.Context) (preparedVersion, error) {
				return preparedVersion{built: &wire.BuildResponse{Version: version}, base: base}, nil
			})
			return err
		})
	}
	if edit.Routing != nil {
		parts = append(parts, func(ctx context.Context) error {
			_, err := d.catalog.ChangeRouting(ctx, edit.Routing)
			return err
		})
	}
	if edit.Labels != nil {
		parts = append(parts, func(ctx context.Context) (err error) {
			outcome.PublishedNumber, err = d.changeLabels(ctx, edit.Labels)
			return err
		})
	}
	for index, commitPart := range parts {
		if index > 0 {
			if ctx, err = d.beginSecondPart(ctx); err != nil {
				return nil, err
			}
		}
		err := commitPart(ctx)
		// The first try of a deletion or a creation had other parts, because it found something to delete.
		if isRepeat := saved.IsApplied && (cause != nil || len(edit.Labels.GetRemoved()) > 0) && status.Code(err) == codes.InvalidArgument; err != nil && !isRepeat {
			return nil, err
		}
	}
	return outcome, nil
}

// commitLabelsSingly is the second part of a build.
func (d deployer) commitLabelsSingly(ctx context.Context, version *wire.Version, labels *wire.LabelChange) (*wire.EditOutcome, error) {
	ctx, err := d.beginSecondPart(ctx)
	if err != nil {
		return nil, err
	}
	number, err := d.changeLabels(ctx, labels)
	return &wire.EditOutcome{Version: version, PublishedNumber: number}, err
}

func (d deployer) beginSecondPart(ctx context.Context) (context.Context, error) {
	caller := ctx.Value(signedCallerKey{}).(signedCaller)
	begun, err := d.catalog.BeginChange(ctx, &wire.Change{TokenId: caller.grant.GetTokenID(), RequestKey: caller.getKey(2), RequestedUnixNs: d.Clock.Now().UnixNano()})
	return change.WithID(ctx, begun.GetId()), err
}

func (d deployer) changeLabels(ctx context.Context, labels *wire.LabelChange) (publishedNumber uint64, err error) {
	if _, err := d.catalog.ChangeLabels(ctx, labels); err != nil || labels.PublishedManifest == nil {
		return 0, err
	}
	list, err := d.catalog.ListVersions(ctx, &wire.VersionKey{Function: labels.Function})
	return lambdaapi.FindPublishedNumber(list, labels.PublishedManifest), err
}
