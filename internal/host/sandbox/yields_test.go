package sandbox

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clock"
)

func TestOnlyAProcessThatYieldsLosesItsYieldsAndIsNotReused(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+`
def count_filters():
    return open("/proc/thread-self/status").read().split("Seccomp_filters:")[1].split()[0]`).openImage(t))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for clock.Sleep(ctx, time.Millisecond) {
			s.disableYields()
		}
	}()
	invoke[any](t, s, "end = time.thread_time() + 0.05\nwhile time.thread_time() < end: pass")
	require.False(t, s.supervisor.HasDisabledYields())

	result, err := tryInvoke(t.Context(), s, `
initial_count = count_filters()
while count_filters() == initial_count:
    assert not any(libc.sched_yield() for _ in range(100))
return libc.sched_yield()`)
	require.NoError(t, err)
	require.Equal(t, "0", string(result.Body))
	require.False(t, result.Reusable)
}
