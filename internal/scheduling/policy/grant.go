package policy

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// CreditTimeout is how long a credit counts, and its reservation lasts, without a claim.
	CreditTimeout = 2 * time.Second
	// QueueTimeout is how long accepted invocations wait in one cell for a slot.
	QueueTimeout = 250 * time.Millisecond
	// spareDivisor is the reciprocal of the share of a cell's surplus that one request may take as spare credits.
	spareDivisor = 4
	// minConcurrentCount is more runs and credits than a client that calls in sequence can cause.
	minConcurrentCount = 16
)

// The reasons for a refusal. Clients see them.
const (
	ReasonNoSlot      = "no free slot"
	ReasonNoMemory    = "no host has the memory that the function uses"
	ReasonNoCPU       = "every host is short of CPU"
	ReasonFairShare   = "the remaining slots are kept for other functions"
	ReasonCPUFeatures = "no host has the CPU features that the version needs"
	ReasonNoScheduler = "no scheduler with a host is reachable"
)

// credit is the zero value once it is settled.
type credit struct {
	host      *Host
	version   *placement.Version
	bytes     int64
	isRestore bool
	expiresAt time.Time
}

type queuedRequest struct {
	request   *wire.CreditRequest
	reply     func(*wire.CreditGrant)
	expiresAt time.Time
}

// grant is one try to answer a request.
type grant struct {
	*Cell
	request  *wire.CreditRequest
	function *function
	// bytes is the memory of one credit, and cpuFactor scales the hosts' CPU limits.
	bytes     int64
	cpuFactor float64
	cpuCharge cpuCharge
	now       time.Time
	answer    *wire.CreditGrant
	// cycle is the result of listCycle.
	cycle []*function
	// chainCharges is the memory of each level of calls that a credit may lead to.
	chainCharges []int64
	// usesDrainingHosts is set for a call for which the other hosts have no room.
	usesDrainingHosts bool
}

func (g *grant) getHostCapacity(h *Host) capacity {
	if g.usesDrainingHosts {
		return h.getCapacityIgnoringDrain()
	}
	return h.getCapacity()
}

func (g *grant) getTotalCapacity() (total capacity) {
	if !g.usesDrainingHosts {
		return g.total
	}
	for _, h := range g.hosts {
		total.add(h.getCapacityIgnoringDrain(), 1)
	}
	return total
}

// isAcceptedCall reports whether a draining host may get the invocation.
func isAcceptedCall(priority wire.Priority, callDepth uint32) bool {
	return priority == wire.Priority_PRIORITY_ACCEPTED && callDepth > 0
}

// RequestCredits calls reply with as many credits as the cell can give. If accepted invocations get none, it
// calls reply with IsQueued, and again from a later method of the Cell.
func (c *Cell) RequestCredits(request *wire.CreditRequest, reply func(*wire.CreditGrant), now time.Time) {
	c.shares.recordRequest(request.Version, now)
	if request.BacklogPosition != nil && !isReuseOnly(request) {
		c.requestForBacklog(request, reply, now)
		return
	}
	answer := c.grantCredits(request, now)
	c.noteRefusal(answer, now)
	timeout := QueueTimeout
	if answer.AwaitsSandbox || request.RestoreRole != wire.RestoreRole_RESTORE_ROLE_UNRESTRICTED { // OtherSandboxCount would become stale.
		timeout = sandboxWaitTimeout
	}
	if len(answer.Credits) == 0 && !isReuseOnly(request) && (answer.AwaitsSandbox || request.Priority == wire.Priority_PRIORITY_ACCEPTED) {
		c.queued = append(c.queued, queuedRequest{request, reply, now.Add(timeout)})
		answer = &wire.CreditGrant{RequestId: request.Id, IsQueued: true}
	} else if !answer.AwaitsSandbox {
		c.Counters.Refused += uint64(max(0, int(request.NeededCount)-len(answer.Credits)))
	}
	reply(answer)
}

