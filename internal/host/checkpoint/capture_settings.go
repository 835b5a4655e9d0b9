package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// control is an attribute that prctl reads and sets.
type control struct {
	get, set uint64
	// selector, if any, precedes the value in both calls.
	selector     []uint64
	usesPointer  bool // get stores the value, and does not return it
	defaultValue uint64
	// encode, if set, returns the arguments of set that follow selector, or nil if no call is needed.
	encode     func(value uint64) []uint64
	isOptional bool
}

var processControls = []control{
	{get: unix.PR_GET_DUMPABLE, set: unix.PR_SET_DUMPABLE, defaultValue: 1},
	{get: unix.PR_GET_CHILD_SUBREAPER, set: unix.PR_SET_CHILD_SUBREAPER, usesPointer: true},
	{get: unix.PR_GET_THP_DISABLE, set: unix.PR_SET_THP_DISABLE, encode: func(v uint64) []uint64 { return []uint64{1, v &^ 1} }, isOptional: true},
	{get: unix.PR_GET_MEMORY_MERGE, set: unix.PR_SET_MEMORY_MERGE, isOptional: true},
	{get: unix.PR_GET_MDWE, set: unix.PR_SET_MDWE, isOptional: true},
}

var threadControls = []control{
	{get: unix.PR_GET_PDEATHSIG, set: unix.PR_SET_PDEATHSIG, usesPointer: true},
	{get: unix.PR_GET_KEEPCAPS, set: unix.PR_SET_KEEPCAPS},
	{get: unix.PR_GET_TIMERSLACK, set: unix.PR_SET_TIMERSLACK, defaultValue: 50_000},
	{get: unix.PR_GET_TSC, set: unix.PR_SET_TSC, usesPointer: true, defaultValue: unix.PR_TSC_ENABLE},
	{
		get: unix.PR_MCE_KILL_GET, set: unix.PR_MCE_KILL, defaultValue: unix.PR_MCE_KILL_DEFAULT,
		encode: func(v uint64) []uint64 { return []uint64{unix.PR_MCE_KILL_SET, v} },
	},
	newSpeculationControl(unix.PR_SPEC_STORE_BYPASS), newSpeculationControl(unix.PR_SPEC_INDIRECT_BRANCH),
}

func newSpeculationControl(feature uint64) control {
	return control{
		get: unix.PR_GET_SPECULATION_CTRL, set: unix.PR_SET_SPECULATION_CTRL, selector: []uint64{feature}, isOptional: true,
		encode: func(v uint64) []uint64 {
			if v&unix.PR_SPEC_PRCTL == 0 || v&unix.PR_SPEC_ENABLE != 0 {
				return nil
			}
			return []uint64{v &^ unix.PR_SPEC_PRCTL}
		},
	}
}

// isUnknownOption reports that this kernel lacks the attribute, which the process then cannot have set.
func isUnknownOption(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENODEV)
}

func (c *capture) readControls(thread *tracee.Thread, controls []control) (settings []Setting, err error) {
	for _, control := range controls {
		var value uint64
		if control.usesPointer {
			var stored uint32
			err = c.query(thread, &stored, unix.SYS_PRCTL, control.get, c.scratchAddress)
			value = uint64(stored)
		} else {
			value, err = thread.Syscall(c.syscallAddress, unix.SYS_PRCTL, append([]uint64{control.get}, control.selector...)...)
		}
		if isUnknownOption(err) || (err == nil && value == control.defaultValue) {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("prctl option %d: %w", control.get, err)
		}
		arguments := []uint64{value}
		if control.encode != nil {
			arguments = control.encode(value)
		}
		if arguments != nil {
			setting := newSetting(unix.SYS_PRCTL, append(append([]uint64{control.set}, control.selector...), arguments...)...)
			setting.IsOptional = control.isOptional
			settings = append(settings, setting)
		}
	}
	return settings, nil
}

// Commands of membarrier. Each private one fails with EPERM until the next higher bit has registered it.
const (
	membarrierRegisterGlobal   = 1 << 2
	membarrierGetRegistrations = 1 << 9 // since Linux 6.3
)

