// Package launcher creates isolated processes that wait for a stub program.
//
// A Launcher is a child process that runs only the stub, under the seccomp
// filter that its descendants inherit. For each sandbox it forks an init process
// in new user, PID and IPC namespaces, and a second process that prepares a
// time namespace and joins a cgroup. None of this depends on the function, so it can be done
// before a request arrives. Both processes are children of the host. An Entry
// then gives the second one its mounts and clocks and takes its privileges away.
package launcher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/osthread"
)

// The launcher's descriptors.
const (
	fdControl = 3 + iota
	fdHostAlive
	fdBaseMounts
	fdPIDNamespace // during setup, the network namespace
	fdFirstFree    // during setup, the UTS namespace
	fdExecutable   // only during setup, like its copy
	fdExecutableCopy
)

// MaxProgramBytes is the size of the largest program that a process accepts.
const MaxProgramBytes = stub.EndAddress - stub.ProgramAddress

// Launcher is a process that forks sandboxes. It is not safe for concurrent use.
type Launcher struct {
	command *exec.Cmd
	control *net.UnixConn
}

// Start starts a launcher. It returns the listener of its seccomp filter too,
// which belongs to the caller.
func Start(shared *Shared) (*Launcher, *os.File, error) {
	launcher, err := startProcess(shared)
	if err != nil {
		return nil, nil, fmt.Errorf("start launcher: %w", err)
	}
	listener, err := launcher.setUp()
	if err != nil {
		launcher.Close()
		return nil, nil, fmt.Errorf("set up launcher: %w", err)
	}
	return launcher, listener, nil
}

// GetProcessID returns the launcher's ID.
func (l *Launcher) GetProcessID() int { return l.command.Process.Pid }

// Close ends the launcher, and none of its sandboxes.
func (l *Launcher) Close() {
	l.control.Close()
	_ = l.command.Process.Kill()
	_ = l.command.Wait()
}

func startProcess(shared *Shared) (*Launcher, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	remote := os.NewFile(uintptr(pair[1]), "control")
	defer remote.Close()
	local := os.NewFile(uintptr(pair[0]), "control")
	defer local.Close()
	control, err := newConn(local)
	if err != nil {
		return nil, err
	}
	command := &exec.Cmd{
		Path: fmt.Sprintf("/proc/self/fd/%d", fdExecutable), Args: []string{"burst-launcher"}, Env: []string{}, Dir: "/",
		ExtraFiles:  []*os.File{remote, shared.hostAlive, shared.baseMounts, shared.network, shared.hostname},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	for range 2 {
		executable, err := createExecutable()
		if err != nil {
			return nil, errors.Join(err, control.Close())
		}
		defer executable.Close()
		command.ExtraFiles = append(command.ExtraFiles, executable)
	}
	// When the starting thread exits, the main thread becomes the parent of the launcher, and so of its
	// sandboxes. A tracer's waitid would visit all children of its own thread.
	if err := osthread.RunDisposable(command.Start); err != nil {
		return nil, errors.Join(err, control.Close())
	}
	return &Launcher{command, control}, nil
}

func createExecutable() (*os.File, error) {
	// MFD_EXEC overrides vm.memfd_noexec=1. Kernels without that setting reject it.
	descriptor, err := unix.MemfdCreate("burst-stub", unix.MFD_CLOEXEC|unix.MFD_EXEC)
	if errors.Is(err, unix.EINVAL) {
		descriptor, err = unix.MemfdCreate("burst-stub", unix.MFD_CLOEXEC)
	}
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "burst-stub")
	if _, err := file.Write(stub.Executable(resident.program)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// newConn duplicates file.
func newConn(file *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// appendReply sends the host the 8 bytes at address and some descriptors, and
// waits for the next program.
func appendReply(p *stub.Program, address uint64, descriptors ...int) {
	rights := unix.UnixRights(descriptors...)
	p.Call(unix.SYS_SENDMSG, fdControl, p.Words(0, 0, p.Words(address, 8), 1, p.Data(rights), uint64(len(rights)), 0), 0)
	p.Call(unix.SYS_CLOSE_RANGE, fdFirstFree, stub.LastDescriptor)
	p.Jump(resident.receive)
}

// call runs a program that ends with appendReply.
func (l *Launcher) call(p *stub.Program, descriptorCount int) (reply []byte, descriptors []int, err error) {
	if err := sendProgram(l.control, p.Bytes()); err != nil {
		return nil, nil, err
	}
	reply, rights := make([]byte, stub.ReportBytes), make([]byte, unix.CmsgSpace(4*descriptorCount))
	replyBytes, rightsBytes, _, _, err := l.control.ReadMsgUnix(reply, rights)
	if err != nil {
		return nil, nil, fmt.Errorf("read the launcher's reply: %w", err)
	}
	if replyBytes == stub.ReportBytes {
		return nil, nil, stub.DecodeFailure(reply, p.Bytes())
	}
	if messages, _ := unix.ParseSocketControlMessage(rights[:rightsBytes]); len(messages) == 1 {
		descriptors, _ = unix.ParseUnixRights(&messages[0])
	}
	if len(descriptors) != descriptorCount {
		for _, descriptor := range descriptors {
			unix.Close(descriptor)
		}
		return reply, nil, fmt.Errorf("received %d of %d descriptors from the launcher: %w", len(descriptors), descriptorCount, unix.EMFILE)
	}
	return reply, descriptors, nil
}

func sendProgram(control *net.UnixConn, parts ...[]byte) error {
	var length uint64
	for _, part := range parts {
		length += uint64(len(part))
	}
	message := append(net.Buffers{binary.LittleEndian.AppendUint64(nil, length)}, parts...)
	if _, err := message.WriteTo(control); err != nil {
		return fmt.Errorf("send a program to the stub: %w", err)
	}
	return nil
}
