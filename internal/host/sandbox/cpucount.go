package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

// Runtimes and libraries start a worker for each CPU. A sandbox therefore sees as many virtual CPUs, numbered from 0, as
// Lambda gives its memory. Its threads still run on all CPUs of the host. See journal/cpu-count.md.

const (
	cpuDirectory = "sys/devices/system/cpu"
	// cpuMaskBytes is the length of the mask of virtual CPUs, and maxCPUMaskBytes that of a cpu_set_t.
	cpuMaskBytes, maxCPUMaskBytes = 8, 128
	minCPUCount                   = 2
)

// cpuStepsMB has the memory sizes above which Lambda adds a CPU.
var cpuStepsMB = []int{3008, 5307, 7076, 8845}

// getCPUCount returns 0, which stands for the host's CPUs, if memoryMB is 0.
func getCPUCount(memoryMB int) int {
	if memoryMB == 0 {
		return 0
	}
	stepCount, _ := slices.BinarySearch(cpuStepsMB, memoryMB)
	return minCPUCount + stepCount
}

// hasCPUFiles is false for a snapshot whose function has seen the host's CPUs.
func hasCPUFiles(snapshot fs.FS) bool {
	_, err := bundle.ResolveInRoot(snapshot, launcher.CPUInfoPath)
	return err == nil
}

func (s *Sandbox) hasVirtualCPUs() bool {
	return s.memoryMB > 0 && (s.image == nil || s.image.hasCPUFiles)
}

// writeCPUFiles creates the files from which programs count CPUs. No link in the root can redirect a write.
func writeCPUFiles(rootDirectory string, memoryMB int) error {
	cpuCount := getCPUCount(memoryMB)
	if cpuCount == 0 {
		return nil
	}
	hostInfo, err := os.ReadFile("/proc/cpuinfo")
	if err != nil {
		return err
	}
	root, err := os.OpenRoot(rootDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	// getcpu returns the host's numbers, and programs index arrays by them. The possible CPUs must therefore be the
	// host's. Before version 2.34, glibc counts their directories.
	errs := []error{root.RemoveAll(cpuDirectory), root.MkdirAll(cpuDirectory, 0o755), root.Symlink(launcher.PossibleCPUsPath, cpuDirectory+"/possible")}
	hostDirectories, _ := filepath.Glob("/" + cpuDirectory + "/cpu[0-9]*") // the pattern is valid
	for index := range max(cpuCount, len(hostDirectories)) {
		errs = append(errs, root.Mkdir(fmt.Sprint(cpuDirectory, "/cpu", index), 0o755))
	}
	online := fmt.Appendf(nil, "0-%d\n", cpuCount-1)
	for name, content := range map[string][]byte{
		cpuDirectory + "/online": online, cpuDirectory + "/present": online,
		"." + launcher.CPUInfoPath: formatCPUInfo(string(hostInfo), cpuCount), "." + launcher.StatPath: formatStat(cpuCount),
	} {
		errs = append(errs, root.WriteFile(name, content, 0o644))
	}
	return errors.Join(errs...)
}

// formatCPUInfo repeats the first entry of the host's /proc/cpuinfo as the cores of one processor.
func formatCPUInfo(hostInfo string, cpuCount int) (content []byte) {
	entry, _, _ := strings.Cut(hostInfo, "\n\n")
	for index := range cpuCount {
		values := map[string]int{"processor": index, "core id": index, "apicid": index, "initial apicid": index, "physical id": 0, "siblings": cpuCount, "cpu cores": cpuCount}
		for line := range strings.SplitSeq(entry, "\n") {
			name, _, _ := strings.Cut(line, ":")
			if value, isReplaced := values[strings.TrimSpace(name)]; isReplaced {
				line = name + ": " + strconv.Itoa(value)
			}
			content = fmt.Appendln(content, line)
		}
		content = append(content, '\n')
	}
	return content
}

// formatStat returns the /proc/stat of a machine whose CPUs have been idle for one tick.
func formatStat(cpuCount int) []byte {
	const timesFormat = " 0 0 0 %d 0 0 0 0 0 0\n"
	content := fmt.Appendf(nil, "cpu "+timesFormat, cpuCount)
	for index := range cpuCount {
		content = fmt.Appendf(content, "cpu%d"+timesFormat, index, 1)
	}
	// A copy's clock of the time since the boot continues that of this host.
	bootedAt := time.Now().Add(-checkpoint.ReadClocks().BootTime)
	return fmt.Appendf(content, "intr 0\nctxt 0\nbtime %d\nprocesses 1\nprocs_running 1\nprocs_blocked 0\nsoftirq 0 0 0 0 0 0 0 0 0 0 0\n", bootedAt.Unix())
}

// completeGetAffinity gives every thread all virtual CPUs.
func (s *Sandbox) completeGetAffinity(call *seccomp.Notification) {
	if byteCount := uint32(call.Args[1]); byteCount == 0 || byteCount%cpuMaskBytes != 0 {
		call.Fail(unix.EINVAL)
		return
	}
	mask := binary.NativeEndian.AppendUint64(nil, 1<<getCPUCount(s.memoryMB)-1)
	s.reportCallFailure(call, "complete sched_getaffinity", s.completeWithOutput(call, call.Args[2], mask, cpuMaskBytes))
}

// completeSetAffinity takes a set of virtual CPUs for all CPUs of the host. Every sandbox that binds its threads would otherwise
// use the host's first ones. The kernel gets any other set, and all sets on a host that has no other CPU.
func (s *Sandbox) completeSetAffinity(call *seccomp.Notification) {
	var hostCPUs, requested unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &hostCPUs) // fails only above 1,024 CPUs
	var mask [maxCPUMaskBytes]byte
	err := tracee.ReadResidentMemory(call.ThreadID, call.Args[2], mask[:min(uint32(call.Args[1]), maxCPUMaskBytes)])
	_, _ = binary.Decode(mask[:], binary.NativeEndian, &requested)
	isVirtual := func(set unix.CPUSet) bool {
		for index := range getCPUCount(s.memoryMB) {
			set.Clear(index)
		}
		return set.Count() == 0
	}
	if err != nil || requested.Count() == 0 || !isVirtual(requested) || isVirtual(hostCPUs) {
		call.Continue()
		return
	}
	if int32(call.Args[0]) == 0 && call.IsPending() {
		_ = unix.SchedSetaffinity(call.ThreadID, &hostCPUs) // the thread may have been killed
	}
	call.Succeed(0)
}
