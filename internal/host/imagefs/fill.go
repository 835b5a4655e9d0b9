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
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/osthread"
)

const (
	// maxInstallerCount applies to awaited, speculative and other installations, each. It leaves out the installers that wait for chunks to arrive.
	maxInstallerCount = 2
	pipeBufferBytes   = 1 << 20
)

// InstallOptions applies to Fill and Extract.
type InstallOptions struct {
	// IsAwaited says that handlers are faulting on the ranges. Otherwise they take only the CPU time that nothing else uses.
	IsAwaited bool
	// IsSpeculative, if set, reports whether the version has no demand. It then delays no other installation, and slows down while
	// the CPUs are busy, because the idle installers of all hosts on a machine together outweigh sandboxes, and count as load.
	IsSpeculative func() bool
	// IsFetching, if set, reports whether the caller is still bringing the chunks to the Disk. Until it is not, each
	// range is installed when its chunk is there, and none is requested.
	IsFetching func() bool
	// CheckProgress, if set, is called every few megabytes, and stops the installation with an error.
	CheckProgress func() error
}

// Fill puts ranges in the page cache, in about the given order, and skips pages that are there already. Calls must not overlap.
func (v *Volume) Fill(ctx context.Context, ranges []manifest.Range, options InstallOptions) error {
	if v.hasFill.Store(true); options.IsAwaited {
		defer v.fileSystem.faults.beginFill(v, ranges)()
	}
	return v.runInstaller(ctx, installJob{InstallOptions: options, ranges: ranges})
}

// installJob is the work of one installer.
type installJob struct {
	InstallOptions
	ranges []manifest.Range
	// outputs, if set, has a file for each node of outputIDs. They receive the ranges, which cover them in order, instead of the page cache.
	outputs   []*os.File
	outputIDs []manifest.NodeID
}

func (v *Volume) runInstaller(ctx context.Context, job installJob) error {
	if len(job.ranges) == 0 {
		return nil
	}
	sender, name := &rangeSender{installJob: job, volume: v, allocatedSizes: make([]int64, len(job.outputs))}, idleInstallerName
	if job.IsAwaited {
		name = installerName
	}
	if err := sender.acquireSlot(ctx); err != nil {
		return err
	}
	defer sender.releaseSlot()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The installer gets its parent-death signal when the thread that started it exits.
	return osthread.RunDisposable(func() error {
		var messages bytes.Buffer
		command, input, err := v.fileSystem.startInstaller(ctx, name, job.outputs, &messages)
		if err != nil {
			return fmt.Errorf("start page installer: %w", err)
		}
		defer v.fileSystem.prefetchers.add(command.Process.Pid)()
		// On this locked thread, every wake-up would cost a thread switch.
		sent := make(chan error, 1)
		go func() {
			// Without the flush, an error would leave the installer a part of a request, and it would fail too.
			sender.writer = bufio.NewWriterSize(input, pipeBufferBytes/2)
			sent <- cmp.Or(sender.sendRanges(ctx), sender.writer.Flush(), input.Close())
		}()
		if !job.IsAwaited {
			defer v.fileSystem.installerClock.track(command.Process.Pid)()
		}
		exitErr := command.Wait()
		cancel() // After a failure, the sender may be waiting for chunks.
		if sendErr := <-sent; exitErr == nil {
			return sendErr
		}
		return fmt.Errorf("page installer: %w: %s", exitErr, messages.Bytes())
	})
}

func (f *FileSystem) startInstaller(ctx context.Context, name string, outputs []*os.File, messages io.Writer) (*exec.Cmd, *os.File, error) {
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
	command.Stdin, command.Stderr, command.ExtraFiles = reader, messages, append([]*os.File{device}, outputs...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error {
		_ = setIdlePriority(command.Process.Pid, false) // An awaited fill may be waiting for the exit.
		return command.Process.Kill()
	}
	if err := command.Start(); err != nil {
		writer.Close()
		return nil, nil, err
	}
	return command, writer, nil
}
