// Package bundle turns a function's package into the root file system of its
// sandboxes.
//
// Write runs on the deploying machine. It reads a directory or a zip file in
// AWS Lambda's format, and adds that machine's interpreter, the shared libraries
// that the interpreter and the package need, a few basic tools and our
// bootstrap. The result is a zstd-compressed tar stream. The same inputs give
// the same bytes, so that versions share their chunks.
//
// Extract runs on a host and treats the stream as untrusted. Command tells the
// sandbox what to execute in the extracted root.
package bundle

import (
	"context"
	"fmt"
	"io"
	"time"
)

// The values of Options.Runtime.
const (
	RuntimePython   = "python"
	RuntimeNode     = "nodejs"
	RuntimeProvided = "provided"
)

// Limits on a package. A bundle may exceed them by the size of a runtime.
const (
	MaxUnpackedBytes = 8 << 30
	MaxEntryCount    = 250_000

	maxRuntimeBytes      = 1 << 30
	maxRuntimeEntryCount = 20_000
	maxPathBytes         = 1024
	maxNameBytes         = 255
)

// TaskRoot is where the package is in a sandbox, and its working directory.
const TaskRoot = "/var/task"

const (
	runtimeDirectory  = "/var/runtime"
	languageDirectory = "/var/lang"
	libraryDirectory  = "/usr/lib"
	toolDirectory     = "/usr/bin"
	zoneDirectory     = "/usr/share/zoneinfo"
	certificateFile   = "/etc/ssl/certs/ca-certificates.crt"

	// formatFile is the first entry of a bundle and holds formatVersion.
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
	// Runtime is RuntimePython, RuntimeNode or RuntimeProvided.
	Runtime string
	// Handler is MODULE.FUNCTION. It is optional for RuntimeProvided.
	Handler string
	// Interpreter is the program to bundle; by default python3 or node on PATH.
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

// Write checks the package and writes its bundle to w. If the package or an
// option is at fault, the error is an *InvalidError, and nothing has been
// written unless a file's content turned out to be damaged.
func Write(ctx context.Context, w io.Writer, options Options) error {
	entryPoint, err := parseEntryPoint(options.Runtime, options.Handler)
	if err != nil {
		return err
	}
	ctx, closePackage := context.WithCancel(ctx)
	defer closePackage()
	files, err := readPackage(ctx, options.Path)
	if err != nil {
		return err
	}
	if files, err = entryPoint.findTaskRoot(files); err != nil {
		return err
	}
	base, overlay, err := buildRoot(ctx, files, options)
	if err != nil {
		return err
	}
	if _, err := w.Write(base.frame); err != nil {
		return err
	}
	return frame{isLast: true, entries: overlay.listSorted}.write(ctx, w)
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
		return newInvalidError("the package has more than %d entries", MaxEntryCount)
	}
	if size > q.maxBytes-q.byteCount {
		return newInvalidError("the package unpacks to more than %d GiB (entry %q has %d bytes)", MaxUnpackedBytes>>30, name, size)
	}
	q.byteCount += size
	return nil
}
