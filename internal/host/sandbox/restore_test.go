package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiesStartFromTheSnapshotAndDiverge(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fixture runtimeFixture
		event   string
	}{
		"python": {python.withInit("counter = [40]"), "counter[0] += 1; return counter[0]"},
		"nodejs": {node.withInit("globalThis.counter = 40"), "return ++counter"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			image := test.fixture.openImage(t)
			for range 3 {
				s := restore(t, image)
				require.Equal(t, 41, invoke[int](t, s, test.event))
				require.Equal(t, 42, invoke[int](t, s, test.event))
			}
		})
	}
}

func TestGoHeapIsZeroAfterReleaseToTheKernel(t *testing.T) {
	t.Parallel()
	s := restore(t, golang.openImage(t))
	for range 3 {
		require.Zero(t, invoke[int](t, s, "reuse-memory"))
	}
}
