package checkpoint

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// Environment is the state in which a restore program starts. The process has
// its final root and namespaces, and every capability in its user namespace.
// All its descriptors are between 3 and ReservedDescriptors. Its /tmp holds the
// files of LargeFileDirectory, and it owns them.
type Environment struct {
	Report, RuntimeAPI, Log uint64
	FirstDataFile           uint64 // the other data files follow it
	// ReportThreads adds calls that run once every thread exists, in parallel with the rest of the restore.
	ReportThreads func(report uint64)
	// WaitResume adds calls that return when the function's code may run, which is after ReportThreads.
	WaitResume func(report uint64)
	// DropCapabilities adds calls that every thread runs before it resumes.
	DropCapabilities func()
}

// ReservedDescriptors bounds the descriptors of an Environment.
const ReservedDescriptors = 32

// restorer builds the restore program of one process.
type restorer struct {
	*stub.Program
	process     *Process
	environment Environment
	countdowns  []Countdown
	// firstSpare is above the descriptors of the environment and of the copy.
	firstSpare uint64
	// barrier is the address of the counter at which the threads meet before they resume.
	barrier uint64
}

// AppendRestore adds to program the calls that turn the running process into a
// copy of p. It returns the values that each copy must edit, in ascending order.
func (p *Process) AppendRestore(program *stub.Program, environment Environment) []Countdown {
	r := &restorer{Program: program, process: p, environment: environment}
	r.restoreZombies()
	r.Call(unix.SYS_UMASK, 0)
	r.createTemporaryFiles()
	r.moveEnvironmentDescriptors()
	r.restoreSignalActions()
	r.applySettings(slices.DeleteFunc(slices.Clone(p.Settings), func(s Setting) bool { return !s.needsOneThread() }))
	r.createThreads()

	r.restoreMemory()
	r.restoreGuardPages()
	r.restoreProcessIDFields()
	r.restoreFileIDFields()
	r.restoreLayout()
	r.Call(unix.SYS_CHDIR, r.String(p.translatePath(p.WorkingDirectory)))
	r.Call(unix.SYS_UMASK, p.Umask)
	r.restoreFiles()
	r.applySettings(slices.DeleteFunc(slices.Clone(p.Settings), Setting.needsOneThread))
	r.finishTemporaryFiles()
	r.restoreLimits()
	r.finishMainThread()
	return r.countdowns
}

func (r *restorer) getDataFile(number int) uint64 {
	return r.environment.FirstDataFile + uint64(number-1)
}

func (r *restorer) restoreMemory() {
	// A mapped file is open as descriptor 0 from one of its mappings to the next.
	var openPath string
	var openFlags uint64
	for _, mapping := range r.process.Mappings {
		flags, descriptor := mapping.Flags|unix.MAP_FIXED_NOREPLACE|unix.MAP_NORESERVE, uint64(0)
		switch accessMode := mapping.getAccessMode(); {
		case mapping.DataFile != 0:
			descriptor = r.getDataFile(mapping.DataFile)
		case mapping.Path == "":
			flags, descriptor = flags|unix.MAP_ANONYMOUS, stub.NoDescriptor
		case mapping.Path != openPath || accessMode != openFlags:
			r.Call(unix.SYS_CLOSE, 0).IgnoreFailure()
			r.Open(mapping.Path, accessMode)
			openPath, openFlags = mapping.Path, accessMode
		}
		r.Call(unix.SYS_MMAP, mapping.Start, mapping.Length(), mapping.Protection, flags, descriptor, mapping.Offset)
		if mapping.Advice != 0 {
			r.CallPrivileged(unix.SYS_MADVISE, mapping.Start, mapping.Length(), mapping.Advice)
		}
	}
	r.Call(unix.SYS_CLOSE, 0).IgnoreFailure()
	stack := r.process.Stack
	r.Call(unix.SYS_PREAD64, r.getDataFile(1), stack.Position, stack.Length, stack.Offset).RequireResult(2)
	for _, seed := range r.process.RandomSeeds {
		r.Call(unix.SYS_GETRANDOM, seed.Start, seed.Length(), 0)
	}
	for _, seed := range r.process.SeedCopies {
		r.copyMemory(seed.Destination, seed.Source.Start, seed.Source.Length())
	}
	r.applyPatches()
}

