package calls

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestOnlyACalleeThatItsHostHoldsDelaysTheRerun(t *testing.T) {
	const outageTime = 10 * time.Minute
	for name, configure := range map[string]func(*fakeCluster){
		"held":        func(*fakeCluster) {},
		"unreachable": func(f *fakeCluster) { f.isHostPaused = true },
		"refused":     func(f *fakeCluster) { f.refusal = buildRefusal(wire.WaitCause_WAIT_CAUSE_UNSPECIFIED) },
		"running":     func(f *fakeCluster) { f.startDelay = maxStall - calleeTime/2 },
	} {
		runWithCluster(t, func(t *testing.T, f *fakeCluster) {
			f.startDelay = outageTime
			configure(f)
			run, startedAt := f.startRun(t, 0, nil), time.Now()
			go invoke(t.Context(), run)
			time.Sleep(maxStall)
			waitForRelease := run.FindHeldCallee(t.Context())
			run.Close()
			require.Equal(t, name == "held", waitForRelease != nil, name)
			if waitForRelease != nil {
				waitForRelease()
				require.WithinRange(t, time.Now(), startedAt.Add(outageTime), startedAt.Add(outageTime+2*heldCalleePollInterval))
			}
		})
	}
}
