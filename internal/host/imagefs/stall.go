package imagefs

import (
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/threadstate"
)

// minSampleInterval keeps repeated calls of StallMeter.GetTotal from reading /proc.
const minSampleInterval = 5 * time.Millisecond

// busyClock measures the union of the times for which requests are being served.
type busyClock struct {
	requestCount int
	startedAt    time.Time
	total        time.Duration
}

func (c *busyClock) begin(now time.Time) {
	if c.requestCount++; c.requestCount == 1 {
		c.startedAt = now
	}
}

func (c *busyClock) end(now time.Time) {
	if c.requestCount--; c.requestCount == 0 {
		c.total += now.Sub(c.startedAt)
	}
}

func (c *busyClock) getTotal(now time.Time) time.Duration {
	if c.requestCount > 0 {
		return c.total + now.Sub(c.startedAt)
	}
	return c.total
}

// load names a part of a version that the kernel caches: a page, a name, attributes, a link or a listing.
// A version has a finite number of them.
type load struct {
	opcode uint32
	page   manifest.Page
}

// stallAccounts attributes a volume's requests to their senders.
type stallAccounts struct {
	mutex sync.Mutex // also guards the meters' clock, loads, faultCost and hasOtherRequests
	clock busyClock
	// loadTime is the sum, not the union, of the times of all loads.
	loadTime time.Duration
	byUserID map[uint32]*StallMeter
}

// Process is a group of threads that has a user ID to itself.
type Process interface {
	HostUserID() uint32
	ListThreadIDs() []int
}

// StallMeter measures the time that a process loses because its version is not in the kernel's caches.
//
// Only a load that the process has not made before is a stall. Any other request, such as the lookup of an
// absent name or the read of a page that the process has discarded, is the cost of its own system call.
// A process can therefore gain no more time than it would lose on a host that has nothing cached.
//
// The time in which the server handles the process's loads is exact. The server sees neither a request's
// round trip through the kernel, nor a wait for a page that another process is loading. The meter samples
// the process's threads for those, at each GetTotal, if the volume has served a load since the previous one.
// See journal/page-stalls-and-timeouts.md.
type StallMeter struct {
	accounts  *stallAccounts
	process   Process
	startedAt time.Time

	clock            busyClock
	loads            map[load]struct{}
	faultCost        int
	hasOtherRequests bool

	sampleMutex sync.Mutex // guards the fields below
	previous    stallSample
	// isBlocked is from the last sample at which the server had none of the process's loads.
	isBlocked bool
	// unseenTotal is the part of the stall that the server does not see.
	unseenTotal time.Duration
}

type stallSample struct {
	takenAt                     time.Time
	ownTime, volumeTime         time.Duration
	isServing, hasOtherRequests bool
	threads                     *threadstate.Sample // nil if they were not sampled
}

// StartStallMeter starts measuring process, which must have no other meter until Stop.
func (v *Volume) StartStallMeter(process Process) *StallMeter {
	m := &StallMeter{accounts: &v.stalls, process: process, startedAt: time.Now()}
	m.previous = m.readClocks()
	v.stalls.mutex.Lock()
	defer v.stalls.mutex.Unlock()
	if v.stalls.byUserID == nil {
		v.stalls.byUserID = map[uint32]*StallMeter{}
	}
	v.stalls.byUserID[process.HostUserID()] = m
	return m
}

// Stop ends the measurement and returns the total.
func (m *StallMeter) Stop() time.Duration {
	m.sampleMutex.Lock()
	defer m.sampleMutex.Unlock()
	m.accounts.mutex.Lock()
	defer m.accounts.mutex.Unlock()
	delete(m.accounts.byUserID, m.process.HostUserID())
	return m.clock.getTotal(time.Now()) + m.unseenTotal
}

// GetTotal returns the stall so far. Its sampling error falls with the interval between calls.
func (m *StallMeter) GetTotal() time.Duration {
	m.sampleMutex.Lock()
	defer m.sampleMutex.Unlock()
	if time.Since(m.previous.takenAt) >= minSampleInterval {
		current := m.readClocks()
		if current.volumeTime > m.previous.volumeTime && !current.hasOtherRequests {
			current.threads = new(threadstate.Read(m.process.ListThreadIDs()))
			m.unseenTotal += m.estimateUnseenStall(current)
		} else {
			m.isBlocked = false
		}
		m.previous = current
	}
	return m.previous.ownTime + m.unseenTotal
}

