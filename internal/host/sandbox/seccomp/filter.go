// Package seccomp defines the system calls that a sandbox may make, and
// receives those that the host completes for it.
//
// The launcher installs the filter once and every sandbox inherits it, because
// installing a filter costs more than the rest of the isolation together. The
// calls that build a sandbox pass the filter by carrying a random 64-bit cookie
// as their sixth argument. The cookie exists only in a register of the stub,
// and is erased before any of the function's code runs.
package seccomp

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/elastic/go-seccomp-bpf/arch"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// SkipNotification, as the sixth argument of madvise, mremap or creat, lets the call
// run without a notification. It is no secret: a process that passes it can
// only corrupt or exhaust its own memory.
const SkipNotification = 0x6275727374736b70

// allowedCalls are permitted with any arguments. Calls that are neither here
// nor in conditionalCalls fail with ENOSYS, which makes libraries fall back.
const allowedCalls = `
	read write readv writev pread64 pwrite64 preadv pwritev preadv2 pwritev2 lseek sendfile copy_file_range splice tee
	close close_range dup dup2 dup3 fcntl ioctl flock pipe pipe2 memfd_create
	stat fstat lstat newfstatat statx statfs fstatfs access faccessat faccessat2 readlink readlinkat getdents getdents64
	getcwd chdir fchdir mkdir mkdirat rmdir rename renameat renameat2 link linkat symlink symlinkat unlink unlinkat
	mknod mknodat chmod fchmod fchmodat fchmodat2 chown fchown lchown fchownat umask utime utimes utimensat futimesat
	truncate ftruncate fallocate fadvise64 readahead fsync fdatasync sync_file_range
	getxattr lgetxattr fgetxattr listxattr llistxattr flistxattr setxattr lsetxattr fsetxattr
	removexattr lremovexattr fremovexattr
	poll ppoll select pselect6 epoll_create epoll_create1 epoll_ctl epoll_wait epoll_pwait epoll_pwait2
	eventfd eventfd2 timerfd_create timerfd_settime timerfd_gettime
	inotify_init inotify_init1 inotify_add_watch inotify_rm_watch
	brk mmap munmap mprotect msync mincore mlock mlock2 munlock mlockall munlockall membarrier
	listen accept accept4 connect shutdown getsockname getpeername getsockopt setsockopt
	sendto sendmsg sendmmsg recvfrom recvmsg recvmmsg
	fork vfork execve execveat exit exit_group wait4 waitid pidfd_open
	futex futex_waitv set_tid_address set_robust_list get_robust_list rseq arch_prctl
	rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending rt_sigsuspend
	sigaltstack pause restart_syscall
	time gettimeofday clock_gettime clock_getres nanosleep clock_nanosleep alarm getitimer setitimer
	timer_create timer_settime timer_gettime timer_getoverrun timer_delete times
	getpid getppid gettid getpgid getpgrp getsid setpgid setsid
	getuid geteuid getresuid getgid getegid getresgid getgroups capget capset
	setuid setreuid setresuid setgid setregid setresgid setgroups
	getrlimit setrlimit prlimit64 getrusage getpriority setpriority
	sched_yield sched_getparam sched_setparam sched_getscheduler
	sched_setscheduler sched_get_priority_max sched_get_priority_min sched_rr_get_interval
	getcpu getrandom uname
`

const forbiddenCloneFlags = unix.CLONE_NEWNS | unix.CLONE_NEWCGROUP | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC |
	unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNET | unix.CLONE_PARENT |
	unix.CLONE_UNTRACED // would escape the supervisor, and so freezing

// Offsets in struct seccomp_data.
const (
	numberOffset       = 0
	architectureOffset = 4
	argumentsOffset    = 16
)

type block = []bpf.Instruction

var (
	allow  = block{bpf.RetConstant{Val: unix.SECCOMP_RET_ALLOW}}
	notify = block{bpf.RetConstant{Val: unix.SECCOMP_RET_USER_NOTIF}}
)

type conditionalCall struct {
	number uint32
	rules  []block
}

