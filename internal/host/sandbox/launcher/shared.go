package launcher

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/osthread"
)

// Shared holds what all the launchers and sandboxes of a host have in common.
type Shared struct {
	// Every sandbox's init process reads hostAlive. It exits, which kills the sandbox, when the write end closes.
	hostAlive, hostAliveWriter *os.File

	baseMounts *os.File // a mount namespace with only /dev
	network    *os.File // an empty network namespace
	hostname   *os.File // a UTS namespace

	processIDs *processIDSequence
}

// NewShared creates the namespaces from which sandboxes start.
func NewShared() (*Shared, error) {
	processIDLimit, err := readProcessIDLimit()
	if err != nil {
		return nil, err
	}
	s := &Shared{processIDs: newProcessIDSequence(processIDLimit)}
	s.hostAlive, s.hostAliveWriter, err = os.Pipe()
	if err := errors.Join(err, osthread.RunDisposable(s.createNamespaces)); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Close kills every sandbox.
func (s *Shared) Close() {
	for _, file := range []*os.File{s.hostAliveWriter, s.hostAlive, s.baseMounts, s.network, s.hostname} {
		file.Close()
	}
}

func (s *Shared) createNamespaces() error {
	if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWNET | unix.CLONE_NEWUTS); err != nil {
		return fmt.Errorf("create namespaces: %w", err)
	}
	var errs [3]error
	s.baseMounts, errs[0] = os.Open("/proc/thread-self/ns/mnt")
	s.network, errs[1] = os.Open("/proc/thread-self/ns/net")
	s.hostname, errs[2] = os.Open("/proc/thread-self/ns/uts")
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	if err := unix.Sethostname([]byte("localhost")); err != nil {
		return fmt.Errorf("set the host name: %w", err)
	}
	if err := replaceRoot(); err != nil {
		return fmt.Errorf("create the base mount namespace: %w", err)
	}
	return nil
}

// PossibleCPUsPath holds, in every sandbox, the content of the host's /sys/devices/system/cpu/possible.
const PossibleCPUsPath = "/dev/.possible-cpus"

// Minor numbers of the memory devices that a sandbox has.
var devices = map[string]uint32{"null": 3, "zero": 5, "full": 7, "random": 8, "urandom": 9}

var deviceLinks = map[string]string{
	"fd": "/proc/self/fd", "stdin": "/proc/self/fd/0", "stdout": "/proc/self/fd/1", "stderr": "/proc/self/fd/2", "shm": "/tmp",
}

// replaceRoot leaves two mounts, because every sandbox copies this namespace.
func replaceRoot() error {
	const staging = "/proc" // any directory that is certain to exist
	unix.Umask(0)
	steps := []func() error{
		func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") },
		func() error { return unix.Mount("base", staging, "tmpfs", unix.MS_NOSUID|unix.MS_NOEXEC, "mode=755") },
		func() error { return unix.Chdir(staging) },
		populateRoot,
		func() error {
			return unix.Mount("", ".", "", unix.MS_REMOUNT|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NOEXEC, "")
		},
		func() error { return unix.Mount("dev", "dev", "", unix.MS_BIND, "") },
		func() error { return unix.PivotRoot(".", ".") },
		func() error { return unix.Unmount(".", unix.MNT_DETACH) },
	}
	for index, step := range steps {
		if err := step(); err != nil {
			return fmt.Errorf("step %d: %w", index+1, err)
		}
	}
	return nil
}

func populateRoot() error {
	possibleCPUs, err := os.ReadFile("/sys/devices/system/cpu/possible")
	err = errors.Join(err, os.Mkdir("dev", 0o755), os.WriteFile("."+PossibleCPUsPath, possibleCPUs, 0o444))
	for name, minor := range devices {
		err = errors.Join(err, unix.Mknod("dev/"+name, unix.S_IFCHR|0o666, int(unix.Mkdev(1, minor))))
	}
	for name, target := range deviceLinks {
		err = errors.Join(err, os.Symlink(target, "dev/"+name))
	}
	return err
}
