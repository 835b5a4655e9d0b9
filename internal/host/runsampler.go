package host

import (
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
)

const (
	// A run that has used no CPU time for maxComputePause is asleep.
	maxComputePause = 100 * time.Millisecond
	// A run below minComputeTime ends, and is measured, before a surge can crowd it.
	minComputeTime = 30 * time.Millisecond
)

// sampledSandbox is the part of a sandbox that a runSampler reads.
type sampledSandbox interface{ GetCPUTime() time.Duration }

// runSampler follows one run in progress of each version. The other measurements of a run's cost need its end, which in a
// surge can come after the last arrival. The zero value is ready, and safe for concurrent use.
type runSampler struct {
	mutex sync.Mutex
	runs  map[chunk.Hash]*sampledRun
}

type sampledRun struct {
	sandbox             sampledSandbox
	beganAt, computedAt time.Time
	initialCPU          time.Duration
	// cpuTime is the run's own as of the last measurement, and previousCPUTime that of the run that it has replaced.
	cpuTime, previousCPUTime time.Duration
}

func (r *sampledRun) measure(now time.Time) {
	if cpuTime := r.sandbox.GetCPUTime() - r.initialCPU; cpuTime > r.cpuTime {
		r.cpuTime, r.computedAt = cpuTime, now
	}
}

// beginRun follows the delivery of an event. The run replaces one that is no longer short, because a host's first have the most faults.
func (s *runSampler) beginRun(manifest chunk.Hash, sandbox sampledSandbox) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, previous := time.Now(), s.runs[manifest]
	if previous != nil && now.Sub(previous.beganAt) < placement.MaxShortRunTime {
		return
	}
	run := &sampledRun{sandbox: sandbox, beganAt: now, initialCPU: sandbox.GetCPUTime()}
	if previous != nil {
		previous.measure(now)
		run.previousCPUTime = previous.cpuTime
	} else if s.runs == nil {
		s.runs = make(map[chunk.Hash]*sampledRun)
	}
	s.runs[manifest] = run
}

func (s *runSampler) endRun(manifest chunk.Hash, sandbox sampledSandbox) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if run := s.runs[manifest]; run != nil && run.sandbox == sandbox {
		delete(s.runs, manifest)
	}
}

// measureCPUTime returns wire.VersionReport's UnfinishedRunCpuUs.
func (s *runSampler) measureCPUTime(manifest chunk.Hash) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run := s.runs[manifest]
	if run == nil {
		return 0
	}
	run.measure(time.Now())
	return max(run.cpuTime, run.previousCPUTime)
}

// measureComputeTime returns the CPU time of the sampled run while that is still computing, and so may soon free its sandbox.
// It is zero once the sample has been replaced.
func (s *runSampler) measureComputeTime(manifest chunk.Hash) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, run := time.Now(), s.runs[manifest]
	if run == nil || run.previousCPUTime > 0 {
		return 0
	}
	run.measure(now)
	if now.Sub(run.computedAt) > maxComputePause || run.cpuTime < minComputeTime {
		return 0
	}
	return run.cpuTime
}
