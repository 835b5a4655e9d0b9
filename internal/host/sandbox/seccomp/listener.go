package seccomp

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// InstallFlags are the flags with which to install the filter.
const InstallFlags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV

// Notification is a system call that waits for the host. Exactly one of
// Continue, Succeed, Fail and ReturnDescriptor must be called. They have no effect if
// the thread has been killed.
type Notification struct {
	ThreadID int
	Number   int
	Args     [6]uint64

	id       uint64
	listener syscall.RawConn
}

// The ioctl arguments of linux/seccomp.h.
type (
	notificationMessage struct {
		id     uint64
		pid    uint32
		_      uint32
		number int32
		_      [12]byte
		args   [6]uint64
	}
	responseMessage struct {
		id    uint64
		value uint64
		errno int32
		flags uint32
	}
	addDescriptorMessage struct {
		id          uint64
		flags       uint32
		source      uint32
		_           uint32
		targetFlags uint32
	}
)

// Serve passes each notification of the filter's listener to handle, until no
// process uses the filter. It owns listener, which must be in blocking mode.
//
// It never returns earlier: without a listener the kernel fails the notified
// calls, and a function would report that as its own result.
func Serve(listener *os.File, handle func(*Notification)) {
	defer listener.Close()
	raw, _ := listener.SyscallConn() // fails only for a nil file
	fd := listener.Fd()
	// The caller sleeps until the answer, so both wake-ups stay on its CPU. Before Linux 6.6 only that gain is lost.
	_, _, _ = unix.Syscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	for waitForNotification(fd) {
		var message notificationMessage
		switch ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&message)) {
		case 0:
			handle(&Notification{int(message.pid), int(message.number), message.args, message.id, raw})
		case unix.ENOENT, unix.EINTR:
		default:
			time.Sleep(receiveRetryInterval)
		}
	}
}

const receiveRetryInterval = time.Millisecond

// waitForNotification returns false once the filter has no users. It cannot use
// the runtime's poller: the kernel reports POLLERR when a signal interrupts its
// wait for the listener's lock, and the poller treats that as permanent.
func waitForNotification(fd uintptr) bool {
	for {
		ready := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		_, _ = unix.Poll(ready, -1)
		if events := ready[0].Revents; events&(unix.POLLIN|unix.POLLHUP) != 0 {
			return events&unix.POLLIN != 0
		}
	}
}

// IsPending reports that the thread still waits, and so that ThreadID has not
// been reused.
func (n *Notification) IsPending() bool {
	return n.call(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&n.id)) == 0
}

// Continue lets the kernel run the system call.
func (n *Notification) Continue() {
	n.respond(responseMessage{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE})
}

// Succeed makes the system call return result.
func (n *Notification) Succeed(result uint64) { n.respond(responseMessage{id: n.id, value: result}) }

// Fail makes the system call return errno.
func (n *Notification) Fail(errno syscall.Errno) {
	n.respond(responseMessage{id: n.id, errno: -int32(errno)})
}

// ReturnDescriptor makes the system call return a duplicate of descriptor.
func (n *Notification) ReturnDescriptor(descriptor int, closeOnExec bool) {
	message := addDescriptorMessage{id: n.id, flags: unix.SECCOMP_ADDFD_FLAG_SEND, source: uint32(descriptor)}
	if closeOnExec {
		message.targetFlags = unix.O_CLOEXEC
	}
	// If a signal interrupts this ioctl, the kernel has already marked the
	// notification as answered, and the system call returns 0.
	if errno := callWithSignalsBlocked(func() syscall.Errno {
		return n.call(unix.SECCOMP_IOCTL_NOTIF_ADDFD, unsafe.Pointer(&message))
	}); errno != 0 {
		n.Fail(errno)
	}
}

func (n *Notification) respond(message responseMessage) {
	_ = n.call(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&message))
}

func (n *Notification) call(request uintptr, argument unsafe.Pointer) syscall.Errno {
	errno := unix.EINTR
	for errno == unix.EINTR {
		if n.listener.Control(func(fd uintptr) { errno = ioctl(fd, request, argument) }) != nil {
			return unix.ENOENT
		}
	}
	return errno
}

func callWithSignalsBlocked(function func() syscall.Errno) syscall.Errno {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previous unix.Sigset_t
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{Val: [16]uint64{1<<64 - 1}}, &previous)
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }()
	return function()
}

func ioctl(fd, request uintptr, argument unsafe.Pointer) syscall.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(argument))
	return errno
}
