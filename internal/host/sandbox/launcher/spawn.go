package launcher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

const (
	// UserID is the function's user and group inside the sandbox.
	UserID = 1000
	// firstHostUserID plus the PID of a sandbox's init is its user outside. No
	// two sandboxes of a machine share a user.
	firstHostUserID = 0x70000000
	// A random one of ownerUserCount users from firstOwnerUserID owns each user namespace. No process of a function has one of them.
	firstOwnerUserID, ownerUserCount = firstHostUserID + kernelProcessIDLimit, 1 << 24

	// MaxProcesses bounds a sandbox's processes and threads.
	MaxProcesses = 1024
	// maxPendingSignals bounds a sandbox's queued signals and POSIX timers.
	maxPendingSignals = 1024
	// MinOOMScoreAdjustment is the oom_score_adj of a new process, whose death would free nothing. It still comes before the host.
	MinOOMScoreAdjustment = 500
)

// Descriptors that the launcher creates for a sandbox, in order.
const (
	fdHostControl = fdFirstFree + iota
	fdSandboxControl
	fdHostRuntimeAPI
	fdRuntimeAPI
	fdHostLog
	fdLog
	fdInit
	fdCgroup
	fdFirstFile = fdCgroup // files opened by an Entry
)

// Descriptors that a prepared process opens in place of the launcher's.
const (
	fdClockOffsets  = fdHostAlive
	fdTimeNamespace = fdPIDNamespace
)

// Spawn creates the processes of a sandbox. The second one has innerPID inside the sandbox, and joins a cgroup.
// It may still be preparing when Spawn returns. After an error, close the launcher.
func (l *Launcher) Spawn(innerPID int, attachment cgroup.Attachment) (*Process, error) {
	reply, descriptors, err := l.call(buildSpawnProgram(innerPID, attachment), 3)
	if reply == nil {
		return nil, fmt.Errorf("spawn sandbox: %w", err)
	}
	process := &Process{initPID: int(binary.LittleEndian.Uint32(reply)), PID: int(binary.LittleEndian.Uint32(reply[4:]))}
	process.InnerPID, process.HostUserID = innerPID, uint32(firstHostUserID+process.initPID)
	if err == nil {
		err = process.adopt(descriptors)
	}
	if err != nil {
		process.Discard()
		return nil, fmt.Errorf("spawn sandbox: %w", err)
	}
	return process, nil
}

func (p *Process) adopt(descriptors []int) error {
	p.controlFile = os.NewFile(uintptr(descriptors[0]), "control")
	p.runtimeAPIFile = os.NewFile(uintptr(descriptors[1]), "Runtime API")
	p.logFile = os.NewFile(uintptr(descriptors[2]), "log")
	if p.PID == 0 {
		return errors.New("fork failed: check kernel.pid_max, kernel.threads-max and free memory")
	}
	mapping := fmt.Sprintf("%d %d 1", UserID, p.HostUserID)
	for _, name := range []string{"uid_map", "gid_map"} {
		if err := procfile.Write(procfile.Path(p.initPID, name), mapping); err != nil {
			return err
		}
	}
	// Without CAP_SYS_NICE this is refused, but so was the launcher's higher priority.
	if err := unix.Setpriority(unix.PRIO_PROCESS, p.initPID, getSandboxNice()); err != nil && !errors.Is(err, os.ErrPermission) {
		return os.NewSyscallError("setpriority", err)
	}
	return p.SetOOMScoreAdjustment(MinOOMScoreAdjustment)
}

// SetOOMScoreAdjustment sets the thousandths of the host's memory that the OOM killer adds to the process's size.
func (p *Process) SetOOMScoreAdjustment(adjustment int) error {
	return procfile.Write(procfile.Path(p.PID, "oom_score_adj"), strconv.Itoa(adjustment))
}

