package simulation

import (
	"slices"
	"time"
)

const (
	cpuSampleInterval = 100 * time.Millisecond
	// idleUtilization is that of hosts without work, which the model otherwise leaves out.
	idleUtilization = 0.05
	// minSlowShare is the least stolen share of a slow machine.
	minSlowShare = 0.4
	// maxWakeUpDelay bounds the wait for a core of a thread that has slept, which the kernel favours.
	maxWakeUpDelay = 1 * time.Millisecond
	// stolenWakeUpDelay is the mean wait for the hypervisor on a machine that loses half of its CPU time.
	stolenWakeUpDelay = 4 * time.Millisecond
	// maxLinkQueueTime is what bulk transfers add to a fault.
	maxLinkQueueTime = 1 * time.Millisecond
)

// machine holds the cores and the link that its hosts share. Each of them reports the machine's load.
type machine struct {
	clock      *engine
	index      int
	coreFreeAt []time.Duration
	// stolenShare is the part of the CPU time that other tenants take.
	stolenShare float64
	// threadTime sums the times for which work has run or waited for a core, since cpuLoad was sampled.
	threadTime, sampledAt  time.Duration
	cpuLoad, meanLoad      float64
	linkFreeAt, nodeFreeAt time.Duration
	// usedCPUTime sums all work, without the stolen time.
	usedCPUTime time.Duration
}

// useCPU calls done when the first core to become free has run for duration.
func (m *machine) useCPU(duration time.Duration, done func()) {
	core := &m.coreFreeAt[slices.Index(m.coreFreeAt, slices.Min(m.coreFreeAt))]
	*core = max(*core, m.clock.elapsed) + time.Duration(float64(duration)/(1-m.stolenShare))
	m.usedCPUTime += duration
	m.clock.schedule(*core-m.clock.elapsed, done)
}

// runThread is useCPU for work that counts as CPU load.
func (m *machine) runThread(duration time.Duration, done func()) {
	startedAt := m.clock.elapsed
	m.useCPU(duration, func() {
		m.threadTime += m.clock.elapsed - startedAt
		done()
	})
}

// runNodeThread is runThread for the hosts' own processes, which get half of the cores however many sandboxes wait.
func (m *machine) runNodeThread(duration time.Duration, done func()) {
	stretched := time.Duration(float64(duration) / (1 - m.stolenShare))
	beginsAt := max(m.clock.elapsed, min(m.nodeFreeAt, slices.Min(m.coreFreeAt)))
	m.nodeFreeAt = max(m.nodeFreeAt, m.clock.elapsed) + stretched/time.Duration(max(1, len(m.coreFreeAt)/2))
	m.runThread(duration, func() {})
	m.clock.schedule(beginsAt+stretched-m.clock.elapsed, done)
}

// useLink returns the time until byteCount bytes have arrived.
func (m *machine) useLink(byteCount uint64, setupTime time.Duration) time.Duration {
	m.linkFreeAt = max(m.linkFreeAt, m.clock.elapsed+setupTime) + time.Duration(byteCount)*linkTimePerByte
	return m.linkFreeAt - m.clock.elapsed
}

func (m *machine) countIdleCores() (count int) {
	for _, freeAt := range m.coreFreeAt {
		count += countIf(freeAt <= m.clock.elapsed)
	}
	return count
}

// hasSpareCore is the pacer of fills, which aims at three quarters of the cores.
func (m *machine) hasSpareCore() bool { return m.countIdleCores() > len(m.coreFreeAt)/4 }

// getMessageDelay returns what the machine's queues add to one message.
func (m *machine) getMessageDelay() time.Duration {
	coreDelay := min(max(0, slices.Min(m.coreFreeAt)-m.clock.elapsed), maxWakeUpDelay)
	linkDelay := min(max(0, m.linkFreeAt-m.clock.elapsed), maxLinkQueueTime)
	return linkDelay + time.Duration((float64(coreDelay)+float64(stolenWakeUpDelay)*m.stolenShare)/(1-m.stolenShare))
}

func (m *machine) sampleCPULoad() float64 {
	if age := m.clock.elapsed - m.sampledAt; age >= cpuSampleInterval {
		m.cpuLoad, m.threadTime, m.sampledAt = float64(m.threadTime)/float64(age), 0, m.clock.elapsed
		m.meanLoad += (m.cpuLoad - m.meanLoad) * min(1, age.Seconds())
	}
	return m.cpuLoad
}

// measureStolenShare returns what package cpuload measures, which is less than stolenShare on a quiet machine.
func (m *machine) measureStolenShare() float64 {
	return m.stolenShare * min(1, 2*(idleUtilization/(1-m.stolenShare)+m.meanLoad/float64(len(m.coreFreeAt))))
}
