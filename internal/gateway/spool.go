package gateway

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/gateway/problem"
)

// maxBundleBytes is more than a host extracts. It bounds the gateway's copy.
const maxBundleBytes = 2 * bundle.MaxUnpackedBytes

// maxSpoolCount bounds the open files. A read-ahead precedes the deploy queue, each of whose deploys may hold two spools.
const maxSpoolCount = 4 * (maxRunningDeploys + maxWaitingDeploys)

// spoolDirectory keeps the bundles of the deploys in progress. A bundle arrives whole before its deploy takes a turn or a
// builder, so a slow upload holds neither, and a waiting deploy leaves nothing unread on its connection.
//
// All bundles together, with the one that grows counted twice, take no more than stays free, because a store may share the disk.
type spoolDirectory struct {
	path       string
	totalBytes atomic.Int64
	spoolCount atomic.Int64
}

// spool is one bundle in a file without a name.
type spool struct {
	directory *spoolDirectory
	file      *os.File
	byteCount int64
	// header describes a refusal.
	header http.Header
}

// create returns a spool with the bytes that write passes to its argument.
func (d *spoolDirectory) create(header http.Header, write func(io.Writer) error) (*spool, error) {
	if d.spoolCount.Add(1) > maxSpoolCount {
		d.spoolCount.Add(-1)
		return nil, refuseDeploy(header, "this gateway already holds %d request bodies on its disk", maxSpoolCount)
	}
	file, err := os.CreateTemp(d.path, "bundle-")
	if err != nil {
		d.spoolCount.Add(-1)
		return nil, err
	}
	s := &spool{directory: d, file: file, header: header}
	if err = os.Remove(file.Name()); err == nil {
		err = write(s)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *spool) Write(data []byte) (int, error) {
	s.byteCount += int64(len(data))
	totalBytes := s.directory.totalBytes.Add(int64(len(data)))
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(s.file.Fd()), &disk); err != nil {
		return 0, fmt.Errorf("read the free space of %s: %w", s.directory.path, err)
	}
	switch freeBytes := int64(disk.Bavail) * disk.Bsize; {
	case s.byteCount > maxBundleBytes:
		return 0, &http.MaxBytesError{Limit: maxBundleBytes}
	case totalBytes+s.byteCount <= freeBytes:
		return s.file.Write(data)
	case totalBytes > s.byteCount:
		return 0, refuseDeploy(s.header, "other bundles use this gateway's disk, which has %s free", humanize.Bytes(uint64(freeBytes)))
	default:
		return 0, problem.New(http.StatusServiceUnavailable, "this gateway's disk has %s free, but needs twice the bundle, of which %s have arrived",
			humanize.Bytes(uint64(freeBytes)), humanize.Bytes(uint64(s.byteCount)))
	}
}

func (s *spool) newReader() io.Reader { return io.NewSectionReader(s.file, 0, s.byteCount) }

func (s *spool) close() {
	_ = s.file.Close() // Nothing reads the file again.
	s.directory.totalBytes.Add(-s.byteCount)
	s.directory.spoolCount.Add(-1)
}
