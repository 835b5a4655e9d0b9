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
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// The launcher's descriptors.
const (
	fdControl = 3 + iota
	fdHostAlive
	fdSuspended
	fdResumed
	fdBaseMounts
	fdPIDNamespace // during setup, the network namespace
	fdFirstFree    // during setup, the UTS namespace
	fdExecutable   // only during setup, like its copy
	fdExecutableCopy
)

// MaxProgramBytes is the size of the largest program that a process accepts.
const MaxProgramBytes = stub.EndAddress - stub.ProgramAddress

const (
	endOfUserSpace = 0x7ffffffff000
	maxSignal      = 64
	// sandboxNice keeps leases, Raft and page faults served when functions use every
	// core. At 10, one busy neighbour starves the sandboxes.
	sandboxNice = 5
)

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
	control, err := newConn(pair[0])
	if err != nil {
		return nil, err
	}
	command := &exec.Cmd{
		Path: fmt.Sprintf("/proc/self/fd/%d", fdExecutable), Args: []string{"burst-launcher"}, Env: []string{}, Dir: "/",
		ExtraFiles:  []*os.File{remote, shared.hostAlive, shared.suspended, shared.resumed, shared.baseMounts, shared.network, shared.hostname},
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
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, control.Close())
	}
	return &Launcher{command, control}, nil
}

func createExecutable() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("burst-stub", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "burst-stub")
	if _, err := file.Write(stub.Executable(resident.program)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func newConn(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), "socket")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

func (l *Launcher) setUp() (*os.File, error) {
	if _, err := io.ReadFull(l.control, make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("wait for the stub: %w", err)
	}
	p := stub.NewProgram(stub.ProgramAddress)
	if err := errors.Join(appendMemorySetup(p, l.command.Process.Pid), appendProcessSetup(p), appendFilterSetup(p)); err != nil {
		return nil, err
	}
	_, descriptors, err := l.call(p, 1)
	if err != nil {
		return nil, err
	}
	listener := os.NewFile(uintptr(descriptors[0]), "seccomp")
	// Overwrite the cookie, which the first program left in memory.
	erase := stub.NewProgram(stub.ProgramAddress)
	erase.Data(make([]byte, len(p.Bytes())))
	erase.Jump(resident.receive)
	if err := sendProgram(l.control, erase.Bytes()); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// appendMemorySetup empties the address space above the stub's region.
func appendMemorySetup(p *stub.Program, pid int) error {
	// The kernel replaces /proc/self/exe only while the old file is not mapped.
	const flags = unix.MAP_PRIVATE | unix.MAP_FIXED
	p.Call(unix.SYS_MMAP, stub.CodeAddress, stub.PageSize, unix.PROT_READ|unix.PROT_EXEC, flags, fdExecutableCopy, stub.PageSize)
	p.Call(unix.SYS_MMAP, stub.ResidentAddress, stub.PageSize, unix.PROT_READ|unix.PROT_WRITE, flags, fdExecutableCopy, 2*stub.PageSize)

	areas, areasErr := checkpoint.ReadAreas(pid)
	vdso, image, vdsoErr := checkpoint.ReadVDSO(pid)
	if err := errors.Join(areasErr, vdsoErr); err != nil {
		return err
	}
	var shift uint64
	for _, area := range areas {
		if area.Name == "[vdso]" || strings.HasPrefix(area.Name, "[vvar") {
			shift = cmp.Or(shift, area.Start-stub.VDSOAddress)
			p.Call(unix.SYS_MREMAP, area.Start, area.Length(), area.Length(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, area.Start-shift)
		}
	}
	p.Call(unix.SYS_MUNMAP, stub.EndAddress, endOfUserSpace-stub.EndAddress)

	table, err := stub.BuildVDSOTable(image, vdso.Start-shift)
	p.Call(unix.SYS_PWRITE64, fdExecutableCopy, p.Words(table...), uint64(8*len(table)), 0)
	p.Call(unix.SYS_MMAP, stub.VDSOTableAddress, stub.PageSize, unix.PROT_READ, flags, fdExecutableCopy, 0)
	return err
}

func appendProcessSetup(p *stub.Program) error {
	p.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, p.String("burst-launcher"))
	p.Call(unix.SYS_SETNS, fdPIDNamespace, unix.CLONE_NEWNET)
	p.Call(unix.SYS_SETNS, fdFirstFree, unix.CLONE_NEWUTS)
	p.Call(unix.SYS_CLOSE_RANGE, fdPIDNamespace, stub.LastDescriptor)
	p.Open("/proc/self/ns/pid", unix.O_RDONLY)
	p.Call(unix.SYS_SETGROUPS, 0, 0)

	// With autogroups, a launcher's sandboxes together have the weight of one
	// process at this nice value, however many of them are runnable.
	p.Call(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, sandboxNice).IgnoreFailure() // already lower
	p.Open("/proc/self/autogroup", unix.O_WRONLY).IgnoreFailure()
	nice := strconv.Itoa(sandboxNice)
	p.Call(unix.SYS_WRITE, fdFirstFree, p.String(nice), uint64(len(nice))).IgnoreFailure()
	p.Call(unix.SYS_CLOSE_RANGE, fdFirstFree, stub.LastDescriptor)

	defaultAction := p.Value(checkpoint.SignalAction{})
	for signal := range uint64(maxSignal) {
		p.Call(unix.SYS_RT_SIGACTION, signal+1, defaultAction, 0, 8).IgnoreFailure() // SIGKILL and SIGSTOP
	}
	p.Call(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, p.Words(0), 0, 8)
	// An init process inherits this, so the kernel reaps the orphans that it adopts.
	const ignore = 1
	p.Call(unix.SYS_RT_SIGACTION, uint64(unix.SIGCHLD), p.Value(checkpoint.SignalAction{Handler: ignore}), 0, 8)

	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	p.Call(unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, p.Words(limit.Max, limit.Max))
	return err
}

func appendFilterSetup(p *stub.Program) error {
	var random [8]byte
	_, _ = rand.Read(random[:])
	cookie := binary.LittleEndian.Uint64(random[:])
	filter, err := seccomp.BuildFilter(cookie)
	p.SetCookie(cookie)
	p.Call(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	p.Call(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, seccomp.InstallFlags, p.Words(uint64(len(filter)), p.Value(filter)))
	appendReply(p, p.Words(0), fdFirstFree)
	return err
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
