package cgroup

import (
	"cmp"
	"math"
	"strconv"
)

// LimitMemory lets all of the pool's sandboxes together grow by the result of measureRoom, and returns that limit. A surge then meets
// the OOM killer in the pool, while this process can still allocate and keep its code in memory. A nil Pool calls measureRoom and returns 0.
// Calls must not overlap.
func (p *Pool) LimitMemory(measureRoom func() int64) int64 {
	if p == nil {
		measureRoom()
		return 0
	}
	// The use changes during the measurement, and memory that both count would leave this process none.
	usedBefore, roomBytes, usedAfter := readUsedBytes(p.subtree.directory, p.version), measureRoom(), readUsedBytes(p.subtree.directory, p.version)
	// Without room the limit only follows the use downwards, so that setting it kills nothing.
	limitBytes := max(int64(min(usedBefore, usedAfter))+roomBytes, min(cmp.Or(p.memoryLimitBytes, math.MaxInt64), int64(usedAfter)+limitSlackBytes))
	// Version 1 refuses a limit that the use has passed meanwhile, and keeps the previous one.
	if limitBytes != p.memoryLimitBytes && writeValue(p.subtree.directory, p.version.memoryLimitFile, strconv.FormatInt(limitBytes, 10)) == nil {
		p.memoryLimitBytes = limitBytes
	}
	return p.memoryLimitBytes
}

// limitSlackBytes exceeds the error of the kernel's counters.
const limitSlackBytes = 4 << 20
