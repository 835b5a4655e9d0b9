package launcher

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// Entry is a program that moves a prepared process into its sandbox, and then
// starts a function there. It is immutable, and serves any number of processes.
type Entry struct {
	program  *stub.Program
	executes bool                // ends in execve
	process  *checkpoint.Process // nil unless the entry restores one
	// maxElapsed limits the time that the restored process sees since its checkpoint.
	maxElapsed time.Duration
	// lastBeforeResume follows the restore of the memory.
	lastBeforeResume stub.Instruction

	// Addresses of the values that differ between processes, in ascending order.
	mountsPath   uint64
	owners       []uint64 // chown's user and group arguments
	clockOffsets uint64   // the text for timens_offsets
	countdowns   []checkpoint.Countdown
}

// NewBootEntry returns an entry that executes argv in workingDirectory.
func NewBootEntry(workingDirectory string, argv, env []string) *Entry {
	p := stub.NewProgram(stub.ProgramAddress)
	entry := &Entry{program: p, executes: true}
	entry.appendConfinement(nil)
	p.Open("/dev/null", unix.O_RDONLY)
	p.Call(unix.SYS_DUP, fdLog)
	p.Call(unix.SYS_DUP, fdLog)
	p.Call(unix.SYS_CLOSE_RANGE, fdControl, stub.LastDescriptor, unix.CLOSE_RANGE_CLOEXEC)
	p.Call(unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, p.Words(checkpoint.MaxDescriptors, checkpoint.MaxDescriptors))
	p.Call(unix.SYS_UMASK, 0o022)
	p.Call(unix.SYS_CHDIR, p.String(workingDirectory))
	appendDropCapabilities(p)
	appendProgressMessage(p, fdControl)
	p.Call(unix.SYS_READ, fdControl, p.Words(0), 1) // returns at Process.Resume
	p.Call(unix.SYS_EXECVE, p.String(argv[0]), p.Strings(argv), p.Strings(env))
	return entry
}

// NewRestoreEntry returns an entry that restores process, whose data files are
// in dataDirectory.
func NewRestoreEntry(dataDirectory string, process *checkpoint.Process) *Entry {
	p := stub.NewProgram(stub.ProgramAddress)
	entry := &Entry{program: p, process: process, maxElapsed: math.MaxInt64}
	for index := range process.DataFileCount {
		p.Open(filepath.Join(dataDirectory, checkpoint.DataFileName(index+1)), unix.O_RDONLY)
		p.MoveDescriptor(0, uint64(fdFirstFile+index))
	}
	entry.appendConfinement(process.TemporaryFiles)
	entry.countdowns = process.AppendRestore(p, checkpoint.Environment{
		Report: fdControl, RuntimeAPI: fdRuntimeAPI, Log: fdLog, FirstDataFile: fdFirstFile,
		DropCapabilities: func() { appendDropCapabilities(p) },
		ReportThreads:    func(report uint64) { appendProgressMessage(p, report) },
		WaitResume: func(report uint64) {
			entry.lastBeforeResume = p.Nop()
			p.Call(unix.SYS_READ, report, p.Words(0), 1) // returns at Process.Resume
		},
	})
	return entry
}

// WithMaxElapsed returns an entry whose process sees at most maxElapsed since its checkpoint, except on the wall clock.
func (e *Entry) WithMaxElapsed(maxElapsed time.Duration) *Entry {
	limited := *e
	limited.maxElapsed = maxElapsed
	return &limited
}

// WithPopulatedPages returns a restore entry whose process has its own pages at addresses before it resumes, unless
// that program would be too long.
func (e *Entry) WithPopulatedPages(addresses []uint64) *Entry {
	extended := *e
	extended.program = e.program.Insert(e.lastBeforeResume, func(p *stub.Program) { checkpoint.AppendPopulation(p, addresses) })
	if extended.Size() > MaxProgramBytes {
		return e
	}
	return &extended
}

