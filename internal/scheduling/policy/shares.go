package policy

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/scheduling/decay"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// A function must leave free this fraction of what it uses: when it is alone, and when functions compete.
	loneDivisor, contendedDivisor = 50, 20
	// Callers leave one slot in calleeDivisor to their callees, and one more for each level that a chain of calls may
	// have: one level for every slotsPerCallLevel slots, but minCallLevels at least.
	calleeDivisor, slotsPerCallLevel, minCallLevels = 5, 8, 3
	// minKeptSlots lets a few arrivals of other functions overlap.
	minKeptSlots = 3
	// contentionWindow is how long a function counts as competing after its last request.
	contentionWindow = 5 * time.Second
	// memoryEstimateLifetime is how long the cell remembers a function without requests.
	memoryEstimateLifetime = 24 * time.Hour
	// overcommitFactor divides the limit of an unmeasured function. Hosts hold back the runs whose whole
	// limits do not fit, so it bounds only how many of those wait.
	overcommitFactor = 3
)

// GetMemoryCharge returns the bytes that one run of version counts for. measuredBytes is zero for an unmeasured function.
func GetMemoryCharge(version *wire.Version, measuredBytes int64) int64 {
	if measuredBytes > 0 {
		return measuredBytes
	}
	return int64(min(max(version.GetConfig().GetMemoryMb(), api.MinMemoryMB), api.DefaultMemoryMB)) << 20 / overcommitFactor
}

// shares keeps one function from starving the others, by the dynamic threshold of shared-memory switches
// (Choudhury and Hahne): a function may take more only while it leaves free a fraction of what it uses. The
// largest user stops first, smaller ones take what it leaves, and it gets nothing that becomes free until they
// are served. Lasting overload therefore converges to max-min fairness, and nothing is preempted.
type shares struct {
	functions map[string]*function
	// unusedSlots and unusedBytes sum the reservations that their functions do not use.
	unusedSlots int
	unusedBytes int64
	// unusedReservations splits unusedSlots by function.
	unusedReservations functionCounts
	// reservedSlots sums all reservations, and callerSlots what callers use beyond theirs.
	reservedSlots, callerSlots int
	// recursiveSlots is the part of callerSlots of recursive functions.
	recursiveSlots int
	// cycleSlots splits recursiveSlots by function.cycleKey. It has no zero values.
	cycleSlots map[string]int
	// minCallerDepth is the least call depth of a caller in this cell.
	minCallerDepth int
	// settledSlots is the size of the cell when it last had room for another caller's arrival.
	settledSlots int
	// lastRequester and contendedUntil detect requests that interleave.
	lastRequester  *function
	contendedUntil time.Time
	// starvedUntil is a contentionWindow after a function with few slots found none free.
	starvedUntil time.Time
	granted      decay.Sum
}

// function is one function's use of a cell, over all of its versions.
type function struct {
	name string
	// busyCount counts runs and unsettled credits.
	busyCount, reservedCount int
	// isCaller is set while any of its runs may call other functions.
	isCaller bool
	// cycleKey is empty unless the calls of the version of its last request can lead back to it. The functions of one
	// cycle have the same key.
	cycleKey string
	// memoryBytes is the last estimate that a host has reported, or zero.
	memoryBytes int64
	// granted has a window of a second, paceGranted one of paceWindow, and recentlyGranted one of rateWindow. All leave out calls.
	granted, paceGranted, recentlyGranted decay.Sum
	// pacedUntil is set by startPacing.
	pacedUntil time.Time
	// requestedAt is the time of the last request, and activeAt that of the last request or estimate.
	requestedAt, activeAt time.Time
}

func newShares() shares {
	return shares{functions: make(map[string]*function), cycleSlots: make(map[string]int), settledSlots: math.MaxInt}
}

func (s *shares) getFunction(name string) *function {
	f := s.functions[name]
	if f == nil {
		f = &function{name: name}
		s.functions[name] = f
	}
	return f
}

// updateFunction runs change and keeps the sums over the functions up to date.
func (s *shares) updateFunction(f *function, change func()) {
	s.addToSums(f, -1)
	change()
	s.addToSums(f, 1)
	s.unusedReservations.setCount(f.name, uint32(max(0, f.reservedCount-f.busyCount)))
}

func (s *shares) addToSums(f *function, sign int) {
	unusedCount := sign * max(0, f.reservedCount-f.busyCount)
	s.unusedSlots, s.unusedBytes = s.unusedSlots+unusedCount, s.unusedBytes+int64(unusedCount)*f.memoryBytes
	s.reservedSlots += sign * f.reservedCount
	if f.isCaller {
		s.callerSlots += sign * max(0, f.busyCount-f.reservedCount)
	}
	if f.isCaller && f.cycleKey != "" {
		usedCount := sign * max(0, f.busyCount-f.reservedCount)
		s.recursiveSlots += usedCount
		if s.cycleSlots[f.cycleKey] += usedCount; s.cycleSlots[f.cycleKey] == 0 {
			delete(s.cycleSlots, f.cycleKey)
		}
	}
}

