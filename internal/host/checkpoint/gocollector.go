package checkpoint

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/arch/x86/x86asm"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// A collection that is running or imminent at the checkpoint would read the whole heap in every copy. So would
// the one that the Go runtime forces after two minutes without any, since a copy's clock has advanced.
// The checkpoint therefore has the runtime force one now, waits for its end, and disables the next.
// See journal/quiet-runtime.md.

const (
	forcedCollectionPeriod = 2 * time.Minute
	goCollectionTimeout    = 30 * time.Second
	goMonitorWakeInterval  = 50 * time.Millisecond
	sweepFinished          = 1 << 31 // runtime.sweepDrainedMask, and no sweeper
)

// goCollector holds the addresses of variables of the Go runtime.
type goCollector struct {
	phase          uint64 // gcphase
	percent        uint64 // gcController.gcPercent
	lastCycleTime  uint64 // memstats.last_gc_nanotime; no collection is forced while it is 0
	sweepState     uint64 // sweep.active.state
	scavengerGoals []uint64
}

// variableUse is an instruction that names a global variable.
type variableUse struct {
	address           uint64
	operation, nextOp x86asm.Op
	byteCount         int // 0 for LEA
}

// listVariableUses disassembles a function. It returns nothing if the program lacks it.
func (c *capture) listVariableUses(name string) (uses []variableUse, err error) {
	function := c.goProgram.FindFunction(name)
	code := make([]byte, function.Length)
	if _, err := c.memory.ReadAt(code, int64(function.Address)); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	for offset := 0; offset < len(code); {
		instruction, _ := x86asm.Decode(code[offset:], 64) // an unknown encoding has no arguments
		offset += max(instruction.Len, 1)
		if last := len(uses) - 1; last >= 0 && uses[last].nextOp == 0 && instruction.Op != x86asm.NOP {
			uses[last].nextOp = instruction.Op
		}
		for _, argument := range instruction.Args {
			if operand, isMemory := argument.(x86asm.Mem); isMemory && operand.Base == x86asm.RIP {
				address := function.Address + uint64(offset) + uint64(int32(operand.Disp))
				uses = append(uses, variableUse{address: address, operation: instruction.Op, byteCount: instruction.MemBytes})
			}
		}
	}
	return uses, nil
}

// findGoCollector reads the addresses from the code of three functions. It returns nil if that code has an unknown form.
func (c *capture) findGoCollector() (*goCollector, error) {
	trigger, triggerErr := c.listVariableUses("runtime.gcTrigger.test")
	sweeper, sweeperErr := c.listVariableUses("runtime.bgsweep")
	pacer, pacerErr := c.listVariableUses("runtime.gcPaceScavenger")
	if err := errors.Join(triggerErr, sweeperErr, pacerErr); err != nil {
		return nil, err
	}
	// memstats.enablegc, panicking, gcphase, gcPercent, last_gc_nanotime and forcegcperiod.
	expectedSizes := []int{1, 4, 4, 4, 8, 8}
	hasSize := func(use variableUse, byteCount int) bool { return use.byteCount == byteCount }
	sweeper = slices.DeleteFunc(sweeper, func(use variableUse) bool { return use.operation != x86asm.MOV || use.byteCount != 4 })
	if len(trigger) < len(expectedSizes) || !slices.EqualFunc(trigger[:len(expectedSizes)], expectedSizes, hasSize) || len(sweeper) != 1 {
		return nil, nil
	}
	var period time.Duration
	if err := c.readValue(trigger[5].address, &period); err != nil || period != forcedCollectionPeriod {
		return nil, err
	}
	collector := &goCollector{phase: trigger[2].address, percent: trigger[3].address, lastCycleTime: trigger[4].address, sweepState: sweeper[0].address}
	for _, use := range pacer {
		if use.operation == x86asm.LEA && use.nextOp == x86asm.XCHG { // an atomic store
			collector.scavengerGoals = append(collector.scavengerGoals, use.address)
		}
	}
	return collector, nil
}

// settleGoCollector is called, and returns, with the threads stopped.
func (c *capture) settleGoCollector() error {
	collector, err := c.findGoCollector()
	if collector == nil {
		return err
	}
	var percent int32
	if err := c.readValue(collector.percent, &percent); err != nil {
		return err
	}
	if percent >= 0 { // with GOGC=off, nothing forces a collection
		if err := c.writeValue(collector.lastCycleTime, -forcedCollectionPeriod); err != nil {
			return err
		}
	}
	var readErr error
	isIdle := func() bool {
		var phase, sweepState uint32
		var lastCycleTime int64
		readErr = errors.Join(
			c.readValue(collector.lastCycleTime, &lastCycleTime), c.readValue(collector.phase, &phase), c.readValue(collector.sweepState, &sweepState))
		return readErr != nil || (lastCycleTime >= 0 && phase == 0 && sweepState == sweepFinished)
	}
	finalizerTimeout := quiescenceTimeout
	// The monitor may go to sleep just after a stop, and a goroutine may start another cycle just before one.
	for deadline := time.Now().Add(goCollectionTimeout); !isIdle() && time.Now().Before(deadline); {
		err := errors.Join(c.wakeGoMonitor(), c.resumeThreads(), c.runUntil(isIdle, goMonitorWakeInterval))
		if err == nil && isIdle() {
			err, finalizerTimeout = c.runUntil(c.isQuiescent, finalizerTimeout), 0
		}
		if err := errors.Join(err, c.stopThreads()); err != nil {
			return err
		}
	}
	// A copy's own first collection sets both again.
	err = errors.Join(readErr, c.writeValue(collector.lastCycleTime, int64(0)))
	for _, goal := range collector.scavengerGoals {
		err = errors.Join(err, c.writeValue(goal, uint64(math.MaxUint64)))
	}
	return err
}

// wakeGoMonitor ends the sleep of runtime.sysmon, which forces collections. That sleep lasts up to a minute and
// ignores spurious wake-ups, so the thread returns from runtime.notetsleep as it does on a timeout.
func (c *capture) wakeGoMonitor() error {
	for _, thread := range c.threads {
		if err := c.returnToGoMonitor(thread); err != nil {
			return err
		}
	}
	return nil
}

func (c *capture) returnToGoMonitor(thread *tracee.Thread) error {
	const maxFrameCount = 8
	isIn := func(name string, address uint64) bool {
		function := c.goProgram.FindFunction(name)
		return address-function.Address < function.Length
	}
	r, err := thread.GetRegisters()
	if err != nil || r.Orig_rax == tracee.NoSyscall || !isIn("runtime.futex", r.Rip) {
		return err
	}
	address := r.Rip
	for range maxFrameCount {
		var frame struct{ CallerFrame, ReturnAddress uint64 }
		if c.readValue(r.Rbp, &frame) != nil {
			return nil //nolint:nilerr // the outermost frame of another thread
		}
		if isIn("runtime.notetsleep", address) && isIn("runtime.sysmon", frame.ReturnAddress) {
			r.Rip, r.Rsp, r.Rbp, r.Rax, r.Orig_rax = frame.ReturnAddress, r.Rbp+16, frame.CallerFrame, 0, tracee.NoSyscall
			return thread.SetRegisters(r)
		}
		address, r.Rbp = frame.ReturnAddress, frame.CallerFrame
	}
	return nil
}
