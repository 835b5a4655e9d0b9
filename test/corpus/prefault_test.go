package corpus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLaterCopiesHaveThePagesThatEveryFirstInvocationWrites(t *testing.T) {
	t.Parallel()
	// Each copy increments a byte in 500 common pages, and in 500 that depend on its event.
	restore := python.newInlineFunction(t, ".py", `
from resource import RUSAGE_THREAD, getrusage
table = bytearray(b"\1") * (8192 * 500 * 20)
def count_faults(part):
    before = getrusage(RUSAGE_THREAD).ru_minflt
    for index in range(500 * part, 500 * part + 500): table[8192 * index] += 1
    return getrusage(RUSAGE_THREAD).ru_minflt - before
def handler(event, context): return [count_faults(0), count_faults(event), table[8192], table[8192 * 500 * event]]`).takeSnapshot()
	for part := 1; ; part++ {
		require.Less(t, part, 20, "no copy had the common pages")
		answer := decodeJSON[[4]int](t, restore().call(fmt.Sprint(part)))
		require.Equal(t, []int{2, 2}, answer[2:])
		require.GreaterOrEqual(t, answer[1], 499)
		if answer[0] < 100 {
			require.Greater(t, part, 3)
			return
		}
	}
}
