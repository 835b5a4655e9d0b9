package launcher

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// BootProcessID is the ID of a process that will be checkpointed. It is valid under any host's
	// kernel.pid_max, and a search of memory does not confuse it with a small constant.
	BootProcessID = 1973
	// minCopyProcessID leaves the lower IDs to the threads of snapshots.
	minCopyProcessID = 2048
	// kernelProcessIDLimit is PID_MAX_LIMIT.
	kernelProcessIDLimit = 1 << 22
)

// processIDSequence yields every ID once before it repeats. It starts at a random ID, so that hosts differ.
type processIDSequence struct {
	idCount  uint64
	position atomic.Uint64
}

func newProcessIDSequence(limit int) *processIDSequence {
	sequence := &processIDSequence{idCount: uint64(max(limit-minCopyProcessID, 1))}
	sequence.position.Store(rand.Uint64N(sequence.idCount))
	return sequence
}

// NextProcessID returns an ID for Spawn that differs from those of this host's other copies.
func (s *Shared) NextProcessID() int {
	return minCopyProcessID + int(s.processIDs.position.Add(1)%s.processIDs.idCount)
}

// readProcessIDLimit returns kernel.pid_max for a new PID namespace. Since Linux 6.14 it does not
// depend on the parent namespace's.
func readProcessIDLimit() (int, error) {
	if _, isRecent := CheckKernelRelease(6, 14); isRecent {
		return kernelProcessIDLimit, nil
	}
	text, err := os.ReadFile("/proc/sys/kernel/pid_max")
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// CheckKernelRelease returns the running kernel's release, and whether it is at least minMajor.minMinor.
func CheckKernelRelease(minMajor, minMinor int) (release string, isRecent bool) {
	var system unix.Utsname
	_ = unix.Uname(&system) // fails only for a bad address
	release = unix.ByteSliceToString(system.Release[:])
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor)
	return release, major<<8|minor >= minMajor<<8|minMinor
}
