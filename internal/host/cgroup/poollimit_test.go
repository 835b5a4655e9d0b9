package cgroup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSandboxesTogetherGetOnlyTheRoomOfThePool(t *testing.T) {
	pool := openPool(t)
	limitMemory := func(roomBytes int64) int64 { return pool.LimitMemory(func() int64 { return roomBytes }) }
	group, err := pool.Acquire()
	require.NoError(t, err)
	require.InDelta(t, 32<<20, limitMemory(32<<20), limitSlackBytes)
	require.ErrorContains(t, runInGroup(group, allocate100MB), "killed")
	require.Equal(t, OuterLimit, group.TakeOOMCause())

	limitMemory(1 << 30)
	require.NoError(t, runInGroup(group, allocate100MB))
}

// A limit that kept its distance from a growing use would reach the host's own.
func TestLimitWithoutRoomDoesNotFollowTheUseUpwards(t *testing.T) {
	pool := openPool(t)
	require.Positive(t, pool.LimitMemory(func() int64 { return -1 << 30 }))
	pool.memoryLimitBytes = limitSlackBytes / 2
	require.EqualValues(t, limitSlackBytes/2, pool.LimitMemory(func() int64 { return 0 }))
}
