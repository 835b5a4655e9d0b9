package host

import (
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/scheduling/placement"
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
	sandbox    sampledSandbox
	beganAt    time.Time
	initialCPU time.Duration
	// cpuTime is the run's own as of the last measurement, and previousCPUTime that of the run that it has replaced.
	cpuTime, previousCPUTime time.Duration
}

func (r *sampledRun) measure() {
	r.cpuTime = max(r.cpuTime, r.sandbox.GetCPUTime()-r.initialCPU) // That of a dead sandbox is zero.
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
		previous.measure()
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
	run.measure()
	return max(run.cpuTime, run.previousCPUTime)
}