var privateMembarrierCommands = []uint64{1 << 3, 1 << 5, 1 << 7} // expedited, with SYNC_CORE, and with RSEQ

func newMembarrierRegistration(command uint64) Setting {
	return newSetting(unix.SYS_MEMBARRIER, command<<1)
}

func (c *capture) captureProcessSettings() error {
	const archGetComponentPermissions, archRequestComponentPermission, tileDataComponent = 0x1022, 0x1023, 18
	main := c.threads[0]
	settings, err := c.readControls(main, processControls)
	if err != nil {
		return err
	}
	// probe makes a call for which failureErrno is an answer.
	probe := func(failureErrno syscall.Errno, number int, arguments ...uint64) (result uint64, hasFailed bool) {
		result, callErr := main.Syscall(c.syscallAddress, number, arguments...)
		if hasFailed = errors.Is(callErr, failureErrno); callErr != nil && !hasFailed {
			err = errors.Join(err, fmt.Errorf("inject system call %d: %w", number, callErr))
		}
		return result, hasFailed
	}
	supportedCommands, _ := probe(unix.ENOSYS, unix.SYS_MEMBARRIER)
	for _, command := range privateMembarrierCommands {
		if supportedCommands&command != 0 {
			if _, hasFailed := probe(unix.EPERM, unix.SYS_MEMBARRIER, command); !hasFailed {
				settings = append(settings, newMembarrierRegistration(command))
			}
		}
	}
	if supportedCommands&membarrierGetRegistrations != 0 {
		if registrations, _ := probe(unix.EINVAL, unix.SYS_MEMBARRIER, membarrierGetRegistrations); registrations&membarrierRegisterGlobal != 0 {
			settings = append(settings, newSetting(unix.SYS_MEMBARRIER, membarrierRegisterGlobal))
		}
	}
	// The scratch page is new, so it is locked only after mlockall(MCL_FUTURE).
	if _, isLocked := probe(unix.EBUSY, unix.SYS_MSYNC, c.scratchAddress, stub.PageSize, unix.MS_INVALIDATE); isLocked {
		settings = append(settings, newSetting(unix.SYS_MLOCKALL, unix.MCL_FUTURE|unix.MCL_ONFAULT).asOptional())
	}
	var components uint64
	err = errors.Join(err, c.query(main, &components, unix.SYS_ARCH_PRCTL, archGetComponentPermissions, c.scratchAddress))
	if components&(1<<tileDataComponent) != 0 {
		settings = append(settings, newSetting(unix.SYS_ARCH_PRCTL, archRequestComponentPermission, tileDataComponent).asOptional())
	}
	c.process.Settings = append(c.process.Settings, settings...)
	return err
}

// readScheduling returns the settings in which a thread differs from the sandbox's init process, which
// has those that every thread inherits. The restoring host may have other CPUs or a higher nice value.
func (c *capture) readScheduling(tid int) (settings []Setting, err error) {
	initDirectory := c.procPath("root/proc/1")
	initStat, initStatErr := procfile.ReadStat(initDirectory + "/stat")
	stat, statErr := procfile.ReadThreadStat(tid)
	initStatus, initStatusErr := procfile.ReadFields(initDirectory + "/status")
	status, statusErr := procfile.ReadFields(procfile.Path(tid, "status"))
	var affinity unix.CPUSet
	if err := errors.Join(initStatErr, statErr, initStatusErr, statusErr, unix.SchedGetaffinity(tid, &affinity)); err != nil {
		return nil, err
	}
	if stat[procfile.StatNice] != initStat[procfile.StatNice] {
		nice, _ := strconv.Atoi(stat[procfile.StatNice])
		settings = append(settings, newSetting(unix.SYS_SETPRIORITY, unix.PRIO_PROCESS, 0, uint64(nice)).asOptional())
	}
	if policy, _ := strconv.ParseUint(stat[procfile.StatPolicy], 10, 64); policy != unix.SCHED_NORMAL {
		settings = append(settings, newSetting(unix.SYS_SCHED_SETSCHEDULER, 0, policy).withBuffer(2, make([]byte, 4)).asOptional())
	}
	if status.GetText("Cpus_allowed") != initStatus.GetText("Cpus_allowed") {
		mask, _ := binary.Append(nil, binary.LittleEndian, affinity)
		settings = append(settings, newSetting(unix.SYS_SCHED_SETAFFINITY, 0, uint64(len(mask))).withBuffer(2, mask).asOptional())
	}
	return settings, nil
}

