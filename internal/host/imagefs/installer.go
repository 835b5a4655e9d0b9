package imagefs

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// An installer is a child process that decompresses verified chunks and stores them in the page cache or a file. An idle one has
// the lowest CPU priority. It cannot be a thread: a preempted thread would keep one of the Go scheduler's
// processors, and delay every stop-the-world pause of the host. Like a notifier thread, it has only a clone of
// the FUSE device.
const (
	installerName     = "burst-page-installer"
	idleInstallerName = "burst-idle-page-installer"
	// installerDevice is the first descriptor after standard error, and the output files follow it.
	installerDevice, firstInstallerOutput = notifyDevice(3), 4
)

// installOperation is what an installer does with a request.
type installOperation uint64

const (
	// operationStore decompresses the chunk into the page cache, and operationWrite into the output file.
	operationStore installOperation = iota
	operationWrite
	// operationCopy has no chunk, and may cover several ranges. It reads them through the mount into the output file.
	operationCopy
)

// init turns the program into an installer. It runs on the main thread.
func init() {
	if len(os.Args) != 1 || os.Args[0] != installerName && os.Args[0] != idleInstallerName {
		return
	}
	var err error
	isIdle := os.Args[0] == idleInstallerName
	if isIdle {
		err = setIdlePriority(os.Getpid(), true)
	}
	if err == nil {
		err = serveInstallRequests(bufio.NewReaderSize(os.Stdin, pipeBufferBytes/2), isIdle)
	}
	if isIdle {
		_ = setIdlePriority(os.Getpid(), false) // The exit takes the locks of the mapped files.
	}
	if !errors.Is(err, io.EOF) {
		fmt.Fprint(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// setIdlePriority applies to the session that an installer leads, and to its main thread.
func setIdlePriority(pid int, isIdle bool) error {
	nice, policy := "0", uint32(unix.SCHED_NORMAL)
	if isIdle {
		nice, policy = "19", unix.SCHED_IDLE
	}
	// A kernel with autogroups compares priorities only within a session, and has this file.
	_ = os.WriteFile(procfile.Path(pid, "autogroup"), []byte(nice), 0)
	return unix.SchedSetAttr(pid, &unix.SchedAttr{Policy: policy}, 0)
}

// installRequest is for one range of the file at path, on the mount. An empty path names the file of the previous request.
type installRequest struct {
	operation        installOperation
	path             string
	inode            uint64
	fileSize, offset int64
	length           int
	outputIndex      int
	stored           []byte
}

// installHeader precedes a request's path and chunk.
type installHeader [8]uint64

func (r *installRequest) writeTo(writer *bufio.Writer) error {
	header := writer.AvailableBuffer()
	for _, field := range (installHeader{r.inode, uint64(r.fileSize), uint64(r.offset), uint64(r.length), uint64(r.operation), uint64(len(r.path)), uint64(len(r.stored)), uint64(r.outputIndex)}) {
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
	r.inode, r.fileSize, r.offset, r.length, r.operation = header[0], int64(header[1]), int64(header[2]), int(header[3]), installOperation(header[4])
	r.outputIndex = int(header[7])
	if err := readBytes(header[5]); err != nil {
		return err
	}
	if len(r.stored) > 0 {
		r.path = string(r.stored)
	}
	return readBytes(header[6])
}

// serveInstallRequests returns io.EOF after the last request.
func serveInstallRequests(reader io.Reader, isIdle bool) error {
	var request installRequest
	files := mappedFiles{}
	buffer, allStates := acquireBuffer(), make([]byte, chunk.Size/manifest.PageSize)
	for {
		if err := request.readFrom(reader); err != nil {
			return err
		}
		var err error
		switch request.operation {
		case operationStore:
			states := allStates[:countPages(request.length)]
			if err = files.getPageStates(request.path, request.fileSize, request.offset, states); err == nil {
				err = request.storeMissingPages(*buffer, states)
			}
		case operationWrite:
			err = request.writeRange(*buffer)
		case operationCopy:
			err = request.copyRanges()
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

func (r *installRequest) writeRange(buffer []byte) error {
	data, err := decodeRange(buffer, r.stored, r.length)
	for offset := r.offset; len(data) > 0; {
		byteCount, err := unix.Pwrite(firstInstallerOutput+r.outputIndex, data, offset)
		if byteCount > 0 {
			data, offset = data[byteCount:], offset+int64(byteCount)
		} else if !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("pwrite", cmp.Or(err, io.ErrShortWrite))
		}
	}
	return err
}

// copyRanges also works for a page that the kernel has evicted, which the server then reads again.
func (r *installRequest) copyRanges() error {
	input, err := unix.Open(r.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("open", err)
	}
	defer unix.Close(input)
	output := firstInstallerOutput + r.outputIndex
	if _, err := unix.Seek(output, r.offset, io.SeekStart); err != nil {
		return os.NewSyscallError("lseek", err)
	}
	for offset, end := r.offset, r.offset+int64(r.length); offset < end; {
		byteCount, err := unix.Sendfile(output, input, &offset, int(end-offset))
		if byteCount <= 0 && !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("sendfile", cmp.Or(err, io.ErrUnexpectedEOF))
		}
	}
	return nil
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