// copyMemory goes through a pipe, because the stub stores only below 4 GiB. Descriptors 0 and 1 must be free.
func (r *restorer) copyMemory(destination, source, byteCount uint64) {
	r.Call(unix.SYS_PIPE, r.Words(0))
	r.Call(unix.SYS_WRITE, 1, source, byteCount)
	r.Call(unix.SYS_READ, 0, destination, byteCount).RequireResult(2)
	r.Call(unix.SYS_CLOSE_RANGE, 0, 1)
}

func (m Mapping) getAccessMode() uint64 {
	if m.Flags&unix.MAP_SHARED != 0 && isTemporary(m.Path) && !m.IsNeverWritable {
		return unix.O_RDWR
	}
	return unix.O_RDONLY
}

// restoreLayout sets the program break, /proc/self/exe and /proc/self/cmdline.
func (r *restorer) restoreLayout() {
	r.Open(r.process.Executable, unix.O_RDONLY)
	layout := struct {
		Layout
		auxAddress           uint64
		auxBytes, executable uint32
	}{r.process.Layout, r.Data(r.process.AuxVector), uint32(len(r.process.AuxVector)), 0}
	r.Call(unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, r.Value(layout), uint64(binary.Size(layout)))
	r.Call(unix.SYS_CLOSE, 0)
}

// restoreSignalActions leaves every signal blocked until the threads resume.
func (r *restorer) restoreSignalActions() {
	r.Call(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, r.Words(1<<64-1), 0, 8)
	for _, signal := range slices.Sorted(maps.Keys(r.process.SignalActions)) {
		r.Call(unix.SYS_RT_SIGACTION, uint64(signal), r.Value(r.process.SignalActions[signal]), 0, 8)
	}
}

func (r *restorer) restoreLimits() {
	for _, resource := range slices.Sorted(maps.Keys(r.process.Limits)) {
		call := r.Call(unix.SYS_SETRLIMIT, uint64(resource), r.Value(r.process.Limits[resource]))
		if resource != unix.RLIMIT_NOFILE {
			call.IgnoreFailure() // this host's hard limit may be lower
		}
	}
}

// restoreTimers follows the creation of the threads that timers may signal.
func (r *restorer) restoreTimers() {
	for _, which := range slices.Sorted(maps.Keys(r.process.IntervalTimers)) {
		timer := r.process.IntervalTimers[which]
		address := r.Value(timer)
		if which == unix.ITIMER_REAL {
			r.addCountdown(address+timerValueOffset, convertTime(timer.Value.Sec, timer.Value.Usec, time.Microsecond), time.Microsecond)
		}
		r.Call(unix.SYS_SETITIMER, uint64(which), address, 0)
	}
	nextID := 0
	for _, timer := range r.process.Timers {
		result := r.Words(0)
		// The kernel numbers a process's timers consecutively.
		for ; nextID < timer.ID; nextID++ {
			r.Call(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, 0, result)
			r.Call(unix.SYS_TIMER_DELETE, uint64(nextID))
		}
		nextID++
		event := struct {
			value                    uint64
			signal, notify, threadID int32
			_                        [44]byte
		}{value: timer.SignalValue, signal: timer.Signal, notify: timer.Notify, threadID: timer.ThreadID}
		r.Call(unix.SYS_TIMER_CREATE, uint64(translateClock(timer)), r.Value(event), result)
		r.Call(unix.SYS_TIMER_SETTIME, uint64(timer.ID), 0, r.addTimerSetting(timer.Clock, timer.Setting), 0)
	}
}
