package localcluster

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// cpuAllocator hands out the CPUs that this process may use, and begins again after the last.
type cpuAllocator struct {
	ids       []string
	nextIndex int
}

func newCPUAllocator() (*cpuAllocator, error) {
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	allocator := &cpuAllocator{}
	for id := 0; len(allocator.ids) < allowed.Count(); id++ {
		if allowed.IsSet(id) {
			allocator.ids = append(allocator.ids, strconv.Itoa(id))
		}
	}
	return allocator, err
}

// allocate returns a value for Node.CPUs.
func (a *cpuAllocator) allocate(count int) string {
	var ids []string
	for range min(count, len(a.ids)) {
		ids = append(ids, a.ids[a.nextIndex%len(a.ids)])
		a.nextIndex++
	}
	return strings.Join(ids, ",")
}