// serveQueued runs whenever slots may have been freed, so a new arrival never sees a slot that a queued
// invocation could take.
func (c *Cell) serveQueued(now time.Time) {
	c.queued = slices.DeleteFunc(c.queued, func(q queuedRequest) bool {
		isExpired := !now.Before(q.expiresAt)
		if c.total.freeSlots == 0 && q.request.CallDepth == 0 && !isExpired {
			return false
		}
		answer := c.grantCredits(q.request, now)
		if len(answer.Credits) == 0 && !isExpired {
			return false
		}
		q.reply(answer)
		return true
	})
	c.serveBacklogs(now)
}

func (c *Cell) grantCredits(request *wire.CreditRequest, now time.Time) *wire.CreditGrant {
	if c.shares.hasRoomForCallees(0, 0, c.total.slots) {
		c.shares.settledSlots = c.total.slots
	}
	f := c.shares.getFunction(request.Version.Function)
	g := grant{
		Cell: c, request: request, function: f, now: now, answer: &wire.CreditGrant{RequestId: request.Id},
		bytes: GetMemoryCharge(request.Version, f.memoryBytes), cpuFactor: c.shares.getCPUFactor(f, request.Priority, now),
		cycle: c.listCycle(request.Version), chainCharges: c.listChainCharges(request.Version, minCallLevels-int(request.CallDepth)),
	}
	g.answer.RunBytes = uint64(g.bytes)
	if isQueuedEvent(request) {
		g.cpuFactor = queuedEventCPUFactor
	}
	if g.isLimitedByCPU() {
		g.cpuCharge = c.getCPUCharge(request.Version)
	}
	c.shares.setCycle(f, g.cycle)
	neededCount, v := int(request.NeededCount), c.placement.GetVersion(request.Version)
	isPreferred := func(h *Host) bool {
		return !h.health.IsSuspected(now) && !slices.Contains(request.AvoidEpochs, h.Member.Epoch) && !g.isExcluded(h)
	}
	g.addCredits(v, neededCount, isPreferred, nil)
	// Neither a silent host nor one failure causes a refusal. An exclusion does, unless it leaves no host to wait for.
	if len(g.answer.Credits) < neededCount {
		hasOtherHost := len(request.ExcludedAddresses) == 0 || isReuseOnly(request) || g.hasOtherHost()
		g.addCredits(v, neededCount, func(h *Host) bool { return !hasOtherHost || !g.isExcluded(h) }, nil)
	}
	if len(g.answer.Credits) == 0 && isAcceptedCall(request.Priority, request.CallDepth) {
		g.addCreditsOfDrainingHosts(v, neededCount)
	}
	g.enforceSandboxCap(neededCount - len(g.answer.Credits))
	if len(g.answer.Credits) < neededCount && !g.answer.AwaitsSandbox {
		g.answer.RefusalReason, g.answer.RetryAfterMs = g.explainRefusal(), uint32(c.estimateRetryAfter(now).Milliseconds())
		g.answer.HasOnlySmallHosts = len(request.ExcludedAddresses) > 0 &&
			!slices.ContainsFunc(c.hosts, func(h *Host) bool { return g.isSuitable(h) && g.isLargeEnough(h) })
		if c.total.freeSlots == 0 && 4*f.busyCount < c.total.slots {
			c.shares.starvedUntil = now.Add(contentionWindow)
		}
		if g.answer.RefusalReason == ReasonNoCPU {
			g.startPacing()
		}
		// A CPU queue is short, and an unmeasured function's charge falls with its first run, before any slot is freed.
		if reason := g.answer.RefusalReason; reason == ReasonNoCPU || reason != ReasonNoSlot && f.memoryBytes == 0 {
			g.answer.RetryAfterMs = min(g.answer.RetryAfterMs, uint32(4*minRetryAfter.Milliseconds()))
		}
	} else {
		// Part of each host's free memory is too small for a credit.
		surplus := min(int64(c.getSurplusSlots()), c.total.freeBytes/g.bytes-int64(len(c.hosts))-minSurplusSlots)
		mayRestore := request.SparesMayRestore || f.busyCount >= minConcurrentCount
		g.addCredits(v, neededCount+int(min(int64(request.SpareCount), surplus/spareDivisor, g.getMaxSpareCount())), isPreferred, func(h *Host) bool {
			// Only an invocation that has arrived opens the version on another host.
			return h.HasIdleSandbox(v) || mayRestore && h.HasOpened(v)
		})
	}
	c.Counters.Granted += uint64(len(g.answer.Credits))
	if request.CallDepth == 0 { // Calls would hide their caller's share.
		c.shares.recordGrant(f, len(g.answer.Credits), now)
	}
	return g.answer
}

