package entropy

import (
	"debug/elf"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// maxSyscallStopCount bounds the time that tracing adds to initialization. Each call stops twice.
const maxSyscallStopCount = 20_000

// The numbers of /dev/random and /dev/urandom.
const memoryDeviceMajor, randomMinor, urandomMinor = 1, 8, 9

// NeedsSyscalls reports whether ObserveSyscall must be called for the process's next system calls.
func (t *Tracker) NeedsSyscalls() bool {
	if libc, isLibc := t.observer.(*libcObserver); isLibc && libc.isInterpreter && !libc.hasOpenedTracedPath {
		return false
	}
	return t.observer != nil && t.syscallStopCount < maxSyscallStopCount
}

// ObserveSyscall finds the draws that pass no breakpoint. thread is at the entry to or the exit from a system call.
func (t *Tracker) ObserveSyscall(thread *tracee.Thread) {
	t.syscallStopCount++
	registers, err := thread.GetRegisters()
	if isEntry := int64(registers.Rax) == -int64(unix.ENOSYS); err != nil || !isEntry {
		return
	}
	switch registers.Orig_rax {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64:
		if descriptor := int32(registers.Rdi); t.isRandomDevice(descriptor) {
			t.recordDeviceRead(tracee.Memory(thread.ID), descriptor, registers)
		}
	case unix.SYS_GETRANDOM:
		if libc, isLibc := t.observer.(*libcObserver); isLibc && registers.Rsi > 0 {
			libc.recordSyscall(thread, registers)
		}
	}
}

func (t *Tracker) recordDeviceRead(memory io.ReaderAt, descriptor int32, registers unix.PtraceRegs) {
	libc, isLibc := t.observer.(*libcObserver)
	if isLibc && registers.Rdx == generatorSeedBytes && libc.xoshiroTable == 0 {
		libc.xoshiroTable = findXoshiroTable(memory, registers)
	}
	if !isLibc || !isPoolSize(registers.Rdx) || !libc.isCalledByResolver(memory, registers) {
		t.deviceReads[descriptor] = registers.Rdx
	}
}

// isCalledByResolver recognizes c-ares, which some builds of Node.js load or link. It keeps random IDs for DNS queries,
// which no server answers in a sandbox.
func (o *libcObserver) isCalledByResolver(memory io.ReaderAt, registers unix.PtraceRegs) bool {
	words := listStackWords(memory, registers)
	isOnStack := func(code Span) bool { return slices.ContainsFunc(words, code.contains) }
	return slices.ContainsFunc(listMappings(o.pid), func(mapping *procfs.ProcMap) bool {
		return mapping.Perms.Execute && slices.ContainsFunc(o.listResolverCode(mapping), isOnStack)
	})
}

func (o *libcObserver) listResolverCode(mapping *procfs.ProcMap) []Span {
	if strings.HasPrefix(path.Base(mapping.Pathname), "libcares.so") {
		return []Span{getSpan(mapping)}
	}
	code, isKnown := o.resolverCode[mapping.StartAddr]
	if !isKnown && nodeFile.MatchString(mapping.Pathname) {
		for _, symbol := range readSymbols(o.pid, mapping, elf.STT_FUNC) {
			if strings.HasPrefix(symbol.Name, "ares_") {
				code = append(code, Span{symbol.Value, symbol.Size})
			}
		}
		o.resolverCode[mapping.StartAddr] = code
	}
	return code
}

func (t *Tracker) isRandomDevice(descriptor int32) bool {
	var stat unix.Stat_t
	return unix.Stat(fmt.Sprintf("/proc/%d/fd/%d", t.pid, descriptor), &stat) == nil &&
		(stat.Rdev == unix.Mkdev(memoryDeviceMajor, randomMinor) || stat.Rdev == unix.Mkdev(memoryDeviceMajor, urandomMinor))
}

// describeDeviceBuffer returns "" unless a random device is still open after a read of a buffer's size.
func (t *Tracker) describeDeviceBuffer() string {
	if libc, isLibc := t.observer.(*libcObserver); isLibc && libc.isJava {
		return "" // NativePRNG combines its buffer with the output of a SHA1PRNG, which is renewed
	}
	for descriptor, byteCount := range t.deviceReads {
		if minPoolBytes <= byteCount && byteCount < minBulkBytes && t.isRandomDevice(descriptor) {
			return fmt.Sprintf("an open file with a buffer of %d random bytes", byteCount)
		}
	}
	return ""
}
