// Package buildinput keeps a build's spec in its snapshot, and recovers the spec and the root file system from a stored
// version or runtime, so that a function can be built again without its package.
package buildinput

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/wire"
)

// specFile holds a wire.BuildSpec, outside the sandbox's root. The number is the format's version.
const specFile = "build-spec-1"

// batchCount is the number of a root's files that are written at once.
const batchCount = 8

// ErrNoSpec reports a version that a release without this package has built.
var ErrNoSpec = errors.New("the version was built by an earlier release, which recorded neither its environment nor its warm-up events")

// SaveSpec adds spec to a snapshot's directory.
func SaveSpec(snapshotDirectory string, spec *wire.BuildSpec) error {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(spec)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(snapshotDirectory, specFile), encoded, 0o600)
}

// Input is what a version was built from.
type Input struct {
	Spec *wire.BuildSpec
	tree *manifest.Manifest
}

// Load reads a version's directory tree and spec.
func Load(ctx context.Context, source chunk.Source, hash chunk.Hash) (*Input, error) {
	root, err := manifest.LoadRoot(ctx, source, hash)
	if err != nil {
		return nil, err
	}
	input := &Input{Spec: &wire.BuildSpec{}}
	if input.tree, err = root.LoadTree(ctx, source); err != nil {
		return nil, err
	}
	node, found := input.tree.FindPath(specFile)
	if !found {
		return nil, ErrNoSpec
	}
	contents := openContents(ctx, input.tree, []manifest.NodeID{node})
	defer contents.close()
	encoded, err := io.ReadAll(contents)
	if err != nil {
		return nil, fmt.Errorf("read %s of version %s: %w", specFile, hash, err)
	}
	return input, proto.Unmarshal(encoded, input.Spec)
}

// NewSource returns the source of one directory of the version's root file system, which is / for all of it.
func (i *Input) NewSource(ctx context.Context, directory string) bundle.Source {
	var headers []*tar.Header
	var ids []manifest.NodeID
	for id := range manifest.NodeID(i.tree.NodeCount()) { // parents come first
		name, isInRoot := strings.CutPrefix(i.tree.GetPath(id), bundle.RootDirectory+"/")
		if !isInRoot || !strings.HasPrefix("/"+name+"/", strings.TrimSuffix(directory, "/")+"/") {
			continue
		}
		node := i.tree.Node(id)
		header := &tar.Header{Typeflag: tar.TypeDir, Name: name, Mode: int64(node.Mode & 0o777), ModTime: time.Unix(0, node.ModifiedUnixNs)}
		switch node.Type() {
		case syscall.S_IFLNK:
			header.Typeflag, header.Linkname = tar.TypeSymlink, node.LinkTarget
		case syscall.S_IFREG:
			header.Typeflag, header.Size = tar.TypeReg, node.Size
		}
		headers, ids = append(headers, header), append(ids, id)
	}
	return func(sink bundle.Sink) error {
		batches := make([]bundle.Batch, batchCount)
		for index := range batches {
			start, end := index*len(ids)/batchCount, (index+1)*len(ids)/batchCount
			files := slices.DeleteFunc(slices.Clone(ids[start:end]), func(id manifest.NodeID) bool { return i.tree.Node(id).Type() != syscall.S_IFREG })
			contents := openContents(ctx, i.tree, files)
			defer contents.close()
			batches[index] = bundle.Batch{Headers: headers[start:end], Contents: contents}
		}
		return bundle.NewRootSource(batches...)(sink)
	}
}
