package launcher

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	program      *stub.Program
	clockOffsets uint64             // address of the text for timens_offsets
	clocks       *checkpoint.Clocks // nil keeps the host's clocks
	owners       []uint64           // addresses of chown's user and group arguments
}

// NewBootEntry returns an entry that executes argv in the root file system
// rootDirectory, with workingDirectory inside it.
func NewBootEntry(rootDirectory, workingDirectory string, argv, env []string) *Entry {
	p := stub.NewProgram(stub.ProgramAddress)
	entry := &Entry{program: p}
	entry.appendConfinement(rootDirectory)
	p.Open("/dev/null", unix.O_RDONLY)
	p.Call(unix.SYS_DUP, fdLog)
	p.Call(unix.SYS_DUP, fdLog)
	p.Call(unix.SYS_CLOSE_RANGE, fdControl, stub.LastDescriptor, unix.CLOSE_RANGE_CLOEXEC)
	p.Call(unix.SYS_SETRLIMIT, unix.RLIMIT_NOFILE, p.Words(checkpoint.MaxDescriptors, checkpoint.MaxDescriptors))
	p.Call(unix.SYS_UMASK, 0o022)
	p.Call(unix.SYS_CHDIR, p.String(workingDirectory))
	appendDropCapabilities(p)
	appendProgressMessage(p, fdControl)
	p.Call(unix.SYS_EXECVE, p.String(argv[0]), p.Strings(argv), p.Strings(env))
	return entry
}

// NewRestoreEntry returns an entry that restores process, whose data files are
// in dataDirectory, in the root file system rootDirectory.
func NewRestoreEntry(rootDirectory, dataDirectory string, process *checkpoint.Process) *Entry {
	p := stub.NewProgram(stub.ProgramAddress)
	entry := &Entry{program: p, clocks: &process.Clocks}
	for index := range process.DataFileCount {
		p.Open(filepath.Join(dataDirectory, checkpoint.DataFileName(index+1)), unix.O_RDONLY)
		p.MoveDescriptor(0, uint64(fdFirstFile+index))
	}
	entry.appendLargeFiles(filepath.Join(dataDirectory, checkpoint.LargeFileDirectory), process.TemporaryFiles)
	entry.appendConfinement(rootDirectory)
	process.AppendRestore(p, checkpoint.Environment{
		Report: fdControl, RuntimeAPI: fdRuntimeAPI, Log: fdLog, FirstDataFile: fdFirstFile,
		DropCapabilities: func() { appendDropCapabilities(p) },
		Finish: func(report uint64) {
			appendProgressMessage(p, report)
			p.Call(unix.SYS_CLOSE, report)
		},
	})
	return entry
}

// Size returns the length of the program, which must not exceed MaxProgramBytes.
func (e *Entry) Size() int { return len(e.program.Bytes()) }

func (e *Entry) isBoot() bool { return e.clocks == nil }

// instantiate returns the parts of the program for a process that starts now. A restored
// process's clocks continue from its checkpoint, so that no timer fires early.
func (e *Entry) instantiate(hostUserID uint32) [][]byte {
	offsets := getHostClockOffsets()
	if !e.isBoot() {
		offsets.Monotonic += e.clocks.Monotonic - readClock(unix.CLOCK_MONOTONIC)
		offsets.BootTime += e.clocks.BootTime - readClock(unix.CLOCK_BOOTTIME)
	}
	var edits []stub.Edit
	for _, address := range e.owners {
		edits = append(edits, stub.Edit{Address: address, Data: binary.LittleEndian.AppendUint32(nil, hostUserID)})
	}
	return e.program.Patch(append(edits, stub.Edit{Address: e.clockOffsets, Data: formatClockOffsets(offsets)}))
}

// appendLargeFiles puts the files of directory under /tmp, as the lower layer of
// an overlay. With metacopy, a file's data is copied only when it is opened for
// writing, and not when it changes its owner, name or mode.
func (e *Entry) appendLargeFiles(directory string, files []checkpoint.TemporaryFile) {
	files = slices.DeleteFunc(slices.Clone(files), func(file checkpoint.TemporaryFile) bool { return file.LargeFile == "" })
	if len(files) == 0 {
		return
	}
	p := e.program
	appendTreeMount(p, directory, lowerMountPoint)
	p.Call(unix.SYS_CLOSE, 0)
	p.Call(unix.SYS_UMASK, 0)
	p.Call(unix.SYS_MKDIR, p.String("/tmp/upper"), 0o1777)
	p.Call(unix.SYS_MKDIR, p.String("/tmp/work"), 0o700)
	const options = "lowerdir=/" + lowerMountPoint + ",upperdir=/tmp/upper,workdir=/tmp/work,redirect_dir=on,metacopy=on"
	p.CallPrivileged(unix.SYS_MOUNT, p.String("tmp"), p.String("/tmp"), p.String("overlay"), unix.MS_NOSUID|unix.MS_NODEV, p.String(options))
	for _, file := range files {
		chown := p.Call(unix.SYS_LCHOWN, p.String("/tmp/"+file.LargeFile))
		e.owners = append(e.owners, chown.ArgumentAddress(1), chown.ArgumentAddress(2))
	}
	p.CallPrivileged(unix.SYS_SETNS, fdHostMounts, unix.CLONE_NEWNS)
}

// appendConfinement takes away the process's access to the host.
func (e *Entry) appendConfinement(rootDirectory string) {
	p := e.program
	appendRootChange(p, rootDirectory)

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

// appendRootChange mounts rootDirectory over the sandbox's base root. It uses
// chroot because pivot_root visits every thread of the machine, and because
// the mounts underneath hold nothing of the host's.
func appendRootChange(p *stub.Program, rootDirectory string) {
	const root = 0
	appendTreeMount(p, rootDirectory, "/")
	for _, name := range mountPoints {
		path := p.String(name)
		p.CallPrivileged(unix.SYS_MOVE_MOUNT, stub.CurrentDirectory, path, root, path, 0)
	}
	p.Call(unix.SYS_FCHDIR, root)
	p.CallPrivileged(unix.SYS_CHROOT, p.String("."))
	p.Call(unix.SYS_CLOSE, root)
}

// appendTreeMount mounts the host's directory source, read-only, at target in
// the sandbox's mount namespace. It leaves the process in that namespace, with
// the new mount open as descriptor 0.
func appendTreeMount(p *stub.Program, source, target string) {
	empty := p.String("")
	p.CallPrivileged(unix.SYS_OPEN_TREE, stub.CurrentDirectory, p.String(source), unix.OPEN_TREE_CLONE)
	attributes := unix.MountAttr{
		Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV, Propagation: unix.MS_PRIVATE,
	}
	p.CallPrivileged(unix.SYS_MOUNT_SETATTR, 0, empty, unix.AT_EMPTY_PATH, p.Value(attributes), unix.MOUNT_ATTR_SIZE_VER0)
	p.CallPrivileged(unix.SYS_SETNS, fdSandboxMounts, unix.CLONE_NEWNS)
	p.CallPrivileged(unix.SYS_MOVE_MOUNT, 0, empty, stub.CurrentDirectory, p.String(target), unix.MOVE_MOUNT_F_EMPTY_PATH)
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

func readClock(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // cannot fail for these clocks
	return time.Duration(now.Nano())
}
