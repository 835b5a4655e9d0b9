package network

import (
	"sync"

	"golang.org/x/sys/unix"
)

// getProcMount returns a detached procfs, or -1. A unit or a container can make the host's own /proc/sys read-only. Only the
// settings of the namespaces that this package has created are written through it.
var getProcMount = sync.OnceValue(func() int {
	configuration, err := unix.Fsopen("proc", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1
	}
	defer unix.Close(configuration)
	if unix.FsconfigCreate(configuration) != nil {
		return -1
	}
	mount, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOEXEC)
	if err != nil {
		return -1
	}
	return mount
})

// writeIPv4Setting changes net.ipv4.name in the calling thread's namespace, which must be a sandbox's. Every setting is optional.
func writeIPv4Setting(name, value string) {
	if descriptor, err := unix.Openat(getProcMount(), "sys/net/ipv4/"+name, unix.O_WRONLY|unix.O_CLOEXEC, 0); err == nil {
		_, _ = unix.Write(descriptor, []byte(value))
		unix.Close(descriptor)
	}
}
