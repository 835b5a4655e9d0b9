package launcher

import (
	"fmt"
	"os"
	"path"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// TemporaryBytes is the size of /tmp.
const TemporaryBytes = 512 << 20

var temporaryMountOptions = fmt.Sprintf("size=%d,nr_inodes=65536,mode=1777", TemporaryBytes)

// These files, if a root has them, are mounted over those of the same name in /proc.
const (
	MeminfoPath = "/etc/meminfo"
	CPUInfoPath = "/etc/cpuinfo"
	StatPath    = "/etc/stat"
)

// Mounts is a mount namespace that holds a function's root and /dev. Sandboxes
// copy it, because every mount operation on a machine takes the same lock, and
// a copy is one operation.
type Mounts struct {
	namespace *os.File
	path      [mountsPathBytes]byte // a C string that names namespace
}

const mountsPathBytes = 48

// NewMountsEntry returns an entry that builds the namespace for OpenMounts and
// then waits to be killed. largeFileDirectory, unless it is empty, becomes the
// lower layer of /tmp.
func NewMountsEntry(rootDirectory, largeFileDirectory string) *Entry {
	const root, largeFiles = 0, 1
	p := stub.NewProgram(stub.ProgramAddress)
	empty := p.String("")
	appendRealTimePolicy(p)
	appendTreeClone(p, rootDirectory, root)
	if largeFileDirectory != "" {
		appendTreeClone(p, largeFileDirectory, largeFiles)
	}
	p.CallPrivileged(unix.SYS_SETNS, fdBaseMounts, unix.CLONE_NEWNS)
	p.CallPrivileged(unix.SYS_UNSHARE, unix.CLONE_NEWNS)
	// A process that joins the namespace gets the topmost mount as its root.
	// pivot_root would visit every thread of the machine.
	p.CallPrivileged(unix.SYS_MOVE_MOUNT, root, empty, stub.CurrentDirectory, p.String("/"), unix.MOVE_MOUNT_F_EMPTY_PATH)
	p.CallPrivileged(unix.SYS_MOVE_MOUNT, stub.CurrentDirectory, p.String("dev"), root, p.String("dev"), 0)
	if largeFileDirectory != "" {
		p.CallPrivileged(unix.SYS_MOVE_MOUNT, largeFiles, empty, root, p.String("tmp"), unix.MOVE_MOUNT_F_EMPTY_PATH)
	}
	appendNormalPolicy(p)
	appendProgressMessage(p, fdControl)
	p.Call(unix.SYS_PAUSE)
	return &Entry{program: p}
}

// appendRealTimePolicy must precede calls that take a machine-wide lock, and appendNormalPolicy must follow them.
//
// The kernel grants its one mount lock in order of arrival. On a busy machine, each waiter would hold
// up all others until it got a CPU, and the lock would limit the machine's starts. A real-time process
// runs at once. Where that policy is not permitted, only the gain is lost. See
// journal/burst-on-one-machine.md.
func appendRealTimePolicy(p *stub.Program) {
	const lowestPriority = 1
	p.Call(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_FIFO, p.Words(lowestPriority)).IgnoreFailure()
}

// appendNormalPolicy keeps the nice value. Its failure ends the process.
func appendNormalPolicy(p *stub.Program) {
	p.Call(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_NORMAL, p.Words(0))
}

// appendTreeClone opens a read-only mount of directory as descriptor, which is
// the lowest free one.
func appendTreeClone(p *stub.Program, directory string, descriptor uint64) {
	p.CallPrivileged(unix.SYS_OPEN_TREE, stub.CurrentDirectory, p.String(directory), unix.OPEN_TREE_CLONE)
	attributes := unix.MountAttr{
		Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV, Propagation: unix.MS_PRIVATE,
	}
	p.CallPrivileged(unix.SYS_MOUNT_SETATTR, descriptor, p.String(""), unix.AT_EMPTY_PATH, p.Value(attributes), unix.MOUNT_ATTR_SIZE_VER0)
}

// OpenMounts runs an entry from NewMountsEntry and returns its namespace. The
// caller then kills the process.
func (p *Process) OpenMounts(entry *Entry) (*Mounts, error) {
	_ = sendProgram(p.control, entry.program.Bytes()) // WaitStarted reports why the process stopped reading
	if err := p.WaitStarted(entry); err != nil {
		return nil, err
	}
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", p.PID))
	if err != nil {
		return nil, err
	}
	mounts := &Mounts{namespace: namespace}
	copy(mounts.path[:], fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd()))
	return mounts, nil
}

// Close releases the namespace. Every process that was given it must have
// started or been killed, because processes find it by its descriptor number.
func (m *Mounts) Close() { m.namespace.Close() }

// appendPrivateMounts copies the Mounts and adds /proc and /tmp.
func (e *Entry) appendPrivateMounts(files []checkpoint.TemporaryFile) {
	const flags = unix.MS_NOSUID | unix.MS_NODEV
	p := e.program
	e.mountsPath = p.Data(make([]byte, mountsPathBytes))
	p.Call(unix.SYS_OPEN, e.mountsPath, unix.O_RDONLY)
	appendRealTimePolicy(p)
	p.CallPrivileged(unix.SYS_SETNS, 0, unix.CLONE_NEWNS)
	p.Call(unix.SYS_CLOSE, 0)
	p.CallPrivileged(unix.SYS_UNSHARE, unix.CLONE_NEWNS)
	temporary := p.String("/tmp")
	p.Call(unix.SYS_CHDIR, temporary) // stays in the lower layer
	p.CallPrivileged(unix.SYS_MOUNT, p.String("proc"), p.String("/proc"), p.String("proc"), flags|unix.MS_NOEXEC, p.String("hidepid=2"))
	for _, source := range []string{MeminfoPath, CPUInfoPath, StatPath} {
		p.CallPrivileged(unix.SYS_MOUNT, p.String(source), p.String("/proc/"+path.Base(source)), 0, unix.MS_BIND).IgnoreFailure()
	}
	p.CallPrivileged(unix.SYS_MOUNT, p.String("tmp"), temporary, p.String("tmpfs"), flags, p.String(temporaryMountOptions))
	if checkpoint.HasLargeFiles(files) {
		// With metacopy, a file's data is copied only when it is opened for
		// writing, and not when it changes its owner, name or mode.
		const options = "lowerdir=.,upperdir=/tmp/upper,workdir=/tmp/work,redirect_dir=on,metacopy=on"
		p.Call(unix.SYS_UMASK, 0)
		p.Call(unix.SYS_MKDIR, p.String("/tmp/upper"), 0o1777)
		p.Call(unix.SYS_MKDIR, p.String("/tmp/work"), 0o700)
		p.CallPrivileged(unix.SYS_MOUNT, p.String("tmp"), temporary, p.String("overlay"), flags, p.String(options))
	}
	appendNormalPolicy(p)
	for _, file := range files {
		if file.LargeFile != "" {
			chown := p.Call(unix.SYS_LCHOWN, p.String("/tmp/"+file.LargeFile))
			e.owners = append(e.owners, chown.ArgumentAddress(1), chown.ArgumentAddress(2))
		}
	}
}