func (m *StallMeter) readClocks() stallSample {
	m.accounts.mutex.Lock()
	defer m.accounts.mutex.Unlock()
	now := time.Now()
	sample := stallSample{
		takenAt: now, ownTime: m.clock.getTotal(now), volumeTime: m.accounts.clock.getTotal(now),
		isServing: m.clock.requestCount > 0, hasOtherRequests: m.hasOtherRequests,
	}
	m.hasOtherRequests = false
	return sample
}

// estimateUnseenStall covers the time from m.previous to current in which the server had none of the process's loads.
func (m *StallMeter) estimateUnseenStall(current stallSample) time.Duration {
	unserved := current.takenAt.Sub(m.previous.takenAt) - (current.ownTime - m.previous.ownTime)
	if !current.isServing {
		m.isBlocked = current.threads.IsBlocked
	}
	if m.isBlocked {
		return unserved
	}
	if m.previous.threads == nil {
		return 0
	}
	// Each reply is followed by a wait for a CPU. Subtracting the run time excludes waits for the process's own threads.
	runTime, queueTime := current.threads.RunTime-m.previous.threads.RunTime, current.threads.QueueTime-m.previous.threads.QueueTime
	return max(0, min(queueTime, unserved-max(0, runTime)))
}

// beginRequest records a request by userID, which is a load unless loaded is nil. The caller must call end
// once it has replied.
func (a *stallAccounts) beginRequest(userID uint32, loaded *load) (end func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	meter := a.byUserID[userID]
	if loaded == nil || meter != nil && !meter.addLoadLocked(*loaded) {
		if meter != nil {
			meter.hasOtherRequests = true
		}
		return func() {}
	}
	now := time.Now()
	a.clock.begin(now)
	if meter != nil {
		meter.clock.begin(now)
	}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		endedAt := time.Now()
		a.loadTime += endedAt.Sub(now)
		a.clock.end(endedAt)
		if meter != nil {
			meter.clock.end(endedAt)
		}
	}
}

// getInvocation describes the meter of userID, and returns zeros if it has none.
func (a *stallAccounts) getInvocation(userID uint32) (startedAt time.Time, loadCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if meter := a.byUserID[userID]; meter != nil {
		return meter.startedAt, len(meter.loads)
	}
	return time.Time{}, 0
}

func (m *StallMeter) addLoadLocked(loaded load) (isNew bool) {
	if m.loads == nil {
		m.loads = map[load]struct{}{}
	}
	previousCount := len(m.loads)
	m.loads[loaded] = struct{}{}
	return len(m.loads) > previousCount
}

// StallTime returns the total time for which the server has been handling a load of any process.
func (v *Volume) StallTime() time.Duration {
	v.stalls.mutex.Lock()
	defer v.stalls.mutex.Unlock()
	return v.stalls.clock.getTotal(time.Now())
}

// GetLoadTime returns the sum of the times that the server has taken for the loads of all processes.
func (v *Volume) GetLoadTime() time.Duration {
	v.stalls.mutex.Lock()
	defer v.stalls.mutex.Unlock()
	return v.stalls.loadTime
}

// beginRequest is stallAccounts.beginRequest for the volume that r addresses.
func (f *FileSystem) beginRequest(r request) (end func()) {
	volume := f.findVolume(r.getInode())
	if volume == nil {
		return func() {}
	}
	loaded := &load{r.getOpcode(), manifest.Page{Node: manifest.NodeID(r.getInode())}}
	exists := true
	switch loaded.opcode {
	case opcodeLookup:
		loaded.page.Node, exists = volume.manifest.FindChild(loaded.page.Node, r.getName())
	case opcodeRead:
		loaded.page.Index = uint32(r.getReadOffset() / manifest.PageSize)
		exists = r.getReadOffset() < volume.manifest.Node(loaded.page.Node).Size
	}
	if !exists {
		loaded = nil
	}
	return volume.stalls.beginRequest(r.getUserID(), loaded)
}
