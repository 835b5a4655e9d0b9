package builder

import (
	"context"
	"debug/elf"
	"debug/gosym"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

// The Go client faults on about 100 pages between the point at which a dry run ends and the handler. To record
// them, a throwaway copy gets an event, but no egress, and an executable that exits wherever the client would
// call the handler.
const (
	// The client wraps every handler in one of these closures. One calls it through reflectCallName.
	goWrapperPrefix = goClientModule + "/lambda.reflectHandler.func"
	reflectCallName = "runtime.reflectcall"
	callOpcode      = 0xe8
	callLength      = 5
	// exitCode is "mov eax, SYS_exit_group; syscall". Functions are aligned, so it never spans two chunks.
	exitCode = "\xb8\xe7\x00\x00\x00\x0f\x05"
)

// patchedSource replaces some chunks of a source.
type patchedSource struct {
	chunk.Source
	patched map[chunk.Hash][]byte
}

func (s patchedSource) Get(ctx context.Context, hash chunk.Hash) ([]byte, error) {
	if stored, found := s.patched[hash]; found {
		return stored, nil
	}
	return s.Source.Get(ctx, hash)
}

// traceGoClient returns the pages that a copy with the Go client needs until it enters its handler. They are
// a hint, so it returns nil if the program has another structure.
func (b *build) traceGoClient(ctx context.Context, tree *manifest.Manifest) []manifest.Page {
	source, isPatched := b.patchBootstrap(ctx, tree, findGoTraps(b.directory))
	if !isPatched {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	volume, err := b.FileSystem.OpenVolume(ctx, imagefs.VolumeConfig{Manifest: tree.Hash, Source: source, OnReadError: cancel})
	if err != nil {
		return nil
	}
	defer volume.Close()
	return b.traceIsolatedCopies(ctx, volume, false)
}

// patchBootstrap returns the version's chunks with exitCode at each of offsets in its bootstrap.
func (b *build) patchBootstrap(ctx context.Context, tree *manifest.Manifest, offsets []uint64) (source patchedSource, isPatched bool) {
	source = patchedSource{b.spool, map[chunk.Hash][]byte{}}
	node, found := tree.FindPath(bootstrapPath)
	for _, offset := range offsets {
		index, isData := tree.FindChunk(manifest.Page{Node: node, Index: uint32(offset / manifest.PageSize)})
		if !found || !isData {
			return source, false
		}
		hash, hashErr := tree.GetChunkHash(ctx, index)
		stored, getErr := source.Get(ctx, hash)
		data, decodeErr := chunk.Decode(nil, stored)
		offset %= uint64(tree.ChunkSize())
		if hashErr != nil || getErr != nil || decodeErr != nil || int(offset)+len(exitCode) > len(data) {
			return source, false
		}
		copy(data[offset:], exitCode)
		_, source.patched[hash] = chunk.Encode(data)
	}
	return source, len(offsets) > 0
}

// findGoTraps returns the offsets in the bootstrap of the functions through which the Go client calls a
// handler. It returns nil unless it recognizes the client, and every copy reads those functions from the file.
func findGoTraps(snapshotDirectory string) (offsets []uint64) {
	path := filepath.Join(snapshotDirectory, bootstrapPath)
	process, loadErr := checkpoint.Load(os.DirFS(snapshotDirectory))
	if loadErr != nil || !hasGoClient(snapshotDirectory) {
		return nil
	}
	executable, err := elf.Open(path)
	if err != nil {
		return nil
	}
	defer executable.Close()
	text := executable.Section(".text")
	if text == nil || text.ReaderAt == nil {
		return nil
	}
	for _, address := range selectTraps(entropy.ListGoFunctions(path), text) {
		offset := address - text.Addr + text.Offset
		if !slices.ContainsFunc(process.Mappings, func(mapping checkpoint.Mapping) bool {
			return mapping.Path == bundle.TaskRoot+"/bootstrap" && offset-mapping.Offset < mapping.Length()
		}) {
			return nil
		}
		offsets = append(offsets, offset)
	}
	return offsets
}

// selectTraps returns the addresses of reflectCallName and of each wrapper that does not use reflection.
func selectTraps(functions []gosym.Func, text *elf.Section) (addresses []uint64) {
	var reflectEntries []uint64
	for _, function := range functions {
		switch function.Name {
		case reflectCallName:
			addresses = append(addresses, function.Entry)
		case "reflect.Value.Call", "reflect.Value.call":
			reflectEntries = append(reflectEntries, function.Entry)
		}
	}
	hasReflectCall, hasReflectWrapper := len(addresses) > 0, false
	for _, function := range functions {
		// A name with a further dot is a closure inside a wrapper.
		if number, isWrapper := strings.CutPrefix(function.Name, goWrapperPrefix); !isWrapper || strings.Contains(number, ".") {
			continue
		}
		if callsAny(function, reflectEntries, text) {
			hasReflectWrapper = true
		} else {
			addresses = append(addresses, function.Entry)
		}
	}
	if !hasReflectCall || !hasReflectWrapper {
		return nil
	}
	return addresses
}

// callsAny reports whether function has a direct call to one of targets.
func callsAny(function gosym.Func, targets []uint64, text *elf.Section) bool {
	const maxCodeBytes = 64 << 10
	code := make([]byte, min(function.End-function.Entry, maxCodeBytes))
	if _, err := text.ReadAt(code, int64(function.Entry-text.Addr)); err != nil {
		return false
	}
	for end := callLength; end <= len(code); end++ {
		target := function.Entry + uint64(end) + uint64(int32(binary.LittleEndian.Uint32(code[end-4:])))
		if code[end-callLength] == callOpcode && slices.Contains(targets, target) {
			return true
		}
	}
	return false
}