// addCreditsOfDrainingHosts uses a draining host if one of its own runs may be waiting for the call, and any host if
// callers fill the others. A host without callers therefore drains even in a full cell.
func (g *grant) addCreditsOfDrainingHosts(v *placement.Version, count int) {
	hasLostRoom := g.total.slots > 0 && g.shares.hasLostRoomForCallees(g.request, g.total.slots)
	isAllowed := func(h *Host) bool {
		return !g.isExcluded(h) && (hasLostRoom || h.IsDraining && h.MayRunCallerOf(g.request.Version.Function))
	}
	if g.usesDrainingHosts = slices.ContainsFunc(g.hosts, isAllowed); g.usesDrainingHosts {
		g.addCredits(v, count, isAllowed, nil)
	}
}

func (g *grant) isExcluded(h *Host) bool {
	return slices.Contains(g.request.ExcludedAddresses, h.Member.Address)
}

// hasOtherHost reports whether a host that is not excluded is worth waiting for. One with less memory than the run
// takes it only when empty, which may be never, so it counts only if all hosts are that small.
func (g *grant) hasOtherHost() bool {
	var hasLargeHost, hasSmallOtherHost bool
	for _, h := range g.hosts {
		switch {
		case !g.isSuitable(h):
		case !g.isLargeEnough(h):
			hasSmallOtherHost = hasSmallOtherHost || !g.isExcluded(h)
		case g.isExcluded(h):
			hasLargeHost = true
		default:
			return true
		}
	}
	return hasSmallOtherHost && !hasLargeHost
}

func (g *grant) isLargeEnough(h *Host) bool {
	return int64(h.Load.FreeMemoryBytes)+h.SumOverRuns(func(version *wire.Version) int64 {
		return GetMemoryCharge(version, g.shares.getFunction(version.GetFunction()).memoryBytes)
	}) >= g.bytes
}

func (g *grant) isSuitable(h *Host) bool {
	return h.getCapacity().slots > 0 && placement.HasCPUFeatures(h.Member.CpuFeatures, g.request.Version)
}

// findShortage returns why h cannot take another credit, or "" if it can.
func (g *grant) findShortage(h *Host) string {
	free := g.getHostCapacity(h)
	switch {
	case free.freeSlots == 0 || !placement.HasCPUFeatures(h.Member.CpuFeatures, g.request.Version):
		return ReasonNoSlot
	case !free.hasMemoryFor(g.bytes):
		return ReasonNoMemory
	case g.isShortOfCPU(h):
		return ReasonNoCPU
	}
	return ""
}

func (g *grant) isWithinShare() bool {
	return g.leavesRoomForArrivals() && g.shares.mayTake(g.function, g.cycle, g.request, g.bytes, g.getTotalCapacity(), g.now)
}

