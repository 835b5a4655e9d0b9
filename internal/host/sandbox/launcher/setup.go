package launcher

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

const (
	endOfUserSpace = 0x7ffffffff000
	maxSignal      = 64
	// NiceIncrement ranks sandboxes below their host, which keeps leases and page faults served when
	// functions use every core. At 10, one busy neighbour starves the sandboxes.
	NiceIncrement = 5
	maxNice       = 19
	// launcherNiceDecrement gives a launcher the weight of 28 of its sandboxes' threads, so that it keeps up with the starts
	// while handlers are queueing for the CPUs. That needs CAP_SYS_NICE.
	launcherNiceDecrement = 15
	// StartTimeSlice is the time slice of a launcher, which its sandboxes inherit. It is the shortest that Linux takes; before 6.12 it is ignored.
	StartTimeSlice = 100 * time.Microsecond
)

// setUp runs the launcher's first program, and returns the listener of the filter that it installs.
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

// GetNice returns the nice value of the calling thread.
func GetNice() int {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // cannot fail for the caller
	return maxNice + 1 - priority
}

func getSandboxNice() int { return min(maxNice, GetNice()+NiceIncrement) }

func appendProcessSetup(p *stub.Program) error {
	p.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, p.String("burst-launcher"))
	p.Call(unix.SYS_SETNS, fdPIDNamespace, unix.CLONE_NEWNET)
	p.Call(unix.SYS_SETNS, fdFirstFree, unix.CLONE_NEWUTS)
	p.Call(unix.SYS_CLOSE_RANGE, fdPIDNamespace, stub.LastDescriptor)
	p.Open("/proc/self/ns/pid", unix.O_RDONLY)
	p.Call(unix.SYS_SETGROUPS, 0, 0)

	// With autogroups, a launcher's sandboxes together have the weight of one
	// process at this nice value, however many of them are runnable.
	var groupName string
	var groupNice int
	group, _ := os.ReadFile("/proc/self/autogroup")
	_, _ = fmt.Sscanf(string(group), "%s nice %d", &groupName, &groupNice)
	p.Call(unix.SYS_SCHED_SETATTR, 0, p.Value(unix.SchedAttr{Size: unix.SizeofSchedAttr, Nice: int32(getSandboxNice()), Runtime: uint64(StartTimeSlice)}), 0).IgnoreFailure()
	p.Call(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, uint64(getSandboxNice()-launcherNiceDecrement)).IgnoreFailure()
	p.Open("/proc/self/autogroup", unix.O_WRONLY).IgnoreFailure()
	nice := strconv.Itoa(min(maxNice, groupNice+NiceIncrement))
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
