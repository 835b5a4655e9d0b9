package imagefs

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/osthread"
)

const (
	// maxInstallerCount applies to each priority.
	maxInstallerCount = 2
	// rangesPerBatch bounds the chunks that wait in memory for an installer.
	rangesPerBatch  = 256
	pipeBufferBytes = 1 << 20
)

// Fill puts ranges in the page cache, in about the given order, and skips pages that are there already. It takes only
// the CPU time that nothing else uses, unless isAwaited says that handlers are faulting on them.
func (v *Volume) Fill(ctx context.Context, ranges []manifest.Range, isAwaited bool) error {
	return v.runInstaller(ctx, installJob{ranges: ranges, isAwaited: isAwaited, checkProgress: func() error { return nil }})
}

// installJob is the work of one installer.
type installJob struct {
	ranges    []manifest.Range
	isAwaited bool
	// output, if set, receives the ranges, which are consecutive, instead of the page cache.
	output *os.File
	// isFilled has the start of each range that output gets from the page cache.
	isFilled map[manifest.Page]bool
	// checkProgress is called before each batch.
	checkProgress func() error
}

func (v *Volume) runInstaller(ctx context.Context, job installJob) error {
	if len(job.ranges) == 0 {
		return nil
	}
	// On busy processors, an idle installer does not end.
	slots, name := v.fileSystem.idleInstallerSlots, idleInstallerName
	if job.isAwaited {
		slots, name = v.fileSystem.installerSlots, installerName
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	// The installer gets its parent-death signal when the thread that started it exits.
	return osthread.RunDisposable(func() error {
		var messages bytes.Buffer
		command, input, err := v.fileSystem.startInstaller(ctx, name, job.output, &messages)
		if err != nil {
			return fmt.Errorf("start page installer: %w", err)
		}
		defer v.fileSystem.prefetchers.add(command.Process.Pid)()
		// On this locked thread, every wake-up would cost a thread switch.
		sent := make(chan error, 1)
		go func() {
			// Without the flush, an error would leave the installer a part of a request, and it would fail too.
			writer := bufio.NewWriterSize(input, pipeBufferBytes/2)
			sent <- cmp.Or(v.sendRanges(ctx, writer, job), writer.Flush(), input.Close())
		}()
		if !job.isAwaited {
			defer v.fileSystem.installerClock.track(command.Process.Pid)()
		}
		if err := command.Wait(); err != nil {
			return fmt.Errorf("page installer: %w: %s", err, messages.Bytes())
		}
		return <-sent
	})
}

func (f *FileSystem) startInstaller(ctx context.Context, name string, output *os.File, messages io.Writer) (*exec.Cmd, *os.File, error) {
	descriptor, err := cloneDevice(f.device)
	if err != nil {
		return nil, nil, err
	}
	device := os.NewFile(uintptr(descriptor), devicePath)
	defer device.Close()
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()
	_, _ = unix.FcntlInt(reader.Fd(), unix.F_SETPIPE_SZ, pipeBufferBytes) // a smaller pipe only costs wake-ups
	command := exec.CommandContext(ctx, "/proc/self/exe")
	// With one processor, the runtime would hand it off during every long system call.
	command.Args, command.Env = []string{name}, []string{"GOMAXPROCS=2"}
	command.Stdin, command.Stderr, command.ExtraFiles = reader, messages, []*os.File{device, output}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		writer.Close()
		return nil, nil, err
	}
	return command, writer, nil
}

func (v *Volume) sendRanges(ctx context.Context, writer *bufio.Writer, job installJob) error {
	var previous manifest.NodeID
	for batch := range slices.Chunk(job.ranges, rangesPerBatch) {
		if err := job.checkProgress(); err != nil {
			return err
		}
		requests, err := v.listRequests(ctx, batch, job)
		if err != nil {
			return err
		}
		pageCount := 0
		for _, request := range requests {
			if id := manifest.NodeID(request.inode); id != previous {
				request.path, previous = v.getFilePath(id), id
			}
			if err := request.writeTo(writer); err != nil {
				return err
			}
			pageCount += countPages(request.length)
		}
		v.fileSystem.metrics.fillPages.Add(float64(pageCount))
	}
	return nil
}

// listRequests fetches the whole batch before any of it is written, so that a slow installer holds no request window.
func (v *Volume) listRequests(ctx context.Context, batch []manifest.Range, job installJob) ([]installRequest, error) {
	fetched := slices.DeleteFunc(slices.Clone(batch), func(current manifest.Range) bool { return job.isFilled[current.Start] })
	storedChunks := make(map[manifest.Page][]byte, len(fetched))
	if err := v.fetchRanges(ctx, fetched, func(start manifest.Page, stored []byte) { storedChunks[start] = stored }); err != nil {
		return nil, err
	}
	requests := make([]installRequest, 0, len(batch))
	for _, current := range batch {
		start := current.Start
		stored, isFetched := storedChunks[start]
		request := installRequest{
			operation: operationCopy, inode: v.getInode(start.Node), fileSize: v.manifest.Node(start.Node).Size, offset: start.Offset(),
			length: v.clipLength(start, v.manifest.ChunkSize()), stored: stored,
		}
		switch lastIndex := len(requests) - 1; {
		case job.output == nil:
			request.operation = operationStore
		case isFetched:
			request.operation = operationWrite
		case lastIndex >= 0 && requests[lastIndex].operation == operationCopy:
			requests[lastIndex].length += request.length
			continue
		}
		requests = append(requests, request)
	}
	return requests, nil
}
