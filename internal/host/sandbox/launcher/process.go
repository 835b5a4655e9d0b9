package launcher

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// Process is the function's process in a sandbox. Its owner must call Reap and
// WaitGone, or else Discard, once.
type Process struct {
	PID        int
	InnerPID   int // in the sandbox's PID namespace
	HostUserID uint32
	// RuntimeAPI and Log are the host's ends of the process's connection and
	// output. Unless the process is discarded, its owner closes them.
	RuntimeAPI *net.UnixConn
	Log        *os.File

	control *net.UnixConn
	initPID int

	prepareOnce sync.Once
	prepareErr  error

	mu       sync.Mutex
	isReaped bool // the PIDs may belong to other processes
}

// ExecError reports that the function's executable could not be started.
type ExecError struct{ error }

// Run sends the process its only program, which starts from a copy of mounts.
func (p *Process) Run(entry *Entry, mounts *Mounts) error {
	return sendProgram(p.control, entry.instantiate(p.HostUserID, mounts)...)
}

// WaitPrepared waits until the process leads its process group and is ready for
// Run, which may also be called earlier.
func (p *Process) WaitPrepared() error {
	p.prepareOnce.Do(func() { p.prepareErr = p.readProgress(nil) })
	return p.prepareErr
}

// WaitStarted waits until entry has handed the process to the function's code.
func (p *Process) WaitStarted(entry *Entry) error {
	defer p.control.Close()
	if err := p.WaitPrepared(); err != nil {
		return err
	}
	if err := p.readProgress(entry.program.Bytes()); err != nil || !entry.executes {
		return err
	}
	if report, _ := io.ReadAll(io.LimitReader(p.control, int64(stub.ReportBytes))); len(report) > 0 {
		return &ExecError{stub.DecodeFailure(report, entry.program.Bytes())}
	}
	return nil
}

// readProgress reads the message of appendProgressMessage, or a failure report.
func (p *Process) readProgress(program []byte) error {
	message := make([]byte, stub.ReportBytes)
	if _, err := io.ReadFull(p.control, message); err != nil {
		return errors.New("the process was killed before it started")
	}
	if bytes.Count(message, []byte{0}) == len(message) {
		return nil
	}
	return stub.DecodeFailure(message, program)
}

// Kill sends SIGKILL to the sandbox's processes and does not wait.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isReaped {
		return
	}
	// Init kills the rest only once it is scheduled.
	if p.PID != 0 {
		_ = unix.Kill(-p.PID, unix.SIGKILL)
		_ = unix.Kill(p.PID, unix.SIGKILL)
	}
	_ = unix.Kill(p.initPID, unix.SIGKILL)
}

// Reap returns the status of the process, which must have exited, and kills the rest of the sandbox.
func (p *Process) Reap() unix.WaitStatus {
	p.mu.Lock()
	p.isReaped = true
	p.mu.Unlock()
	_ = unix.Kill(p.initPID, unix.SIGKILL)
	return reap(p.PID)
}

// WaitGone follows Reap, and returns when every process of the sandbox is gone. It occupies no thread while it waits.
func (p *Process) WaitGone() {
	waitForExit(p.initPID)
	reap(p.initPID)
}

// Discard kills a process that has not been given a program, and waits for it.
func (p *Process) Discard() {
	p.Kill()
	p.Log.Close()
	for _, conn := range []*net.UnixConn{p.control, p.RuntimeAPI} {
		if conn != nil {
			conn.Close()
		}
	}
	if p.PID != 0 {
		p.WaitExited()
		p.Reap()
	}
	p.WaitGone()
}

// waitForExit waits until a child can be reaped.
func waitForExit(pid int) {
	for !hasExitedAfterPoll(pid) {
		time.Sleep(descriptorRetryInterval)
	}
}

const descriptorRetryInterval = 100 * time.Millisecond

// hasExitedAfterPoll returns false only if this process is out of descriptors.
func hasExitedAfterPoll(pid int) bool {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return errors.Is(err, unix.ESRCH)
	}
	file := os.NewFile(uintptr(descriptor), "pidfd")
	defer file.Close()
	raw, err := file.SyscallConn()
	return err == nil && raw.Read(func(fd uintptr) bool {
		for {
			// waitid would also consume the ptrace stops of a tracer in this process.
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			if !errors.Is(err, unix.EINTR) {
				return readyCount > 0
			}
		}
	}) == nil
}

func reap(pid int) (status unix.WaitStatus) {
	for {
		if _, err := unix.Wait4(pid, &status, unix.WALL, nil); !errors.Is(err, unix.EINTR) {
			return status
		}
	}
}
