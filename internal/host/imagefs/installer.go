package imagefs

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// An installer is a child process that decompresses verified chunks and stores them in the page cache or a file. An idle one has
// the lowest CPU priority. It cannot be a thread: a preempted thread would keep one of the Go scheduler's
// processors, and delay every stop-the-world pause of the host. Like a notifier thread, it has only a clone of
// the FUSE device.
const (
	installerName     = "burst-page-installer"
	idleInstallerName = "burst-idle-page-installer"
	// installerDevice is the first descriptor after standard error.
	installerDevice = notifyDevice(3)
	// noInode marks a request whose path is an ordinary file to write to. All such requests of an installer have one path.
	noInode = 0
)

// init turns the program into an installer. It runs on the main thread.
func init() {
	if len(os.Args) != 1 || os.Args[0] != installerName && os.Args[0] != idleInstallerName {
		return
	}
	var err error
	isIdle := os.Args[0] == idleInstallerName
	if isIdle {
		// A kernel with autogroups compares priorities only within a session, and has this file.
		_ = os.WriteFile("/proc/self/autogroup", []byte("19"), 0)
		err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	}
	if err == nil {
		err = serveInstallRequests(bufio.NewReaderSize(os.Stdin, pipeBufferBytes/2), isIdle)
	}
	if !errors.Is(err, io.EOF) {
		fmt.Fprint(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// installRequest is one range. An empty path names the file of the previous request.
type installRequest struct {
	path             string
	inode            uint64
	fileSize, offset int64
	length           int
	stored           []byte
}

// installHeader precedes a request's path and chunk.
type installHeader [6]uint64

func (r *installRequest) writeTo(writer *bufio.Writer) error {
	header := writer.AvailableBuffer()
	for _, field := range (installHeader{r.inode, uint64(r.fileSize), uint64(r.offset), uint64(r.length), uint64(len(r.path)), uint64(len(r.stored))}) {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	_, _ = writer.Write(append(header, r.path...)) // the next write repeats an error
	_, err := writer.Write(r.stored)
	return err
}

// readFrom reuses the memory of the previous request, and keeps its path unless the next has one.
func (r *installRequest) readFrom(reader io.Reader) error {
	readBytes := func(length uint64) error {
		r.stored = slices.Grow(r.stored[:0], int(length))[:length]
		_, err := io.ReadFull(reader, r.stored)
		return err
	}
	var header installHeader
	if err := readBytes(8 * uint64(len(header))); err != nil {
		return err
	}
	for index := range header {
		header[index] = binary.LittleEndian.Uint64(r.stored[8*index:])
	}
	r.inode, r.fileSize, r.offset, r.length = header[0], int64(header[1]), int64(header[2]), int(header[3])
	if err := readBytes(header[4]); err != nil {
		return err
	}
	if len(r.stored) > 0 {
		r.path = string(r.stored)
	}
	return readBytes(header[5])
}

// serveInstallRequests returns io.EOF after the last request.
func serveInstallRequests(reader io.Reader, isIdle bool) error {
	var request installRequest
	var file mappedFile
	var output *os.File
	buffer, allStates := acquireBuffer(), make([]byte, chunk.Size/manifest.PageSize)
	for {
		if err := request.readFrom(reader); err != nil {
			return err
		}
		var err error
		if request.inode == noInode {
			output, err = request.writeRange(*buffer, output)
		} else if err = file.open(request.path, request.fileSize); err == nil {
			states := allStates[:countPages(request.length)]
			file.getPageStates(request.offset, states)
			err = request.storeMissingPages(*buffer, states)
		}
		if err != nil {
			return fmt.Errorf("store %s at offset %d: %w", request.path, request.offset, err)
		}
		if isIdle {
			// A task of another autogroup would otherwise wait for the end of the time slice.
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
}

// writeRange opens the request's file if output is nil, and returns it.
func (r *installRequest) writeRange(buffer []byte, output *os.File) (_ *os.File, err error) {
	if output == nil {
		if output, err = os.OpenFile(r.path, os.O_WRONLY, 0); err != nil {
			return nil, err
		}
	}
	data, err := decodeRange(buffer, r.stored, r.length)
	if err == nil {
		_, err = output.WriteAt(data, r.offset)
	}
	return output, err
}

// storeMissingPages leaves cached pages alone, because preemption during a store would keep a page that
// sandboxes use locked.
func (r *installRequest) storeMissingPages(buffer, states []byte) (err error) {
	var data []byte
	for start := 0; start < len(states) && err == nil; start++ {
		end := start
		for end < len(states) && states[end]&1 == 0 {
			end++
		}
		if end > start && data == nil {
			data, err = decodeRange(buffer, r.stored, r.length)
		}
		if end > start && err == nil {
			offset := start * manifest.PageSize
			err = installerDevice.storePages(r.path, r.inode, r.offset+int64(offset), data[offset:min(end*manifest.PageSize, r.length)])
		}
		start = end
	}
	return err
}
