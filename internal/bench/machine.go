package bench

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/klauspost/cpuid/v2"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/descriptors"
)

// Lower estimates of what a local cluster needs.
const (
	threadsPerSandbox = 6
	threadsPerNode    = 50
	bytesPerSandbox   = 2 << 20
	bytesPerNode      = 64 << 20
)

// CheckLimits names every limit of this machine that is too low for hostCount hosts with slotsPerHost
// sandboxes each, and its fix.
func CheckLimits(hostCount, slotsPerHost int, usesCgroups bool) error {
	sandboxCount := hostCount * slotsPerHost
	threadCount := sandboxCount*threadsPerSandbox + hostCount*threadsPerNode
	descriptorsPerHost := descriptors.CountNeeded(slotsPerHost, usesCgroups)
	problems := []error{
		checkSysctl("kernel.pid_max", threadCount),
		checkSysctl("kernel.threads-max", threadCount),
		checkSysctl("fs.file-max", hostCount*descriptorsPerHost),
	}
	for _, namespace := range []string{"user", "pid", "mnt", "ipc", "time"} {
		problems = append(problems, checkSysctl("user.max_"+namespace+"_namespaces", sandboxCount))
	}
	var descriptorLimit unix.Rlimit
	descriptorCount := uint64(descriptorsPerHost + hostCount)
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptorLimit) == nil && descriptorLimit.Max < descriptorCount {
		problems = append(problems, fmt.Errorf("the open-file hard limit is %d and each host needs %d: run ulimit -Hn %[2]d", descriptorLimit.Max, descriptorCount))
	}
	neededBytes := uint64(sandboxCount*bytesPerSandbox + hostCount*bytesPerNode)
	if availableBytes := GetAvailableMemory(); availableBytes < neededBytes {
		problems = append(problems, fmt.Errorf("%s of memory is available and %d sandboxes on %d hosts need %s",
			humanize.IBytes(availableBytes), sandboxCount, hostCount, humanize.IBytes(neededBytes)))
	}
	return errors.Join(problems...)
}

// checkSysctl passes if the kernel does not expose the setting.
func checkSysctl(name string, neededValue int) error {
	text, _ := os.ReadFile("/proc/sys/" + strings.ReplaceAll(name, ".", "/"))
	if value, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && value < neededValue {
		return fmt.Errorf("%s is %d and must be at least %d: run sysctl -w %[1]s=%[3]d", name, value, neededValue)
	}
	return nil
}

// GetAvailableMemory returns the bytes that this machine can allocate without swapping.
func GetAvailableMemory() uint64 {
	proc, _ := procfs.NewDefaultFS()
	memory, err := proc.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0
	}
	return *memory.MemAvailableBytes
}

// DescribeHardware names the processors that this process may use, and the kernel.
func DescribeHardware() string {
	var names unix.Utsname
	_ = unix.Uname(&names)
	return fmt.Sprintf("%d cores of %s, Linux %s", runtime.NumCPU(), cpuid.CPU.BrandName, unix.ByteSliceToString(names.Release[:]))
}

// readCPUSeconds returns the busy time of the whole machine and of this process.
func readCPUSeconds() (machineSeconds, processSeconds float64) {
	proc, _ := procfs.NewDefaultFS()
	statistics, _ := proc.Stat()
	total := statistics.CPUTotal
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ, time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
