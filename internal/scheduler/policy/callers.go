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
// the recursive functions together have all of their levels below the limit of other callers' arrivals. One cycle
// in turn has all of its levels below the limit of other recursive functions' arrivals.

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

func (s *shares) hasRoomForRecursion(cycle []*function, depth, slots int) bool {
	usedCount := 0
	for _, f := range cycle {
		usedCount += max(0, f.busyCount-f.reservedCount)
	}
	unreservedSlots := slots - s.reservedSlots
	keptSlots, levelSlots := countKeptSlots(unreservedSlots), s.countLevelSlots(depth, unreservedSlots)
	otherCycleSlots := s.countLevelSlots(0, unreservedSlots) + keptSlots
	cycleLimit := max(s.getCallerLimit(0, slots)-keptSlots-otherCycleSlots, api.MaxCallChainLength)
	return cycle == nil || usedCount+levelSlots < cycleLimit && s.recursiveSlots+levelSlots < cycleLimit+otherCycleSlots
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
