package entropy

import (
	"encoding/binary"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

const (
	seedBreakpoint, bytesBreakpoint = 0, 1
	seedBytes                       = 8
	// readerMethod is behind crypto/rand before Go 1.24.
	readerMethod = "crypto/rand.(*reader).Read"
)

// goFunctions has the names of each breakpoint's function, the newest Go version's first.
var goFunctions = [tracee.BreakpointCount][]string{
	seedBreakpoint:  {"math/rand.(*rngSource).Seed"},
	bytesBreakpoint: {"crypto/internal/fips140/drbg.Read", readerMethod},
	{"math/rand.globalRand"},
	{"math/rand/v2.(*runtimeSource).Uint64"},
}

// goObserver follows a Go program.
type goObserver struct {
	program         *program
	breakpoints     breakpoints
	hasReaderMethod bool // bytesBreakpoint is in readerMethod

	draws     []draw
	sources   map[uint64]source // by address
	variables []variable
	// suppliedSeeds maps the low 63 bits of each draw of seedBytes to its index in draws.
	suppliedSeeds map[uint64]int
}

// draw is one use of entropy or of a seed that differs between processes.
type draw struct {
	frames    []frame
	isNumber  bool // the result of a top-level function of math/rand or math/rand/v2
	isRenewed bool
}

func newGoObserver(program *program) *goObserver {
	o := &goObserver{program: program, sources: map[uint64]source{}, suppliedSeeds: map[uint64]int{}}
	for index, names := range goFunctions {
		o.breakpoints[index] = program.findFunction(names...)
	}
	o.hasReaderMethod = o.breakpoints[bytesBreakpoint] == program.findFunction(readerMethod)
	return o
}

func (o *goObserver) getBreakpoints() breakpoints { return o.breakpoints }

func (o *goObserver) handleHit(thread *tracee.Thread, index int, registers unix.PtraceRegs) error {
	memory := threadMemory(thread.ID)
	frames := o.program.readStack(memory, registers.Rsp, registers.Rbp)
	if index == seedBreakpoint {
		o.recordSeed(registers.Rax, int64(registers.Rbx), frames)
		return nil
	} else if len(frames) == 0 {
		return nil
	}
	// A function starts again after it has grown its stack, so one call can hit a breakpoint twice.
	if len(o.draws) == 0 || !slices.Equal(o.draws[len(o.draws)-1].frames, frames) {
		found := findVariables(memory, frames)
		o.variables = append(o.variables, found...)
		o.draws = append(o.draws, draw{frames: frames, isNumber: index != bytesBreakpoint, isRenewed: len(found) > 0})
	}
	buffer, length := registers.Rax, registers.Rbx
	if o.hasReaderMethod {
		buffer, length = registers.Rbx, registers.Rcx
	}
	if index != bytesBreakpoint || length != seedBytes {
		return nil
	}
	registers.Rax, registers.Rbx, registers.Rcx = seedBytes, 0, 0 // readerMethod's count and nil error
	supplied, err := supplyBytes(thread, buffer, seedBytes, registers)
	if supplied != nil {
		o.suppliedSeeds[binary.LittleEndian.Uint64(supplied)&math.MaxInt64] = len(o.draws) - 1
		o.suppliedSeeds[binary.BigEndian.Uint64(supplied)&math.MaxInt64] = len(o.draws) - 1
	}
	return err
}

func (o *goObserver) finish(memory *os.File) (renewed []Span, callSites []string) {
	for _, found := range o.variables {
		renewed = append(renewed, found.locate(memory)...)
	}
	for address, seeded := range o.sources {
		spans := seeded.locate(memory, address)
		for _, index := range seeded.drawIndexes {
			o.draws[index].isRenewed = len(spans) > 0
		}
		renewed = append(renewed, spans...)
	}
	isListed := map[[2]frame]bool{}
	for _, observed := range o.draws {
		ends := [2]frame{observed.frames[0], observed.frames[len(observed.frames)-1]}
		if !observed.isRenewed && !isListed[ends] && len(callSites) < maxCallSiteCount {
			isListed[ends] = true
			callSites = append(callSites, o.program.describeCallSite(ends[0], ends[1]))
		}
	}
	return renewed, callSites
}
