package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

// The first kernel with SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV.
const minKernelMajor, minKernelMinor = 5, 19

var requiredCapabilities = []struct {
	name string
	bit  int
}{
	{"CAP_SYS_ADMIN", unix.CAP_SYS_ADMIN}, {"CAP_SYS_PTRACE", unix.CAP_SYS_PTRACE}, {"CAP_SYS_CHROOT", unix.CAP_SYS_CHROOT},
	{"CAP_SYS_TIME", unix.CAP_SYS_TIME}, {"CAP_NET_ADMIN", unix.CAP_NET_ADMIN}, {"CAP_MKNOD", unix.CAP_MKNOD},
	{"CAP_SETUID", unix.CAP_SETUID}, {"CAP_SETGID", unix.CAP_SETGID}, {"CAP_KILL", unix.CAP_KILL},
	{"CAP_DAC_OVERRIDE", unix.CAP_DAC_OVERRIDE}, {"CAP_NET_RAW", unix.CAP_NET_RAW},
}

// CheckPrerequisites returns an error that names each thing that this machine
// lacks for running sandboxes, with its fix.
func CheckPrerequisites() error {
	errs := []error{checkKernelVersion(), checkCapabilities()}
	for _, feature := range [][2]string{
		{"/proc/self/ns/user", "CONFIG_USER_NS"}, {"/proc/self/ns/time", "CONFIG_TIME_NS"}, {"/proc/self/timers", "CONFIG_CHECKPOINT_RESTORE"},
	} {
		if _, err := os.Lstat(feature[0]); err != nil {
			errs = append(errs, fmt.Errorf("%s is missing: use a kernel built with %s", feature[0], feature[1]))
		}
	}
	for _, setting := range []struct{ name, blockingValue, fix string }{
		{"user.max_user_namespaces", "0", "100000"}, {"kernel.yama.ptrace_scope", "3", "2"}, {"vm.memfd_noexec", "2", "1"},
	} {
		value, _ := os.ReadFile("/proc/sys/" + strings.ReplaceAll(setting.name, ".", "/"))
		if strings.TrimSpace(string(value)) == setting.blockingValue {
			errs = append(errs, fmt.Errorf("%s is %s: set it to %s with sysctl", setting.name, setting.blockingValue, setting.fix))
		}
	}
	return errors.Join(errs...)
}

func checkKernelVersion() error {
	if release, isRecent := launcher.CheckKernelRelease(minKernelMajor, minKernelMinor); !isRecent {
		return fmt.Errorf("kernel %s is too old for sandboxes: upgrade to Linux %d.%d or later", release, minKernelMajor, minKernelMinor)
	}
	return nil
}

func checkCapabilities() error {
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return os.NewSyscallError("capget", err)
	}
	var missing []string
	for _, capability := range requiredCapabilities {
		if sets[0].Effective&(1<<capability.bit) == 0 {
			missing = append(missing, capability.name)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("sandboxes need %s: run burst as root (with sudo, or in a privileged container)", strings.Join(missing, ", "))
	}
	return nil
}
