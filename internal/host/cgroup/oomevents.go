package cgroup

import (
	"encoding/binary"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// oomEvents tells on cgroup v1 whether a group's own limit has invoked the OOM killer, which memory.failcnt cannot,
// because it also counts reclaims. The kernel notifies the group whose limit was reached and all its descendants, and
// none if the machine lacks memory. So a group's own events are those that its parent has not had.
type oomEvents struct {
	groupDescriptor, parentDescriptor int
	// balance is negative while the parent has had an event that has not reached the group yet.
	balance int64
}

// openOOMEvents returns nil if the kernel has no such notifications, as on cgroup v2.
func openOOMEvents(directory string) *oomEvents {
	groupDescriptor, err := registerOOMEvent(directory)
	if err != nil {
		return nil
	}
	parentDescriptor, err := registerOOMEvent(filepath.Dir(directory))
	if err != nil {
		unix.Close(groupDescriptor)
		return nil
	}
	return &oomEvents{groupDescriptor: groupDescriptor, parentDescriptor: parentDescriptor}
}

// registerOOMEvent returns an eventfd. Closing it ends the registration.
func registerOOMEvent(directory string) (int, error) {
	control, err := openCounter(directory, version1.oomKills)
	if err != nil {
		return 0, err
	}
	defer control.close()
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return 0, err
	}
	if err = writeValue(directory, "cgroup.event_control", fmt.Sprint(descriptor, control.descriptor)); err != nil {
		unix.Close(descriptor)
	}
	return descriptor, err
}

// mayHaveOwnEvent reports on the time since the previous call. It returns true for a nil e.
func (e *oomEvents) mayHaveOwnEvent() bool {
	if e == nil {
		return true
	}
	// The parent is notified first, so it is read second.
	count := takeEventCount(e.groupDescriptor)
	if count == 0 {
		return false
	}
	count += e.balance - takeEventCount(e.parentDescriptor)
	e.balance = min(0, count)
	return count > 0
}

func takeEventCount(descriptor int) int64 {
	var count [8]byte
	_, _ = unix.Read(descriptor, count[:]) // EAGAIN means zero
	return int64(binary.NativeEndian.Uint64(count[:]))
}

func (e *oomEvents) close() {
	if e != nil {
		unix.Close(e.groupDescriptor)
		unix.Close(e.parentDescriptor)
	}
}
