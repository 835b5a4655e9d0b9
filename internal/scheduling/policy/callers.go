package policy

import (
	"slices"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/wire"
)

// Callers hold their slots while they wait, so all of them together leave a number of slots that falls strictly with
// the depth. The deepest waiting caller therefore always finds room for its callee, once the runs that call nothing
// have ended.
//
// Recursion can reach any depth in any number. So callers of every depth leave a few slots to the other functions, and
// the recursive functions together have all of their levels below the limit of other callers' arrivals. Within that,
// each cycle may have the slots of one chain. What the cycles use beyond those has one common limit, which leaves room
// for the chains of other cycles.
//
// No run waits for an arrival or a queued event, which both have the depth zero. Such a start also leaves as many slots as its
// cycle has, up to a chain's, so a cycle with few slots gets those that the others' runs free.

const (
	// One cycle leaves otherCyclePercent of the slots for recursion, but no more than the chains of maxOtherCycleCount cycles.
	otherCyclePercent, maxOtherCycleCount = 40, 2
)

func isCaller(version *wire.Version) bool { return len(version.GetConfig().GetAllowInvoke()) > 0 }

// countLevelSlots returns the slots that callers at depth leave for the deeper levels of one chain.
func (s *shares) countLevelSlots(depth, unreservedSlots int) int {
	levelCount := min(max(unreservedSlots/slotsPerCallLevel, minCallLevels), api.MaxCallChainLength-1, unreservedSlots-1)
	return max(0, s.minCallerDepth+levelCount-depth)
}

func countKeptSlots(unreservedSlots int) int {
	return min(minKeptSlots, unreservedSlots/(2*calleeDivisor))
}

// getCallerLimit returns how many unreserved slots callers may have once one has started at depth.
func (s *shares) getCallerLimit(depth, slots int) int {
	slots -= s.reservedSlots
	keptSlots := countKeptSlots(slots)
	return slots - s.countLevelSlots(depth, slots) - keptSlots - (slots/calleeDivisor-keptSlots)>>depth
}

// hasRoomForCallees reports whether another caller may start at depth, and leave keptCount slots to other callers.
func (s *shares) hasRoomForCallees(depth, keptCount, slots int) bool {
	return s.callerSlots+keptCount < s.getCallerLimit(depth, slots)
}

// getRecursionLimits returns the slots that all cycles together may have, how many of those one cycle leaves to the
// others, and the length of the chains that cannot deadlock within them. One chain of any length always fits.
func (s *shares) getRecursionLimits(slots int) (totalLimit, otherCycleSlots, chainLength int) {
	unreservedSlots, arrivalLimit := slots-s.reservedSlots, s.getCallerLimit(0, slots)
	baseLimit := arrivalLimit - countKeptSlots(unreservedSlots)
	otherCycleSlots = min(baseLimit*otherCyclePercent/100, maxOtherCycleCount*api.MaxCallChainLength, baseLimit-api.MaxCallChainLength)
	chainLength = max(s.countLevelSlots(0, unreservedSlots)+1, min(otherCycleSlots, api.MaxCallChainLength))
	// In a small cell, two chains of one cycle and one of another come before all but one of the slots for other callers.
	totalLimit = max(baseLimit, min(arrivalLimit-1, max(2*chainLength, api.MaxCallChainLength)+chainLength), api.MaxCallChainLength)
	return totalLimit, min(max(otherCycleSlots, chainLength), totalLimit-api.MaxCallChainLength), chainLength
}

// hasRoomForRecursion reports whether cycle[0] may start at depth, and leave a slot for each deeper level of its chain.
func (s *shares) hasRoomForRecursion(cycle []*function, depth, slots int) bool {
	if cycle == nil {
		return true
	}
	totalLimit, otherCycleSlots, chainLength := s.getRecursionLimits(slots)
	usedCount, cycleLimit, levelSlots := 0, totalLimit-otherCycleSlots, max(0, chainLength-1-depth)
	for _, f := range cycle {
		usedCount += max(0, f.busyCount-f.reservedCount)
	}
	for key, count := range s.cycleSlots {
		if key != cycle[0].cycleKey {
			cycleLimit -= max(0, count-chainLength)
		}
	}
	if depth == 0 {
		totalLimit -= min(usedCount, otherCycleSlots, chainLength)
	}
	return usedCount+levelSlots < max(cycleLimit, chainLength) && s.recursiveSlots+levelSlots < totalLimit
}

// hasLostRoomForCallees reports whether the callers are too many for a call to start, even if all other runs end.
// That follows a loss of slots, until the callers from before it have ended. Otherwise a call only has to wait.
func (s *shares) hasLostRoomForCallees(request *wire.CreditRequest, slots int) bool {
	if slots >= s.settledSlots {
		return false
	}
	if isCaller(request.Version) {
		return !s.hasRoomForCallees(int(request.CallDepth), 0, slots)
	}
	return slots-s.reservedSlots <= s.callerSlots
}

// listCycle returns nil unless the calls of version can lead back to its function, and otherwise every caller that
// they can reach.
func (c *Cell) listCycle(version *wire.Version) (cycle []*function) {
	callers, isRecursive := []*wire.Version{version}, false
	for index := 0; index < len(callers); index++ {
		for _, name := range callers[index].GetConfig().GetAllowInvoke() {
			if name == version.Function {
				isRecursive = true
			} else if callee := c.placement.GetCurrentVersion(name); isCaller(callee) && !slices.Contains(callers, callee) {
				callers = append(callers, callee)
			}
		}
	}
	for index := 0; isRecursive && index < len(callers); index++ {
		cycle = append(cycle, c.shares.getFunction(callers[index].Function))
	}
	return cycle
}
