package checkpoint

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/machine/cpufeature"
)

// entropyInstructions are hidden from a build, so that libraries draw through a system call.
var entropyInstructions = func() cpufeature.Set {
	rdrand, _ := cpufeature.Lookup("rdrand")
	rdseed, _ := cpufeature.Lookup("rdseed")
	return rdrand | rdseed
}()

// bypassVDSO makes a process that has just executed a program use a system call for every draw and, if includesClocks, for
// every read of a clock.
func bypassVDSO(thread *tracee.Thread, includesClocks bool) error {
	replacements := map[string][]byte{stub.VDSOGetrandom: {0x48, 0x83, 0xc8, 0xff, 0xc3}} // or rax, -1; ret. Go and glibc then fall back.
	if includesClocks {
		for name, number := range map[string]byte{"__vdso_clock_gettime": unix.SYS_CLOCK_GETTIME, "__vdso_gettimeofday": unix.SYS_GETTIMEOFDAY, "__vdso_time": unix.SYS_TIME} {
			replacements[name] = []byte{0x31, 0xc0, 0xb0, number, 0x0f, 0x05, 0xc3} // xor eax, eax; mov al, number; syscall; ret
		}
	}
	vdso, image, err := ReadVDSO(thread.ID)
	if err != nil {
		return errors.Join(err, thread.Interrupt()) // adds ErrExited if the thread is gone
	}
	offsets, err := stub.FindVDSOFunctions(image)
	for index, offset := range offsets {
		if code := replacements[stub.VDSOFunctions[index]]; code != nil && offset != 0 {
			if _, err := unix.PtracePokeText(thread.ID, uintptr(vdso.Start+offset), code); err != nil {
				return errors.Join(fmt.Errorf("write to the vDSO: %w", err), thread.Interrupt())
			}
		}
	}
	return err
}

// inspectMemory passes inspect the stopped process, and returns the first error of its scans.
func (c *capture) inspectMemory(inspect func(entropy.StoppedProcess)) (err error) {
	scanWords := func(within entropy.Span, windowWords int, visit func(address uint64, window []uint64)) {
		for index := range c.areas {
			if part, isWithin := c.areas[index].Intersect(Range{within.Address, within.Address + within.Length}); err == nil && isWithin && c.areas[index].isPrivateData() {
				err = c.scanPrivateWords(part, windowWords, visit)
			}
		}
	}
	inspect(entropy.StoppedProcess{Memory: c.memory, ScanWords: scanWords, Reference: c.target.Reference, HasBootstrap: c.target.HasBootstrap})
	return err
}

// prepareNativeGenerators makes each copy renew the state that the program itself derived from entropy, and reports the rest.
func (c *capture) prepareNativeGenerators() error {
	var findings entropy.Findings
	err := c.inspectMemory(func(process entropy.StoppedProcess) { findings = c.mask.Entropy.Finish(process) })
	for _, span := range append(findings.Renewed, c.target.GeneratorStates...) {
		c.process.RandomSeeds = append(c.process.RandomSeeds, Range{span.Address, span.Address + span.Length})
	}
	var isComplete bool
	if c.process.SeedCopies, isComplete = findSeedCopies(c.memory, c.process.RandomSeeds); !isComplete {
		findings.Barriers = append(findings.Barriers, barrier.Barrier{
			Kind: barrier.Draw, Location: "initialization", Description: fmt.Sprintf("over %d generators that share a variable seed", maxSeedCopyCount),
		})
	}
	c.process.Fingerprints, c.process.ProcessIDFields = findings.Fingerprints, findings.ProcessIDFields
	c.process.Report.Add(barrier.Report{Barriers: findings.Barriers})
	return err
}
