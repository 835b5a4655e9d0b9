package catalog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// Labels are what Lambda's management API remembers about a function. No shard learns of them.

// maxLabelBytes is replicated behavior, so it may change only with the cluster version.
const maxLabelBytes = 32 << 10

func (s server) ChangeLabels(ctx context.Context, change *wire.LabelChange) (*wire.Empty, error) {
	_, err := s.commitChange(ctx, &wire.CatalogCommand{Operation: &wire.CatalogCommand_ChangeLabels{ChangeLabels: change}})
	return &wire.Empty{}, err
}

// describeLabelChange derives the subject from the first key, so that concurrent changes of different labels rarely supersede each
// other. A function has at most 256 such subjects, because each one's fence is kept for ever.
func describeLabelChange(id uint64, change *wire.LabelChange) changeRequest {
	kind := "version"
	if keys := slices.Concat(slices.Collect(maps.Keys(change.Set)), change.Removed); len(keys) > 0 {
		kind = slices.Min(keys)
	}
	hash, subject := sha256.Sum256(encodeRow(change)), fmt.Sprintf("labels/%s/%02x", change.Function, sha256.Sum256([]byte(kind))[0])
	return changeRequest{id: id, description: "change the labels of " + change.Function, hash: hash[:], subjects: []string{subject}}
}

func (s *state) changeLabels(store kv.ReadWriter, change *wire.LabelChange) outcome {
	if _, _, err := s.findVersionLocked(&wire.VersionKey{Function: change.Function, Manifest: change.PublishedManifest}); err != nil {
		return outcome{err: err}
	}
	// The saved answer of this command has no number.
	return outcome{err: s.applyWithLabels(store, change.Function, change, func() outcome { return outcome{} }).err}
}

// applyWithLabels makes change, which may be nil, if apply succeeds. It does not call apply if the labels would be too large.
func (s *state) applyWithLabels(store kv.ReadWriter, name string, change *wire.LabelChange, apply func() outcome) outcome {
	if change == nil {
		return apply()
	}
	labels, publishedNumber := mergeLabels(s.functions.rows[name], change)
	if byteCount := proto.Size(labels); byteCount > maxLabelBytes {
		return outcome{err: status.Errorf(codes.InvalidArgument, "the tags and descriptions of function %q would have %d bytes, above the limit of %d", name, byteCount, maxLabelBytes)}
	}
	result := apply()
	if result.err == nil {
		function := s.functions.copyRow(name)
		function.Labels, result.publishedNumber = labels, publishedNumber
		s.saveFunction(store, name, function)
	}
	return result
}

// mergeLabels returns the labels that change gives function, which may be nil, and the number of the version that it publishes.
func mergeLabels(function *wire.CatalogFunction, change *wire.LabelChange) (labels *wire.FunctionLabels, publishedNumber uint64) {
	labels = &wire.FunctionLabels{Values: map[string]string{}, PublishedManifests: map[uint64][]byte{}}
	proto.Merge(labels, cmp.Or(function.GetLabels(), &wire.FunctionLabels{}))
	maps.Copy(labels.Values, change.Set)
	for _, key := range change.Removed {
		delete(labels.Values, key)
	}
	maps.DeleteFunc(labels.PublishedManifests, func(_ uint64, manifest []byte) bool {
		return !slices.ContainsFunc(function.GetVersions(), func(version *wire.Version) bool { return bytes.Equal(version.Manifest, manifest) })
	})
	for number, manifest := range labels.PublishedManifests {
		if bytes.Equal(manifest, change.PublishedManifest) {
			return labels, number
		}
	}
	if len(change.PublishedManifest) == 0 {
		return labels, 0
	}
	labels.LastNumber++
	labels.PublishedManifests[labels.LastNumber] = change.PublishedManifest
	return labels, labels.LastNumber
}

// findKeyedChange returns the ID that an earlier try with the key of request has got, or zero. A try that was delayed
// in its gateway makes the whole change a delayed one.
func (s *state) findKeyedChange(store kv.ReadWriter, request *wire.Change) uint64 {
	id := s.keyedChangeIDs[getRequestKey(request)]
	if issued := s.changeOwners.rows[id]; id != 0 && issued.ArrivalUnixNs == 0 && request.ArrivalUnixNs != 0 {
		issued = proto.CloneOf(issued)
		issued.ArrivalUnixNs = request.ArrivalUnixNs
		s.changeOwners.set(store, id, issued)
	}
	return id
}
