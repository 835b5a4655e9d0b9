package checkpoint

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
	"github.com/burst-runtime/burst/internal/host/cpufeature"
)

// entropyInstructions are hidden from a build, so that libraries draw through a system call.
var entropyInstructions = func() cpufeature.Set {
	rdrand, _ := cpufeature.Lookup("rdrand")
	rdseed, _ := cpufeature.Lookup("rdseed")
	return rdrand | rdseed
}()

// disableVDSOGetrandom makes that function fail in a process that has just executed a program. Go and glibc then
// make a system call for every draw.
func disableVDSOGetrandom(thread *tracee.Thread) error {
	failureCode := []byte{0x48, 0x83, 0xc8, 0xff, 0xc3} // or rax, -1; ret
	vdso, image, err := ReadVDSO(thread.ID)
	if err != nil {
		return errors.Join(err, thread.Interrupt()) // adds ErrExited if the thread is gone
	}
	offset, err := stub.FindVDSOGetrandom(image)
	if err != nil || offset == 0 {
		return err
	}
	if _, err := unix.PtracePokeText(thread.ID, uintptr(vdso.Start+offset), failureCode); err != nil {
		return errors.Join(fmt.Errorf("write to the vDSO: %w", err), thread.Interrupt())
	}
	return nil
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
	c.process.Fingerprints = findings.Fingerprints
	c.process.Report.Add(barrier.Report{Barriers: findings.Barriers})
	return err
}
