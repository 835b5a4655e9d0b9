package sandbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
)

func TestOnlyAStartHasAShortTimeSlice(t *testing.T) {
	t.Parallel()
	getAttributes := func(threadID int) *unix.SchedAttr {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		require.NoError(t, err)
		return attributes
	}
	defaultSlice := getAttributes(0).Runtime
	if defaultSlice == 0 {
		t.Skip("the kernel has no time slice for each thread")
	}
	function := python.withInit("import os\nos.nice(3)\nos.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))")
	require.Equal(t, defaultSlice, getAttributes(function.boot(t).process.PID).Runtime)

	s := restore(t, function.openImage(t))
	require.NoError(t, s.WaitIdle(t.Context(), time.Minute, nil))
	expected := map[int]unix.SchedAttr{}
	for _, id := range s.ListThreadIDs() {
		attributes := *getAttributes(id)
		require.EqualValues(t, launcher.StartTimeSlice, attributes.Runtime)
		attributes.Runtime = defaultSlice
		expected[id] = attributes
	}
	invoke[any](t, s, "pass")
	for id, attributes := range expected {
		require.Eventually(t, func() bool { return *getAttributes(id) == attributes }, time.Minute, time.Millisecond)
	}
}