func buildSpawnProgram(innerPID int, attachment cgroup.Attachment) *stub.Program {
	p := stub.NewProgram(stub.ProgramAddress)
	unused, pids := p.Words(0), p.Words(0)
	// Sockets made by the host would belong to the host's network namespace.
	p.Call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_STREAM, 0, unused)
	p.Call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_STREAM, 0, unused)
	p.Call(unix.SYS_PIPE, unused)
	forkOptions := stub.CloneOptions{Flags: unix.CLONE_PARENT, ID: innerPID}
	if attachment.IsUnified { // opened first, because a failure after the first clone would leave that process behind
		p.Open(filepath.Dir(attachment.Path), unix.O_PATH)
		p.MoveDescriptor(fdInit, fdCgroup)
		forkOptions.Flags, forkOptions.Cgroup = forkOptions.Flags|unix.CLONE_INTO_CGROUP, fdCgroup
	}

	const initFlags = unix.CLONE_PARENT | unix.CLONE_VM | unix.CLONE_PIDFD | unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWIPC
	// The kernel adds a namespace's inotify instances, watches and queued signals to its owner's, and applies the limits
	// of one user to that sum. The owner is the creator's effective user. See journal/bugs/shared-user-limits.md.
	appendEffectiveUser(p, firstOwnerUserID+rand.Uint64N(ownerUserCount))
	cloneInit := p.CallPrivileged(unix.SYS_CLONE, initFlags, 0, unused)
	cloneInit.StoreResult(pids)
	cloneInit.BranchIfZero(resident.init)
	appendEffectiveUser(p, uint64(os.Geteuid()))

	// The second process stays privileged until it has mounted its root.
	p.CallPrivileged(unix.SYS_SETNS, fdInit, unix.CLONE_NEWPID)
	fork := p.Clone(forkOptions)
	fork.StoreResult(pids + 4)
	fork.IgnoreFailure()
	p.CallPrivileged(unix.SYS_SETNS, fdPIDNamespace, unix.CLONE_NEWPID)
	appendReply(p, pids, fdHostControl, fdHostRuntimeAPI, fdHostLog)

	fork.BranchIfZero(p.Nop().Address())
	appendPreparation(p, attachment)
	return p
}

// appendEffectiveUser changes the effective user and keeps the capabilities.
func appendEffectiveUser(p *stub.Program, userID uint64) {
	const unchanged = math.MaxUint32
	header, sets := p.Value(unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}), p.Value([2]unix.CapUserData{})
	p.Call(unix.SYS_CAPGET, header, sets)
	p.Call(unix.SYS_SETRESUID, unchanged, userID, unchanged)
	p.Call(unix.SYS_CAPSET, header, sets)
}

// appendPreparation does all the isolation that does not depend on the function.
func appendPreparation(p *stub.Program, attachment cgroup.Attachment) {
	p.MoveDescriptor(fdSandboxControl, fdControl)
	for _, descriptor := range []uint64{fdHostControl, fdHostRuntimeAPI, fdHostLog} {
		p.Call(unix.SYS_CLOSE, descriptor)
	}
	p.Call(unix.SYS_CLOSE_RANGE, 0, 2)
	p.Call(unix.SYS_CLOSE_RANGE, fdCgroup, fdCgroup)
	if attachment.Path != "" && !attachment.IsUnified {
		appendRealTimePolicy(p) // the write takes the machine's one cgroup lock
		appendWriteFile(p, attachment.Path, "0")
		appendNormalPolicy(p)
	}
	p.Call(unix.SYS_SETPGID, 0, 0) // setsid would create a scheduling group
	p.Call(unix.SYS_RT_SIGACTION, uint64(unix.SIGCHLD), p.Value(checkpoint.SignalAction{}), 0, 8)
	p.Call(unix.SYS_FCHMOD, fdLog, 0o622) // so that /dev/stdout opens
	p.Call(unix.SYS_SETRLIMIT, unix.RLIMIT_CORE, p.Words(0, 0))
	p.Call(unix.SYS_SETRLIMIT, unix.RLIMIT_NPROC, p.Words(MaxProcesses, MaxProcesses))
	p.Call(unix.SYS_SETRLIMIT, unix.RLIMIT_SIGPENDING, p.Words(maxPendingSignals, maxPendingSignals)).IgnoreFailure() // the host's may be lower

	p.CallPrivileged(unix.SYS_UNSHARE, unix.CLONE_NEWTIME)
	p.Open("/proc/self/timens_offsets", unix.O_WRONLY)
	p.MoveDescriptor(0, fdClockOffsets)
	p.Open("/proc/self/ns/time_for_children", unix.O_RDONLY)
	p.MoveDescriptor(0, fdTimeNamespace)

	p.Call(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, uint64(getSandboxNice()))
	appendProgressMessage(p, fdControl)
	p.Jump(resident.receive)
}

func appendWriteFile(p *stub.Program, path, text string) {
	p.Open(path, unix.O_WRONLY)
	p.Call(unix.SYS_WRITE, 0, p.String(text), uint64(len(text)))
	p.Call(unix.SYS_CLOSE, 0)
}