// conditionalCalls are decided by their arguments. Every block ends in a return.
var conditionalCalls = []conditionalCall{
	{unix.SYS_CLONE, []block{loadArgument(0), buildConditional(bpf.JumpBitsSet, forbiddenCloneFlags, fail(unix.EPERM)), allow}},
	{unix.SYS_MREMAP, []block{allowSixthArgument(SkipNotification), notify}},
	{unix.SYS_MADVISE, []block{
		allowSixthArgument(SkipNotification), loadArgument(2),
		buildMatchAny(notify, unix.MADV_DONTNEED, unix.MADV_DONTNEED_LOCKED, unix.MADV_FREE, unix.MADV_WIPEONFORK, adviceGuardInstall), allow,
	}},
	{unix.SYS_SOCKET, []block{
		loadArgument(0), buildMatchAny(notify, unix.AF_INET, unix.AF_INET6, unix.AF_UNIX),
		buildConditional(bpf.JumpNotEqual, unix.AF_NETLINK, fail(unix.EAFNOSUPPORT)),
		loadArgument(2), buildConditional(bpf.JumpEqual, unix.NETLINK_ROUTE, allow), fail(unix.EPROTONOSUPPORT),
	}},
	{unix.SYS_BIND, []block{notify}},
	{unix.SYS_SYSINFO, []block{notify}},
	{unix.SYS_SCHED_GETAFFINITY, []block{notify}},
	{unix.SYS_SCHED_SETAFFINITY, []block{notify}},
	// The host makes room for /tmp before a sandbox creates its first file.
	{unix.SYS_OPEN, []block{loadArgument(1), buildConditional(bpf.JumpBitsSet, creationFlags, notify), allow}},
	{unix.SYS_OPENAT, []block{loadArgument(2), buildConditional(bpf.JumpBitsSet, creationFlags, notify), allow}},
	{unix.SYS_OPENAT2, []block{notify}},
	{unix.SYS_CREAT, []block{allowSixthArgument(SkipNotification), notify}},
	// The host must know the sender of a signal that is taken without a delivery.
	{unix.SYS_RT_SIGTIMEDWAIT, []block{notify}},
	{unix.SYS_SIGNALFD, []block{notify}},
	{unix.SYS_SIGNALFD4, []block{notify}},
	// The host must know which deaths by SIGKILL a sandbox has caused itself.
	{unix.SYS_KILL, notifyIfKill(1)},
	{unix.SYS_TKILL, notifyIfKill(1)},
	{unix.SYS_TGKILL, notifyIfKill(2)},
	{unix.SYS_RT_SIGQUEUEINFO, notifyIfKill(1)},
	{unix.SYS_RT_TGSIGQUEUEINFO, notifyIfKill(2)},
	{unix.SYS_PIDFD_SEND_SIGNAL, notifyIfKill(1)},
	{unix.SYS_PRCTL, []block{loadArgument(0), buildConditional(bpf.JumpEqual, unix.PR_SET_PDEATHSIG, notifyIfKill(1)...), allow}},
	// The host adds the filters of BuildTraceFilter and BuildYieldFilter. Like prctl, this can only restrict the caller's process.
	{unix.SYS_SECCOMP, []block{
		loadArgument(0), buildConditional(bpf.JumpNotEqual, unix.SECCOMP_SET_MODE_FILTER, fail(unix.ENOSYS)),
		loadArgument(1), buildMatchAny(allow, TraceFilterFlags), fail(unix.ENOSYS),
	}},
	// Pairs are created in the network namespace that all sandboxes share,
	// where a datagram socket could send to another sandbox's abstract address.
	{unix.SYS_SOCKETPAIR, []block{
		loadArgument(0), buildConditional(bpf.JumpNotEqual, unix.AF_UNIX, fail(unix.EOPNOTSUPP)),
		loadArgument(1), {bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: socketTypeMask}},
		buildMatchAny(allow, unix.SOCK_STREAM, unix.SOCK_SEQPACKET), fail(unix.ESOCKTNOSUPPORT),
	}},
}

