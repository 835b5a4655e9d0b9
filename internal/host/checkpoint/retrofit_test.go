package checkpoint

import (
	"debug/elf"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLastCycleTimeIsFoundInThisProcess(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	executable, err := elf.Open("/proc/self/exe")
	require.NoError(t, err)
	defer executable.Close()
	memory, err := os.Open("/proc/self/mem")
	require.NoError(t, err)
	defer memory.Close()
	variables := executable.Section(".noptrbss")

	before := ReadClocks().Monotonic
	runtime.GC()
	after := ReadClocks().Monotonic
	words := make([]uint64, variables.Size/8)
	require.NoError(t, (&capture{memory: memory}).readValue(variables.Addr, words))
	index := findLastCycleTime(words)
	require.GreaterOrEqual(t, index, 0)
	require.True(t, uint64(before) <= words[index] && words[index] <= uint64(after))
}
