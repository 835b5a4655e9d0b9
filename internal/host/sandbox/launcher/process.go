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
	// output. Open sets them. Unless the process is discarded, its owner closes them.
	RuntimeAPI *net.UnixConn
	Log        *os.File

	// Every change of a descriptor that the runtime's poller watches wakes this process. The files are therefore
	// in blocking mode until Open, and control, a duplicate of controlFile, is open only until WaitStarted.
	controlFile, runtimeAPIFile, logFile *os.File
	control                              *net.UnixConn
	initPID                              int

	prepareOnce sync.Once
	prepareErr  error

	mu       sync.Mutex
	isReaped bool // the PIDs may belong to other processes
}

// ExecError reports that the function's executable could not be started.
type ExecError struct{ error }

// Open must precede every method but Discard.
func (p *Process) Open() error {
	defer p.runtimeAPIFile.Close()
	defer p.logFile.Close()
	var controlErr, runtimeAPIErr error
	p.control, controlErr = newConn(p.controlFile)
	p.RuntimeAPI, runtimeAPIErr = newConn(p.runtimeAPIFile)
	log, logErr := unix.FcntlInt(p.logFile.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if logErr == nil {
		logErr = unix.SetNonblock(log, true)
		p.Log = os.NewFile(uintptr(log), "log")
	}
	return errors.Join(controlErr, runtimeAPIErr, logErr)
}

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

// WaitStarted waits until the process has all the threads that entry creates. It need not have finished
// entry; see GetLateFailure.
func (p *Process) WaitStarted(entry *Entry) error {
	defer p.control.Close()
	if err := p.WaitPrepared(); err != nil {
		return err
	}
	return p.readProgress(entry.program.Bytes())
}

// Resume lets the process go on to the function's code. It must follow WaitStarted.
func (p *Process) Resume() { _ = unix.Shutdown(int(p.controlFile.Fd()), unix.SHUT_WR) }

// GetLateFailure returns the error with which entry failed after WaitStarted, or nil. It does not wait.
func (p *Process) GetLateFailure(entry *Entry) error {
	report := make([]byte, stub.ReportBytes)
	if byteCount, _, _ := unix.Recvfrom(int(p.controlFile.Fd()), report, unix.MSG_DONTWAIT); byteCount <= 0 {
		return nil
	}
	err := stub.DecodeFailure(report, entry.program.Bytes())
	if entry.executes {
		return &ExecError{err}
	}
	return err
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
	// Init kills every process, but only once it is scheduled.
	if p.PID != 0 {
		_ = unix.Kill(-p.PID, unix.SIGKILL)
	}
	_ = unix.Kill(p.initPID, unix.SIGKILL)
}

// WaitExited waits until the process has exited. It stays in /proc until Reap.
func (p *Process) WaitExited() { waitForExit(p.PID) }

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
	p.controlFile.Close()
	waitForExit(p.initPID)
	reap(p.initPID)
}

// Discard kills a process that has not been given a program, and waits for it.
func (p *Process) Discard() {
	p.Kill()
	for _, file := range []*os.File{p.Log, p.logFile, p.runtimeAPIFile} {
		file.Close()
	}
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