const (
	creationFlags      = unix.O_CREAT | unix.O_TMPFILE&^unix.O_DIRECTORY
	socketTypeMask     = 0xf
	adviceGuardInstall = 102 // MADV_GUARD_INSTALL, which discards the pages
)

// MayNotify reports whether the system call of a thread with these registers can wait for the host. None of these
// returns ERESTARTSYS outside a sandbox, except the open of a FIFO with O_CREAT.
func MayNotify(registers *unix.PtraceRegs) bool {
	number := registers.Orig_rax
	if number == unix.SYS_OPEN && registers.Rsi&creationFlags == 0 || number == unix.SYS_OPENAT && registers.Rdx&creationFlags == 0 {
		return false
	}
	return slices.ContainsFunc(conditionalCalls, func(call conditionalCall) bool {
		return uint64(call.number) == number && slices.Contains(slices.Concat(call.rules...), notify[0])
	})
}

func notifyIfKill(signalIndex uint32) []block {
	return []block{loadArgument(signalIndex), buildMatchAny(notify, uint32(unix.SIGKILL)), allow}
}

// BuildFilter returns the filter for a launcher that holds cookie.
func BuildFilter(cookie uint64) ([]bpf.RawInstruction, error) {
	filter := block{bpf.LoadAbsolute{Off: architectureOffset, Size: 4}}
	filter = append(filter, buildConditional(bpf.JumpNotEqual, unix.AUDIT_ARCH_X86_64, fail(unix.ENOSYS))...)
	filter = append(filter, bpf.LoadAbsolute{Off: numberOffset, Size: 4})
	// The kernel caches the verdict of calls that are allowed before any
	// argument is read, so the length of this list costs nothing at run time.
	for name := range strings.FieldsSeq(allowedCalls) {
		number, isKnown := arch.X86_64.SyscallNames[name]
		if !isKnown {
			return nil, fmt.Errorf("unknown system call %q in the allowlist", name)
		}
		filter = append(filter, buildConditional(bpf.JumpEqual, uint32(number), allow)...)
	}
	filter = append(filter, allowSixthArgument(cookie)...)
	filter = append(filter, bpf.LoadAbsolute{Off: numberOffset, Size: 4})
	for _, call := range conditionalCalls {
		filter = append(filter, buildConditional(bpf.JumpEqual, call.number, call.rules...)...)
	}
	return bpf.Assemble(append(filter, fail(unix.ENOSYS)...))
}

func fail(errno syscall.Errno) block {
	return block{bpf.RetConstant{Val: unix.SECCOMP_RET_ERRNO | uint32(errno)}}
}

// loadArgument loads the low half of an argument.
func loadArgument(index uint32) block {
	return block{bpf.LoadAbsolute{Off: argumentsOffset + 8*index, Size: 4}}
}

// buildConditional runs rules if the loaded value passes the test, and skips them otherwise.
func buildConditional(test bpf.JumpTest, value uint32, rules ...block) block {
	var body block
	for _, rule := range rules {
		body = append(body, rule...)
	}
	return append(block{bpf.JumpIf{Cond: test, Val: value, SkipFalse: uint8(len(body))}}, body...)
}

func buildMatchAny(rule block, values ...uint32) block {
	var rules block
	for _, value := range values {
		rules = append(rules, buildConditional(bpf.JumpEqual, value, rule)...)
	}
	return rules
}

// allowSixthArgument compares both halves at once, so that timing does not
// reveal a match of one half.
func allowSixthArgument(value uint64) block {
	const offset = argumentsOffset + 8*5
	return append(block{
		bpf.LoadAbsolute{Off: offset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpXor, Val: uint32(value)},
		bpf.TAX{},
		bpf.LoadAbsolute{Off: offset + 4, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpXor, Val: uint32(value >> 32)},
		bpf.ALUOpX{Op: bpf.ALUOpOr},
	}, buildConditional(bpf.JumpEqual, 0, allow)...)
}