// addCredits adds to the answer until it has count credits, or placement.ChooseHosts ends.
func (g *grant) addCredits(v *placement.Version, count int, isAllowed, isWorthwhile func(*Host) bool) {
	if len(g.answer.Credits) >= count || g.getTotalCapacity().freeSlots == 0 || !g.isWithinShare() {
		return
	}
	mayRestore := g.mayRestore()
	hasRoom := func(h *Host) bool {
		return (mayRestore || h.HasIdleSandbox(v)) && g.findShortage(h) == "" && isAllowed(h) && g.leavesMemoryForCallees(h)
	}
	for h, isRestore := range placement.ChooseHosts(v, g.hosts, hasRoom, isWorthwhile, g.now) {
		id, next := g.firstCreditID+uint64(len(g.credits)), credit{h, v, g.bytes, isRestore, g.now.Add(CreditTimeout)}
		g.credits = append(g.credits, next)
		g.countCredit(next, 1)
		var reservation *wire.Reservation
		if isRestore {
			g.useAnnouncement()
			reservation = &wire.Reservation{
				Id: id, Version: g.request.Version, Peers: h.ListPeers(v), MemoryBytes: uint64(g.function.memoryBytes),
				PromisedIdleCount: uint32(h.GetPendingReuseCount(v)), FirstRunCpuUs: uint64(v.GetFirstRunCPUTime(g.now).Microseconds()),
			}
		}
		h.expectReport(reservation, g.now)
		g.answer.Credits = append(g.answer.Credits, &wire.Credit{Address: h.Member.Address, HostEpoch: h.Member.Epoch, ReservationId: id, Restores: isRestore})
		if len(g.answer.Credits) == count || !g.isWithinShare() {
			return
		} else if len(g.chainCharges) > 0 || mayRestore != g.mayRestore() { // This credit may have ruled out other hosts too.
			g.addCredits(v, count, isAllowed, isWorthwhile)
			return
		}
	}
}

func (g *grant) explainRefusal() string {
	reason := ReasonNoSlot
	for _, h := range g.hosts {
		switch shortage := g.findShortage(h); {
		case shortage == "" && !g.isExcluded(h):
			return ReasonFairShare
		case shortage != "" && shortage != ReasonNoSlot:
			reason = shortage
		}
	}
	return reason
}

func (c *Cell) countCredit(counted credit, sign int) {
	h := counted.host
	c.updateHost(h, func() { h.creditCount, h.creditBytes = h.creditCount+sign, h.creditBytes+int64(sign)*counted.bytes })
}

// settleCredit returns the zero value if the credit is settled already, or is another scheduler's.
func (c *Cell) settleCredit(id uint64) (settled credit) {
	index := id - c.firstCreditID
	if index >= uint64(len(c.credits)) || c.credits[index].host == nil {
		return credit{}
	}
	settled, c.credits[index] = c.credits[index], credit{}
	c.countCredit(settled, -1)
	settled.host.ReleasePending(settled.version, settled.isRestore)
	for len(c.credits) > 0 && c.credits[0].host == nil {
		c.credits, c.firstCreditID = c.credits[1:], c.firstCreditID+1
	}
	return settled
}

// ReturnCredit takes back a credit that will not be claimed.
func (c *Cell) ReturnCredit(id uint64, now time.Time) {
	returned := c.settleCredit(id)
	if returned.host == nil {
		return
	}
	c.Counters.Returned++
	if returned.isRestore {
		returned.host.Commander.Send(&wire.HostCommands{CancelledReservationIds: []uint64{id}})
	}
	c.serveQueued(now)
}

// Tick expires credits and queued requests. The caller repeats it every few milliseconds while NeedsTick is true.
func (c *Cell) Tick(now time.Time) {
	for len(c.credits) > 0 && !now.Before(c.credits[0].expiresAt) {
		c.settleCredit(c.firstCreditID)
		c.Counters.Expired++
	}
	c.expireAnnouncements(now)
	c.serveQueued(now)
}

// NeedsTick reports whether a timeout is pending or the summary is out of date.
func (c *Cell) NeedsTick() bool {
	return c.isChanged || c.placement.HasCappedCountChanged || len(c.credits)+len(c.queued)+len(c.backlogs)+len(c.announcedAt)+len(c.waitingUntil) > 0
}
