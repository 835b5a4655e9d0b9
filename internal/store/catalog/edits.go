package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A gateway checks the preconditions of an edit, and derives its parts and its answer, from one revision of the function. The edit
// is applied only to that revision, so it is as if all of this had happened at its commit.

func (s server) EditFunction(ctx context.Context, edit *wire.FunctionEdit) (*wire.EditOutcome, error) {
	if len(edit.Answer) > maxVersionBytes { // It is kept as long as the version of a deploy.
		return nil, status.Errorf(codes.InvalidArgument, "edit function: the answer has %d bytes, above the limit of %d", len(edit.Answer), maxVersionBytes)
	}
	result, err := s.commitFunctionChange(ctx, edit.Function, &wire.CatalogCommand{Operation: &wire.CatalogCommand_EditFunction{EditFunction: edit}})
	return &wire.EditOutcome{IsStale: result.isStale, Answer: result.answer, Version: result.version, PublishedNumber: result.publishedNumber}, err
}

// computeRevision covers the versions and the routing by their sequence. It accepts a nil function.
func computeRevision(function *wire.CatalogFunction) []byte {
	hash := sha256.Sum256(encodeRow(&wire.CatalogFunction{Sequence: function.GetSequence(), Labels: function.GetLabels()}))
	return hash[:]
}

const editDescriptionPrefix = "edit "

// describeEdit has the subject of each part. The labels of an alias have the alias's.
func describeEdit(id uint64, edit *wire.FunctionEdit) changeRequest {
	request := changeRequest{id: id, description: editDescriptionPrefix + edit.Function, hash: edit.RequestHash, checksAllSubjects: true}
	if edit.Config != nil {
		request.subjects = describeDeploy(id, edit.Function, nil).subjects
	}
	if edit.Routing != nil {
		request.subjects = slices.Concat(request.subjects, describeRoutingChange(id, edit.Routing).subjects)
	}
	if edit.Labels != nil && edit.Routing.GetSetAlias() == nil {
		request.subjects = slices.Concat(request.subjects, describeLabelChange(id, edit.Labels).subjects)
	}
	return request
}

func (s *state) editFunction(store kv.ReadWriter, changeID uint64, edit *wire.FunctionEdit) outcome {
	request := describeEdit(changeID, edit)
	if result, isDecided := s.findOutcome(request); isDecided {
		// Another try may have other subjects, so this saves that the change is superseded.
		s.refuseChange(store, changeID, &wire.Refusal{Code: uint32(status.Code(result.err))})
		return result
	} else if edit.Refusal == nil && !bytes.Equal(edit.Revision, computeRevision(s.functions.rows[edit.Function])) {
		return outcome{isStale: true}
	}
	return s.applyChange(store, request, edit.Refusal, func() outcome {
		result := s.applyWithLabels(store, edit.Function, edit.Labels, func() outcome { return s.applySettings(store, changeID, edit) })
		if result.err != nil {
			return result
		}
		// The answer may rest on an earlier change, so even an edit without parts waits until the shards have that.
		result.answer, result.sequence = edit.Answer, s.functions.rows[edit.Function].Sequence
		if result.publishedNumber != 0 {
			result.version, _ = s.getVersionLocked(&wire.VersionKey{Function: edit.Function, Manifest: edit.Labels.PublishedManifest}) // It is retained.
		}
		return result
	})
}

// applySettings applies the config and the routing of edit. Only the first step can fail.
func (s *state) applySettings(store kv.ReadWriter, changeID uint64, edit *wire.FunctionEdit) outcome {
	version, err := s.getVersionLocked(&wire.VersionKey{Function: edit.Function, Manifest: edit.Labels.GetPublishedManifest()})
	_, isPause := edit.Routing.GetKind().(*wire.RoutingChange_SetPaused)
	switch {
	case err != nil:
	case edit.Routing != nil && (edit.Routing.Function != edit.Function || edit.Config != nil && !isPause),
		len(edit.Labels.GetPublishedManifest()) > 0 && (edit.Config != nil || edit.Routing != nil):
		err = status.Errorf(codes.InvalidArgument, "the parts of the edit of function %q cannot be combined", edit.Function)
	case edit.Config != nil:
		version = proto.CloneOf(version)
		version.Config = edit.Config
		err = s.makeCurrent(store, changeID, version, true).err
	}
	if err == nil && edit.Routing != nil {
		err = s.changeRouting(store, changeID, edit.Routing).err
	}
	return outcome{err: err}
}
