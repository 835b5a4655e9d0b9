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
	maxInstallerCount = 2
	// rangesPerBatch bounds the chunks that wait in memory for an installer.
	rangesPerBatch  = 256
	pipeBufferBytes = 1 << 20
)

// Fill puts ranges in the page cache, in about the given order, with the CPU time that nothing else uses.
// It skips pages that are there already.
func (v *Volume) Fill(ctx context.Context, ranges []manifest.Range) error {
	if len(ranges) == 0 {
		return nil
	}
	if err := v.fileSystem.installerSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.fileSystem.installerSlots.Release(1)
	// The installer gets its parent-death signal when the thread that started it exits.
	return osthread.RunDisposable(func() error {
		var messages bytes.Buffer
		command, input, err := v.fileSystem.startInstaller(ctx, &messages)
		if err != nil {
			return fmt.Errorf("start page installer: %w", err)
		}
		defer v.fileSystem.prefetchers.add(command.Process.Pid)()
		// On this locked thread, every wake-up would cost a thread switch.
		sent := make(chan error, 1)
		go func() { sent <- cmp.Or(v.sendRanges(ctx, input, ranges), input.Close()) }()
		defer v.fileSystem.installerClock.track(command.Process.Pid)()
		if err := command.Wait(); err != nil {
			return fmt.Errorf("page installer: %w: %s", err, messages.Bytes())
		}
		return <-sent
	})
}

func (f *FileSystem) startInstaller(ctx context.Context, messages io.Writer) (*exec.Cmd, *os.File, error) {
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
	command.Args, command.Env = []string{installerName}, []string{"GOMAXPROCS=2"}
	command.Stdin, command.Stderr, command.ExtraFiles = reader, messages, []*os.File{device}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		writer.Close()
		return nil, nil, err
	}
	return command, writer, nil
}

func (v *Volume) sendRanges(ctx context.Context, input io.Writer, ranges []manifest.Range) error {
	writer := bufio.NewWriterSize(input, pipeBufferBytes/2)
	var previous manifest.NodeID
	for batch := range slices.Chunk(ranges, rangesPerBatch) {
		// The batch is complete before it is written, so that a slow installer holds no request window.
		storedChunks := make(map[manifest.Page][]byte, len(batch))
		if err := v.fetchRanges(ctx, batch, func(start manifest.Page, stored []byte) { storedChunks[start] = stored }); err != nil {
			return err
		}
		pageCount := 0
		for _, current := range batch {
			start := current.Start
			request := installRequest{
				inode: v.getInode(start.Node), fileSize: v.manifest.Node(start.Node).Size, offset: start.Offset(),
				length: v.clipLength(start, v.manifest.ChunkSize()), stored: storedChunks[start],
			}
			if start.Node != previous {
				request.path, previous = v.getFilePath(start.Node), start.Node
			}
			if err := request.writeTo(writer); err != nil {
				return err
			}
			pageCount += countPages(request.length)
		}
		v.fileSystem.metrics.fillPages.Add(float64(pageCount))
	}
	return writer.Flush()
}
