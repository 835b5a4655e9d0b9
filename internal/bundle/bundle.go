// Package bundle turns a function's package into the root file system of its
// sandboxes.
//
// On a host, Assemble applies a series of sources to a directory: a runtime or an image, and then the
// package. Command tells the sandbox what to execute there. A bundle is the form in which sources
// travel: a zstd-compressed tar stream.
//
// On the deploying machine, OpenPackage reads a directory or a zip file in AWS Lambda's format.
// OpenRuntime collects that machine's interpreter, the shared libraries that it needs and a few
// basic tools, and Write does both. The same inputs give the same bytes, so that versions share their chunks.
package bundle

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"time"
)

// The values of Options.Runtime.
const (
	RuntimePython   = "python"
	RuntimeNode     = "nodejs"
	RuntimeJava     = "java"
	RuntimeProvided = "provided"
)

// Limits on a package with its layers. A root may exceed them by the size of a runtime.
const (
	MaxUnpackedBytes = 8 << 30
	MaxEntryCount    = 250_000

	maxRuntimeBytes      = 4 << 30
	maxRuntimeEntryCount = 250_000
	maxPathBytes         = 1024
	maxNameBytes         = 255
)

// TaskRoot is where the package is in a sandbox, and its working directory.
const TaskRoot = "/var/task"

const (
	runtimeDirectory  = "/var/runtime"
	languageDirectory = "/var/lang"
	layerDirectory    = "/opt"
	libraryDirectory  = "/usr/lib"
	toolDirectory     = "/usr/bin"
	zoneDirectory     = "/usr/share/zoneinfo"
	certificateFile   = "/etc/ssl/certs/ca-certificates.crt"

	pythonExecutable = languageDirectory + "/bin/python3"
	nodeExecutable   = languageDirectory + "/bin/node"
	javaExecutable   = languageDirectory + "/bin/java"
	bootstrapName    = "bootstrap"

	// formatFile is the first entry of a bundle and holds formatVersion or sectionedFormatVersion.
	formatFile    = ".bundle-format"
	formatVersion = "1\n"
)

// modificationTime is the time of every file outside the package. It is after 1980, so that a
// handler can put its files in a zip.
var modificationTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// Options describe the function to bundle.
type Options struct {
	// Path is the package: a directory or a zip file.
	Path string
	// Layers are directories or zip files, which are merged into /opt in their order.
	Layers []string
	// Runtime is RuntimePython, RuntimeNode, RuntimeJava or RuntimeProvided.
	Runtime string
	// Handler is MODULE.FUNCTION. It is optional for RuntimeProvided.
	Handler string
	// IsServer is set for an HTTP server, whose handler is the interpreter's arguments. Without one, the package has a bootstrap.
	IsServer bool
	// Interpreter is the program to bundle; by default python3, node or java on PATH.
	Interpreter string
	// Cache, if set, makes a series of deploys cheaper.
	Cache *Cache
}

// InvalidError reports a package, bundle or option that its user must correct.
type InvalidError struct {
	Reason string
}

func (e *InvalidError) Error() string { return e.Reason }

func newInvalidError(format string, args ...any) error {
	return &InvalidError{Reason: fmt.Sprintf(format, args...)}
}

// Write checks the package and writes a bundle of its whole root to w. If the package or an
// option is at fault, the error is an *InvalidError, and nothing has been
// written unless a file's content turned out to be damaged.
func Write(ctx context.Context, w io.Writer, options Options) (err error) {
	ctx, closePackage := context.WithCancel(ctx)
	defer closePackage()
	defer reportCancellation(ctx, &err)
	p, err := OpenPackage(ctx, options)
	if err != nil {
		return err
	}
	base, overlay, err := buildRoot(ctx, p, options)
	if err != nil {
		return err
	}
	return base.writeWith(ctx, w, overlay)
}

// Runtime is the part of this machine that functions of one language need.
type Runtime struct {
	// VersionedName is Lambda's name for the interpreter's version, such as python3.13.
	VersionedName string
	base          *layer
}

// OpenRuntime collects the files of options.Runtime and options.Interpreter.
func OpenRuntime(ctx context.Context, options Options) (*Runtime, error) {
	base, err := cmp.Or(options.Cache, &Cache{}).getLayer(ctx, layerKey{options.Runtime, options.Interpreter})
	if err != nil {
		return nil, err
	}
	return &Runtime{VersionedName: cmp.Or(base.versionedName, RuntimeProvided), base: base}, nil
}

// Write writes a bundle of the runtime.
func (r *Runtime) Write(ctx context.Context, w io.Writer) error {
	overlay, err := r.base.buildOverlay(func(b *rootBuilder) error {
		missing := slices.DeleteFunc(slices.Clone(baseLibraries), func(library string) bool { return b.root[path.Join(libraryDirectory[1:], library)].kind != 0 })
		return b.libraries.addNeeds(&program{needed: missing, searchPath: b.libraries.interpreterPath})
	})
	if err != nil {
		return err
	}
	return r.base.writeWith(ctx, w, overlay)
}

// quota enforces the limits on entry count and unpacked size.
type quota struct {
	maxEntryCount, entryCount int
	maxBytes, byteCount       uint64
}

func newPackageQuota() *quota {
	return &quota{maxEntryCount: MaxEntryCount, maxBytes: MaxUnpackedBytes}
}

func (q *quota) charge(name string, size uint64) error {
	if q.entryCount++; q.entryCount > q.maxEntryCount {
		return newInvalidError("the function has more than %d entries", q.maxEntryCount)
	}
	if size > q.maxBytes-q.byteCount {
		return newInvalidError("the function unpacks to more than %d GiB (entry %q has %d bytes)", q.maxBytes>>30, name, size)
	}
	q.byteCount += size
	return nil
}

// RootDirectory is the root file system's name in a snapshot directory.
const RootDirectory = "root"
