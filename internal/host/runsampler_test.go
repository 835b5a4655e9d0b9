package host

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
)

type fakeSampledSandbox struct{ cpuTime time.Duration }

func (s *fakeSampledSandbox) GetCPUTime() time.Duration { return s.cpuTime }

func TestSamplerReportsTheCPUTimeOfRunsThatHoldTheirSandbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sampler runSampler
		var manifest chunk.Hash
		sandboxes := make([]fakeSampledSandbox, 3)
		run := func(index int, cpuTime time.Duration) {
			sandboxes[index].cpuTime = time.Second
			sampler.beginRun(manifest, &sandboxes[index])
			sandboxes[index].cpuTime += cpuTime
			time.Sleep(placement.MaxShortRunTime)
		}
		run(0, 300*time.Millisecond)
		require.Equal(t, 300*time.Millisecond, sampler.measureCPUTime(manifest))
		run(1, 100*time.Millisecond)
		run(2, time.Millisecond)
		require.Equal(t, 100*time.Millisecond, sampler.measureCPUTime(manifest), "the first run is forgotten, and the last may have only begun")
		sampler.endRun(manifest, &sandboxes[0])
		require.NotZero(t, sampler.measureCPUTime(manifest))
		sampler.endRun(manifest, &sandboxes[2])
		require.Empty(t, sampler.runs)
	})
}

func TestSamplerReportsACostlyRunOnlyWhileItComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sampler runSampler
		var manifest chunk.Hash
		sandbox := new(fakeSampledSandbox)
		sampler.beginRun(manifest, sandbox)
		for _, step := range []struct{ usedTime, expected time.Duration }{
			{minComputeTime / 2, 0}, {minComputeTime, 3 * minComputeTime / 2}, {0, 0},
		} {
			sandbox.cpuTime += step.usedTime
			time.Sleep(2 * maxComputePause)
			require.Equal(t, step.expected, sampler.measureComputeTime(manifest))
		}
	})
}