// rejectThreadState must precede any injected system call, which some of this state would intercept.
func (c *capture) rejectThreadState(thread *tracee.Thread) error {
	const kcmpFiles, kcmpFileSystem = 2, 3
	status, err := procfile.ReadFields(c.procPath("task", strconv.Itoa(thread.ID), "status"))
	if err != nil {
		return err
	}
	var dispatch struct{ mode, _, _, _ uint64 }
	// Kernels before 6.4 do not know this request.
	if err := thread.Request(unix.PTRACE_GET_SYSCALL_USER_DISPATCH_CONFIG, unsafe.Sizeof(dispatch), unsafe.Pointer(&dispatch)); err != nil && !errors.Is(err, unix.EIO) {
		return err
	}
	sharesDescriptors, descriptorsErr := isSameObject(c.target.PID, thread.ID, kcmpFiles, 0, 0)
	sharesDirectory, directoryErr := isSameObject(c.target.PID, thread.ID, kcmpFileSystem, 0, 0)
	name := fmt.Sprintf("thread %d (%s)", status.GetInnermostID("NSpid"), status.GetText("Name"))
	switch addressMask := status.GetText("untag_mask"); {
	case descriptorsErr != nil || directoryErr != nil:
		return errors.Join(descriptorsErr, directoryErr)
	case status.GetNumber("Seccomp_filters", 10) > countInheritedFilters()+c.mask.Entropy.FilterCount:
		return newUnsupportedError("a seccomp filter that the function installed in %s", name)
	case dispatch.mode != 0:
		return newUnsupportedError("syscall user dispatch in %s", name)
	case status.GetText("x86_Thread_features") != "":
		return newUnsupportedError("the shadow stack of %s", name)
	case addressMask != "" && addressMask != "0xffffffffffffffff":
		return newUnsupportedError("linear address masking in %s", name)
	case !sharesDescriptors || !sharesDirectory:
		return newUnsupportedError("%s, which has its own descriptor table or working directory", name)
	}
	return nil
}

// countInheritedFilters returns this process's seccomp filters plus the sandbox's.
func countInheritedFilters() uint64 {
	status, _ := procfile.ReadFields("/proc/self/status")
	return status.GetNumber("Seccomp_filters", 10) + 1
}

// isSameObject compares a kernel object of two threads with kcmp.
func isSameObject(firstTID, secondTID, kind, firstIndex, secondIndex int) (bool, error) {
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(firstTID), uintptr(secondTID), uintptr(kind), uintptr(firstIndex), uintptr(secondIndex), 0)
	if errno != 0 {
		return false, fmt.Errorf("kcmp: %w", errno)
	}
	return order == 0, nil
}

// Limits are resource limits, by resource.
type Limits map[int]unix.Rlimit

const resourceCount = unix.RLIMIT_RTTIME + 1

// ReadLimits returns the limits of a process that has this process's user.
func ReadLimits(pid int) (Limits, error) {
	limits := Limits{}
	for resource := range resourceCount {
		var limit unix.Rlimit
		if err := unix.Prlimit(pid, resource, nil, &limit); err != nil {
			return nil, fmt.Errorf("read resource limit %d: %w", resource, err)
		}
		limits[resource] = limit
	}
	return limits, nil
}

// captureLimits stores the limits that the function changed, and those from which runtimes derive sizes.
func (c *capture) captureLimits() error {
	c.process.Limits = Limits{}
	for resource := range resourceCount {
		var limit unix.Rlimit
		if err := c.query(c.threads[0], &limit, unix.SYS_GETRLIMIT, uint64(resource), c.scratchAddress); err != nil {
			return err
		}
		if limit != c.target.InitialLimits[resource] || resource == unix.RLIMIT_STACK || resource == unix.RLIMIT_NOFILE {
			c.process.Limits[resource] = limit
		}
	}
	return nil
}
