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
def handler(event, context):
    return [count_faults(0), count_faults(event), table[8192], table[8192 * 500 * event], count_faults(1) if event == 1 or event > 10 else 0]`).takeSnapshot()
	// The pages that only the first sample has written must be forgotten.
	for part := 1; ; part++ {
		require.Less(t, part, 20, "no copy had only the common pages")
		answer := decodeJSON[[5]int](t, restore().call(fmt.Sprint(part)))
		require.Equal(t, []int{2, 2}, answer[2:4])
		require.GreaterOrEqual(t, answer[1], 499)
		if answer[0] < 100 && part > 1 && answer[4] >= 499 {
			return
		}
	}
}