// setCycle records the result of listCycle for a version of f.
func (s *shares) setCycle(f *function, cycle []*function) {
	names := make([]string, len(cycle))
	for index, member := range cycle {
		names[index] = member.name
	}
	slices.Sort(names)
	s.updateFunction(f, func() { f.cycleKey = strings.Join(names, " ") })
}

// addBusy counts the runs of unknown versions, for which version is nil, as those of one caller.
func (s *shares) addBusy(version *wire.Version, count int) {
	f := s.getFunction(version.GetFunction())
	s.updateFunction(f, func() {
		f.isCaller = version == nil || isCaller(version) || f.isCaller && f.busyCount > 0
		f.busyCount += count
	})
}

func (s *shares) setMemoryEstimate(name string, bytes int64, now time.Time) {
	f := s.getFunction(name)
	s.updateFunction(f, func() { f.memoryBytes, f.activeAt = bytes, now })
}

func (s *shares) recordRequest(version *wire.Version, now time.Time) {
	f := s.getFunction(version.Function)
	if s.lastRequester != f && now.Sub(f.requestedAt) < contentionWindow {
		s.contendedUntil = now.Add(contentionWindow)
	}
	s.lastRequester, f.requestedAt, f.activeAt = f, now, now
}

func (s *shares) recordGrant(f *function, count int, now time.Time) {
	f.recentlyGranted.Add(float64(count), rateWindow, now)
	f.paceGranted.Add(float64(count), paceWindow, now)
	f.granted.Add(float64(count), time.Second, now)
	s.granted.Add(float64(count), time.Second, now)
}

// mayTake reports whether f may have one more credit, of the given bytes, out of free. cycle is nil unless f is recursive.
func (s *shares) mayTake(f *function, cycle []*function, request *wire.CreditRequest, bytes int64, free capacity, now time.Time) bool {
	usedCount := f.busyCount - f.reservedCount
	if usedCount < 0 {
		return true
	}
	var keptCount int
	var keptShare float64
	switch {
	// The runs of a callee without recursion end without another of its own, so it leaves room once it has half of the cell.
	case request.Priority != wire.Priority_PRIORITY_ARRIVAL && (request.CallDepth == 0 || cycle != nil || 2*usedCount < free.slots):
	case now.Before(s.contendedUntil):
		keptCount, keptShare = usedCount/contendedDivisor, 1.0/contendedDivisor
		// In a small cell the fraction rounds to nothing.
		if 2*usedCount >= free.slots {
			keptCount = max(keptCount, min(minKeptSlots, 1+free.slots/contendedDivisor))
			if now.Before(s.starvedUntil) {
				keptCount = max(keptCount, 2)
			}
		}
	default:
		keptCount, keptShare = usedCount/loneDivisor, 1.0/loneDivisor
	}
	keptBytes := int64(keptShare*float64(usedCount)) * bytes
	if isCaller(request.Version) {
		// Other callers' arrivals need the share that f leaves to be within their own limit.
		isOverShare := keptCount > 0 && now.Before(s.contendedUntil) && !s.hasRoomForCallees(0, keptCount, free.slots)
		if isOverShare || !s.hasRoomForCallees(int(request.CallDepth), 0, free.slots) || !s.hasRoomForRecursion(cycle, int(request.CallDepth), free.slots) {
			return false
		}
		callerCount := s.callerSlots
		if request.CallDepth > 0 { // The callers that wait for this one may be far smaller.
			callerCount = usedCount
		}
		keptBytes = max(keptBytes, int64(callerCount)*bytes/(calleeDivisor-1)>>request.CallDepth)
	}
	return free.freeSlots > s.unusedSlots+keptCount && max(0, free.freeBytes-bytes) >= s.unusedBytes+keptBytes
}

// getCPUFactor returns the multiple of a host's CPU limit up to which f gets credits: from 1 for a function
// that gets all credits to 2 for one that gets few. Slots say nothing about who uses the CPU.
func (s *shares) getCPUFactor(f *function, priority wire.Priority, now time.Time) float64 {
	if priority != wire.Priority_PRIORITY_ARRIVAL || f.busyCount < f.reservedCount {
		return math.Inf(1)
	}
	return 2 - (f.granted.GetSum(time.Second, now)+1)/(s.granted.GetSum(time.Second, now)+1)
}

// RemoveInactive forgets the functions that have long been unused. The caller runs it every few seconds.
func (c *Cell) RemoveInactive(now time.Time) {
	maps.DeleteFunc(c.shares.functions, func(_ string, f *function) bool {
		return f.busyCount == 0 && f.reservedCount == 0 && now.Sub(f.activeAt) > memoryEstimateLifetime
	})
}
