package entropy

import (
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

const seedBreakpoint, tlsWriteBreakpoint, seedBytes = 0, 3, 8

// goFunctions has the function of each breakpoint. crypto/rand needs none, because it makes a system call.
var goFunctions = []string{seedBreakpoint: "math/rand.(*rngSource).Seed", "math/rand.globalRand", "math/rand/v2.(*runtimeSource).Uint64"}

// goObserver follows a Go program.
type goObserver struct {
	pid         int
	program     *GoProgram
	breakpoints breakpoints
	// isAtStackCheck has the second result of findCallBreakpoint for each breakpoint.
	isAtStackCheck [tracee.BreakpointCount]bool
	startedAt      time.Time

	draws     []*draw
	sources   []source
	pools     map[uint64]pool // by address
	variables []variable
	// drawnSeeds has each draw of seedBytes by its low 63 bits.
	drawnSeeds map[uint64]*draw
	// harmlessPCGs has the states that harmless draws would give a PCG.
	harmlessPCGs [][2]uint64
	// isHarmlessFunction caches the matches of harmlessGoFunction.
	isHarmlessFunction map[string]bool
	// sessionSites is nil unless the program links a database client. See Tracker.SessionSites.
	sessionSites map[Protocol]string
	postgres     postgresReader
	// cgo gets the draws of C code.
	cgo *libcObserver
}

// draw is one use of entropy at a call site that is not harmless.
type draw struct {
	site     goSite
	isNumber bool // the result of a top-level function of math/rand or math/rand/v2
	isSeed   bool // of a source that each copy renews
}

func newGoObserver(pid int, program *GoProgram) *goObserver {
	o := &goObserver{
		pid: pid, program: program, startedAt: time.Now(), pools: map[uint64]pool{}, drawnSeeds: map[uint64]*draw{},
		isHarmlessFunction: map[string]bool{}, postgres: postgresReader{map[string]bool{}}, cgo: newLibcObserver(pid, 0),
	}
	for index, name := range goFunctions {
		o.setBreakpoint(index, name)
	}
	if program.linksDatabaseClient() {
		o.sessionSites = map[Protocol]string{}
		o.setBreakpoint(tlsWriteBreakpoint, "crypto/tls.(*Conn).Write")
	}
	return o
}

func (o *goObserver) setBreakpoint(index int, functionName string) {
	o.breakpoints[index], o.isAtStackCheck[index] = findCallBreakpoint(tracee.Memory(o.pid), o.program.FindFunction(functionName).Address)
}

func (o *goObserver) getBreakpoints() breakpoints { return o.breakpoints }

func (o *goObserver) handleHit(memory io.ReaderAt, index int, registers unix.PtraceRegs) {
	if o.isAtStackCheck[index] && isCallRestarting(registers) {
		return
	} else if index == tlsWriteBreakpoint {
		o.recordWrite(memory, Span{registers.Rbx, registers.Rcx}, registers)
	} else if stack := o.program.readStack(memory, registers); index == seedBreakpoint {
		o.recordSeed(registers.Rax, int64(registers.Rbx), stack)
	} else if recorded := o.recordDraw(memory, stack); recorded != nil {
		recorded.isNumber = true
	}
}

// isHarmless searches the callers up to the first one that may keep the value, such as a callback of a listed package.
func (o *goObserver) isHarmless(stack goStack) bool {
	for _, name := range stack.callers {
		if _, isKnown := o.isHarmlessFunction[name]; !isKnown {
			o.isHarmlessFunction[name] = harmlessGoFunction.MatchString(name)
		}
		if o.isHarmlessFunction[name] {
			return true
		} else if slices.ContainsFunc(stack.frames, func(call frame) bool { return call.function.Name == name }) && !goDrawHelper.MatchString(name) {
			return false
		}
	}
	return len(stack.frames) == 0
}

// recordDraw returns nil if the draw is harmless, or initializes a library's variable that each copy renews.
func (o *goObserver) recordDraw(memory io.ReaderAt, stack goStack) *draw {
	found := findVariables(memory, stack.frames)
	if o.variables = append(o.variables, found...); len(found) > 0 || o.isHarmless(stack) || len(o.draws) == maxValueCount {
		return nil
	}
	o.draws = append(o.draws, &draw{site: stack.getSite()})
	return o.draws[len(o.draws)-1]
}

func (o *goObserver) recordSyscallDraw(memory io.ReaderAt, buffer Span, registers unix.PtraceRegs) {
	if o.program.table.PCToFunc(registers.Rip-o.program.loadBias) == nil {
		o.cgo.recordSyscallDraw(memory, buffer, registers)
		return
	}
	stack := o.program.readStack(memory, registers)
	recorded, isBufio := o.recordDraw(memory, stack), slices.ContainsFunc(stack.callers, isBufioReader)
	switch {
	case recorded == nil:
		if buffer.Length == pcgStateBytes && len(o.harmlessPCGs) < maxCallSiteCount {
			content := readBytes(memory, buffer.Address, pcgStateBytes)
			o.harmlessPCGs = append(o.harmlessPCGs, [2]uint64{binary.BigEndian.Uint64(content), binary.BigEndian.Uint64(content[8:])})
		}
	case buffer.Length == seedBytes:
		content := readBytes(memory, buffer.Address, seedBytes)
		o.drawnSeeds[binary.LittleEndian.Uint64(content)&math.MaxInt64] = recorded
		o.drawnSeeds[binary.BigEndian.Uint64(content)&math.MaxInt64] = recorded
	case buffer.Length <= maxPoolBytes && len(o.pools) < maxCallSiteCount && (isBufio || slices.ContainsFunc(stack.callers, isUUIDPool)):
		o.pools[buffer.Address] = pool{readBytes(memory, buffer.Address, int(buffer.Length)), isBufio}
	}
}

func (o *goObserver) hasSeededOpenSSL() bool { return o.cgo.hasSeededOpenSSL() }

func (o *goObserver) recordProcessIDRead(memory io.ReaderAt, registers unix.PtraceRegs) {
	o.cgo.recordProcessIDRead(memory, registers)
}

func (o *goObserver) finish(process StoppedProcess, findings *Findings) {
	locations := map[goSite]string{}
	describeSite := func(site goSite) string {
		if _, isKnown := locations[site]; !isKnown && len(locations) == maxCallSiteCount {
			return wholeProcess
		} else if !isKnown {
			locations[site] = o.program.describeCallSite(site)
		}
		return locations[site]
	}
	for _, found := range o.variables {
		findings.Renewed = append(findings.Renewed, found.locate(process.Memory)...)
	}
	for address, filled := range o.pools {
		findings.Renewed = append(findings.Renewed, filled.locate(process.Memory, address)...)
	}
	o.confirmOrigins(process.Reference, findings)
	for _, recorded := range o.draws {
		if !recorded.isSeed {
			findings.addBarrier(describeSite(recorded.site), randomValue)
		}
	}
	if len(o.draws) == maxValueCount {
		findings.addBarrier(wholeProcess, "draws that were not recorded, after the first "+strconv.Itoa(maxValueCount))
	}
	o.cgo.reportDraws(false, findings)
	o.cgo.resetSQLiteGenerators(process)
	o.renewGenerators(process, findings, describeSite)
}

// renewGenerators handles the sources of math/rand and the PCGs of math/rand/v2.
func (o *goObserver) renewGenerators(process StoppedProcess, findings *Findings, describeSite func(goSite) string) {
	var compared []seededGenerator
	lastIndexes := map[uint64]int{} // by address: a later seeding has overwritten the other sources
	for index, seeded := range o.sources {
		lastIndexes[seeded.address] = index
	}
	for index, seeded := range o.sources {
		var state []Span
		var isUsed bool
		if lastIndexes[seeded.address] == index {
			state, isUsed = seeded.locate(process.Memory, min(maxReplayCount, maxTotalReplayCount/len(o.sources)))
		}
		if seeded.isVariable {
			findings.Renewed = append(findings.Renewed, state...)
		}
		switch {
		case seeded.isHarmless:
		case !seeded.isVariable:
			compared = append(compared, seededGenerator{describeSite(seeded.site), strconv.FormatInt(seeded.seed, 10), state, isUsed})
		case isUsed || len(state) == 0:
			findings.addBarrier(describeSite(seeded.site), variableValues)
		}
	}
	findings.compareSeeds(process.Reference, slices.Concat(compared, o.findPCGs(process), findChaCha8s(process)))
	renewedSources := map[uint64]bool{}
	for _, span := range findings.Renewed {
		renewedSources[span.Address-ringOffset] = span.Length == 8*ringLength
	}
	findings.Renewed = append(findings.Renewed, o.findUnreadBytes(process, renewedSources)...)
}