// Size returns the length of the program, which must not exceed MaxProgramBytes.
func (e *Entry) Size() int { return len(e.program.Bytes()) }

// instantiate returns the parts of the program for a process that starts now. A restored
// process's clocks are those of its checkpoint plus the elapsed time, whatever this host's uptime.
func (e *Entry) instantiate(hostUserID uint32, mounts *Mounts) [][]byte {
	offsets := getHostClockOffsets()
	var elapsed time.Duration
	if e.process != nil {
		elapsed = min(e.process.GetElapsed(), e.maxElapsed)
		now := checkpoint.ReadClocks()
		offsets.Monotonic += e.process.Clocks.Monotonic + elapsed - now.Monotonic
		offsets.BootTime += e.process.Clocks.BootTime + elapsed - now.BootTime
	}
	edits := []stub.Edit{{Address: e.mountsPath, Data: mounts.path[:]}}
	for _, address := range e.owners {
		edits = append(edits, stub.Edit{Address: address, Data: binary.LittleEndian.AppendUint32(nil, hostUserID)})
	}
	edits = append(edits, stub.Edit{Address: e.clockOffsets, Data: formatClockOffsets(offsets)})
	for _, countdown := range e.countdowns {
		edits = append(edits, countdown.BuildEdit(elapsed))
	}
	return e.program.Patch(edits)
}

// appendConfinement takes away the process's access to the host.
func (e *Entry) appendConfinement(files []checkpoint.TemporaryFile) {
	p := e.program
	e.appendPrivateMounts(files)

	offsets := formatClockOffsets(checkpoint.Clocks{})
	e.clockOffsets = p.Data(offsets)
	p.Call(unix.SYS_WRITE, fdClockOffsets, e.clockOffsets, uint64(len(offsets)))
	p.CallPrivileged(unix.SYS_SETNS, fdTimeNamespace, unix.CLONE_NEWTIME)

	// The capabilities that remain apply only inside the user namespace.
	p.CallPrivileged(unix.SYS_SETNS, fdInit, unix.CLONE_NEWUSER|unix.CLONE_NEWIPC)
	p.Call(unix.SYS_SETRESGID, UserID, UserID, UserID)
	p.Call(unix.SYS_SETRESUID, UserID, UserID, UserID)
	p.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1) // so that the process owns /proc/self
}

func appendDropCapabilities(p *stub.Program) {
	p.Call(unix.SYS_CAPSET, p.Value(unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}), p.Value([2]unix.CapUserData{}))
}

// appendProgressMessage writes a report of zeros, which no failure produces.
func appendProgressMessage(p *stub.Program, control uint64) {
	p.Call(unix.SYS_WRITE, control, p.Data(make([]byte, stub.ReportBytes)), uint64(stub.ReportBytes))
}

// formatClockOffsets returns text of the same length for any offsets.
func formatClockOffsets(offsets checkpoint.Clocks) []byte {
	monotonic, bootTime := unix.NsecToTimespec(int64(offsets.Monotonic)), unix.NsecToTimespec(int64(offsets.BootTime))
	return fmt.Appendf(nil, "monotonic %12d %9d\nboottime %12d %9d\n", monotonic.Sec, monotonic.Nsec, bootTime.Sec, bootTime.Nsec)
}

// getHostClockOffsets returns the offsets of this process's time namespace.
// Offsets are relative to the machine's clocks, not to the parent namespace's.
var getHostClockOffsets = sync.OnceValue(func() checkpoint.Clocks {
	text, _ := os.ReadFile("/proc/self/timens_offsets")
	var name string
	var monotonic, bootTime unix.Timespec
	_, _ = fmt.Fscan(strings.NewReader(string(text)), &name, &monotonic.Sec, &monotonic.Nsec, &name, &bootTime.Sec, &bootTime.Nsec)
	return checkpoint.Clocks{Monotonic: time.Duration(monotonic.Nano()), BootTime: time.Duration(bootTime.Nano())}
})
