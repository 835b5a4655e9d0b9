package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/frontend/problem"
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
	// overdueCount counts the unfinished operations that have exceeded diskTimeout.
	overdueCount atomic.Int64
}

type spoolFile interface {
	io.WriteCloser
	io.ReaderAt
	Fd() uintptr
}

func createUnnamedFile(directory string) (spoolFile, error) {
	file, err := os.CreateTemp(directory, "bundle-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// spool is one bundle in a file without a name.
type spool struct {
	directory  *spoolDirectory
	file       spoolFile
	byteCount  int64
	operations sync.WaitGroup
	// header describes a refusal.
	header http.Header
}

// create returns a spool with the bytes that write passes to its argument.
func (d *spoolDirectory) create(header http.Header, write func(io.Writer) error) (*spool, error) {
	return d.createWithFile(createUnnamedFile, header, write)
}

func (d *spoolDirectory) createWithFile(createFile func(directory string) (spoolFile, error), header http.Header, write func(io.Writer) error) (*spool, error) {
	if d.spoolCount.Add(1) > maxSpoolCount {
		d.spoolCount.Add(-1)
		return nil, refuseDeploy(header, "this gateway already holds %d request bodies on its disk", maxSpoolCount)
	}
	s := &spool{directory: d, header: header}
	_, err := s.runOperation(func() (_ int, err error) {
		s.file, err = createFile(d.path)
		return 0, err
	})
	if err == nil {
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
	spoolBytes, totalBytes, ownData := s.byteCount, s.directory.totalBytes.Add(int64(len(data))), bytes.Clone(data)
	return s.runOperation(func() (int, error) { return s.writeFile(ownData, spoolBytes, totalBytes) })
}

// writeFile takes the sizes of this spool and of all spools, both including data.
func (s *spool) writeFile(data []byte, spoolBytes, totalBytes int64) (int, error) {
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(s.file.Fd()), &disk); err != nil {
		return 0, fmt.Errorf("read the free space of %s: %w", s.directory.path, err)
	}
	switch freeBytes := int64(disk.Bavail) * disk.Bsize; {
	case spoolBytes > maxBundleBytes:
		return 0, &http.MaxBytesError{Limit: maxBundleBytes}
	case totalBytes+spoolBytes <= freeBytes:
		return s.file.Write(data)
	case totalBytes > spoolBytes:
		return 0, refuseDeploy(s.header, "other bundles use this gateway's disk, which has %s free", humanize.Bytes(uint64(freeBytes)))
	default:
		return 0, problem.New(http.StatusServiceUnavailable, "this gateway's disk has %s free, but needs twice the bundle, of which %s have arrived",
			humanize.Bytes(uint64(freeBytes)), humanize.Bytes(uint64(spoolBytes)))
	}
}

func (s *spool) ReadAt(buffer []byte, offset int64) (int, error) {
	ownBuffer := make([]byte, len(buffer))
	byteCount, err := s.runOperation(func() (int, error) { return s.file.ReadAt(ownBuffer, offset) })
	return copy(buffer, ownBuffer[:byteCount]), err
}

// newReader takes nil for an empty spool.
func (s *spool) newReader() io.Reader {
	if s == nil {
		return http.NoBody
	}
	return io.NewSectionReader(s, 0, s.byteCount)
}

// close finishes in the background if the disk stalls. The spool counts against the limits until then.
func (s *spool) close() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		if s.operations.Wait(); s.file != nil {
			_ = s.file.Close() // Nothing reads the file again.
		}
		s.directory.totalBytes.Add(-s.byteCount)
		s.directory.spoolCount.Add(-1)
	}()
	if s.directory.overdueCount.Load() == 0 {
		s.directory.waitForOperation(done)
	}
}
