// Package descriptors relates a host's slots to its limit on file descriptors.
package descriptors

const (
	// perHost covers the spare sandboxes, the disk cache and the connections to other nodes.
	perHost = 500
	// A sandbox without egress holds perSandbox, and its cgroup perCgroup more on cgroup v1.
	perSandbox, perCgroup = 4, 4
)

func countPerSlot(usesCgroups bool) int {
	if usesCgroups {
		return perSandbox + perCgroup
	}
	return perSandbox
}

// CountNeeded returns the lowest RLIMIT_NOFILE with which a host has slotCount slots.
func CountNeeded(slotCount int, usesCgroups bool) int {
	return perHost + slotCount*countPerSlot(usesCgroups)
}

// CountSlots returns the slots that the RLIMIT_NOFILE limit allows, and at least one.
func CountSlots(limit uint64, usesCgroups bool) int {
	return max(1, (int(min(limit, 1<<31))-perHost)/countPerSlot(usesCgroups))
}
