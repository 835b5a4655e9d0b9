package entropy

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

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
	pid             int
	program         *GoProgram
	breakpoints     breakpoints
	hasReaderMethod bool // bytesBreakpoint is in readerMethod
	startedAt       time.Time

	draws     []draw
	sources   map[uint64]source // by address
	pools     map[uint64]pool   // by address
	variables []variable
	siteSeeds map[string][]int64 // by stack
	// suppliedSeeds maps the low 63 bits of each draw of seedBytes to its index in draws.
	suppliedSeeds map[uint64]int
}

// draw is one use of entropy or of a seed that differs between processes.
type draw struct {
	frames    []frame
	isNumber  bool // the result of a top-level function of math/rand or math/rand/v2
	isRenewed bool
	drawSizes
}

func newGoObserver(pid int, program *GoProgram) *goObserver {
	o := &goObserver{pid: pid, program: program, startedAt: time.Now(), siteSeeds: map[string][]int64{}, sources: map[uint64]source{}, pools: map[uint64]pool{}, suppliedSeeds: map[uint64]int{}}
	for index, names := range goFunctions {
		o.breakpoints[index] = program.FindFunction(names...).Address
	}
	o.hasReaderMethod = o.breakpoints[bytesBreakpoint] == program.FindFunction(readerMethod).Address
	return o
}

func (o *goObserver) getBreakpoints() breakpoints { return o.breakpoints }

func (o *goObserver) getHitLimit(index int) int {
	switch index {
	case seedBreakpoint:
		return maxObservedCallCount
	case bytesBreakpoint:
		return 16 * defaultHitLimit // one RSA key takes about a thousand draws
	}
	return defaultHitLimit
}

func (o *goObserver) handleHit(thread *tracee.Thread, index int, registers unix.PtraceRegs) error {
	memory := tracee.Memory(thread.ID)
	frames, callers := o.program.readStack(memory, registers.Rsp, registers.Rbp)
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
	if index != bytesBreakpoint {
		return nil
	} else if !slices.ContainsFunc(callers, keyGenerator.MatchString) {
		o.draws[len(o.draws)-1].add(length)
	}
	isBufio := slices.ContainsFunc(callers, isBufioReader)
	isPool := length > seedBytes && length <= maxPoolBytes && (isBufio || slices.ContainsFunc(callers, isUUIDPool))
	if !isPool && length != seedBytes {
		return nil
	}
	registers.Rax, registers.Rbx, registers.Rcx = length, 0, 0 // readerMethod's count and nil error
	supplied, err := supplyBytes(thread, buffer, int(length), registers)
	if supplied != nil && isPool {
		o.pools[buffer] = pool{supplied, isBufio, append(o.pools[buffer].drawIndexes, len(o.draws)-1)}
	} else if supplied != nil {
		o.suppliedSeeds[binary.LittleEndian.Uint64(supplied)&math.MaxInt64] = len(o.draws) - 1
		o.suppliedSeeds[binary.BigEndian.Uint64(supplied)&math.MaxInt64] = len(o.draws) - 1
	}
	return err
}

func (o *goObserver) finish(process StoppedProcess) (renewed []Span, callSites []CallSite) {
	memory, renewedSources := process.Memory, map[uint64]bool{}
	literals, unknownSites, isSiteConstant := newGoLiterals(o.program, process), map[string]bool{}, map[string]bool{}
	for address, seeded := range o.sources {
		spans := o.markRenewed(seeded.locate(memory, address, min(maxReplayCount, maxTotalReplayCount/len(o.sources))), seeded.drawIndexes)
		if len(spans) == 0 {
			continue
		} else if seeded.mayBeConstant {
			site := encodeStack(seeded.frames)
			if _, isJudged := isSiteConstant[site]; !isJudged {
				isSiteConstant[site] = literals.areConstant(o.siteSeeds[site], seeded.frames)
			}
			if isSiteConstant[site] {
				continue
			}
			unknownSites[o.program.describeCallSite(seeded.frames[0], seeded.frames[len(seeded.frames)-1])] = true
		}
		renewed, renewedSources[address] = append(renewed, spans...), true
	}
	if len(renewedSources) > maxGeneratorCount {
		renewed, callSites = nil, []CallSite{describeTooManyGenerators("math/rand.NewSource")}
	}
	for _, found := range o.variables {
		renewed = append(renewed, found.locate(memory)...)
	}
	for address, filled := range o.pools {
		renewed = append(renewed, o.markRenewed(filled.locate(memory, address), filled.drawIndexes)...)
	}
	pcgStates, pcgSites := o.findPCGs(process, literals)
	callSites = append(callSites, pcgSites...)
	for _, site := range slices.Sorted(maps.Keys(unknownSites))[:min(len(unknownSites), maxCallSiteCount)] {
		callSites = append(callSites, DescribeUnknownSeed(site))
	}
	return slices.Concat(renewed, pcgStates, o.findUnreadBytes(process, renewedSources)), append(o.listCallSites(), callSites...)
}

// markRenewed returns spans. If there are any, they cover the draws with these indexes.
func (o *goObserver) markRenewed(spans []Span, drawIndexes []int) []Span {
	for _, index := range drawIndexes {
		o.draws[index].isRenewed = len(spans) > 0
	}
	return spans
}

// listCallSites merges the draws that have the same innermost and outermost frame.
func (o *goObserver) listCallSites() (callSites []CallSite) {
	var order [][2]frame
	sizes := map[[2]frame]*drawSizes{}
	for _, observed := range o.draws {
		ends := [2]frame{observed.frames[0], observed.frames[len(observed.frames)-1]}
		if observed.isRenewed {
			continue
		} else if sizes[ends] == nil {
			order, sizes[ends] = append(order, ends), &drawSizes{}
		}
		sizes[ends].poolBytes = max(sizes[ends].poolBytes, observed.poolBytes)
		sizes[ends].totalBytes += observed.totalBytes
	}
	for _, ends := range order[:min(len(order), maxCallSiteCount)] {
		site := CallSite{o.program.describeCallSite(ends[0], ends[1]), sizes[ends].describePool()}
		if o.program.seedsGenerator(ends[0]) {
			site.State = "the seed of a generator"
		}
		callSites = append(callSites, site)
	}
	return callSites
}
