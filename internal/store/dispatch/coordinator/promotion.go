package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// A record stays in the backlog until it has a permit and a slot, so waiting costs no commit. The leader selects the first few
// due records of each partition, once they are in order with the other shards (dueorder.go). The owner of the cap and the
// schedulers serve the selected records of all shards by due time.
// journal/durable-queue.md has the reasons.
const (
	// maxSelectedCount bounds the records of a partition that wait for a permit or a slot.
	maxSelectedCount = 8
	// headLength is the number of items that one scan reads. A head holds up to twice as many.
	headLength = 256
	// maxDelayedCount bounds a function's waiting retries, which are in memory. Beyond it, no event is selected.
	maxDelayedCount = 1024
	// An event risks expiry once it has waited for one lateWaitDivisor-th of its limit.
	lateWaitDivisor = 10
	// backlogPollInterval is the least time after which a partition looks for the end of what blocks its shard.
	backlogPollInterval = 100 * time.Millisecond
	// minPlacementInterval spaces a record's requests to schedulers that refuse at once.
	minPlacementInterval = 50 * time.Millisecond
	// maxTimerDelay bounds the effect of a change of the cluster's clock on a due time.
	maxTimerDelay = time.Minute
	noDueTime     = int64(math.MaxInt64)
)

// partition is the leader's cache of the start of a ledger.Partition.
type partition struct {
	ledger.Partition
	// head is sorted. It has every item up to scannedTo, or all with isComplete, except for those that are selected or have
	// a command in flight. It may also have items that have left the backlog.
	head       []ledger.BacklogItem
	scannedTo  ledger.BacklogItem
	isComplete bool
	// isScanning makes head take every new item, because the scan may miss it.
	isScanning bool
	selected   []*invocation
	// promoting has the due times of the records whose promotion is being committed.
	promoting   []int64
	endingCount int
	// blockedSince is zero unless isShardBlocked was true at the last servePartition.
	blockedSince time.Time
	// wakeTime is when the earliest timer expires, or zero.
	wakeTime time.Time
	// startTurn and endingTurn are the partition's claims on the pacing of events.
	startTurn, endingTurn turn
	awaitsEndingBudget    bool
	// hasBlockPoll is set while a poll for the end of isShardBlocked is scheduled.
	hasBlockPoll bool
}

func (c *Coordinator) getPartition(name ledger.Partition) *partition {
	if c.partitions[name] == nil {
		c.partitions[name] = &partition{Partition: name}
	}
	return c.partitions[name]
}

// getEarliestDue returns noDueTime if the leader knows no record.
func (p *partition) getEarliestDue() (unixNs int64) {
	if unixNs = p.getEarliestStartingDue(); len(p.head) > 0 {
		return min(unixNs, p.head[0].DueUnixNs)
	}
	return unixNs
}

// getEarliestStartingDue covers the records that are selected or being promoted. It returns noDueTime if there is none.
func (p *partition) getEarliestStartingDue() int64 {
	unixNs := noDueTime
	for _, inv := range p.selected {
		unixNs = min(unixNs, inv.record.BacklogPosition.DueUnixNs)
	}
	for _, dueUnixNs := range p.promoting {
		unixNs = min(unixNs, dueUnixNs)
	}
	return unixNs
}

func (p *partition) insertItem(item ledger.BacklogItem) {
	if index, found := slices.BinarySearchFunc(p.head, item, ledger.CompareItems); !found {
		p.head = slices.Insert(p.head, index, item)
	}
}

// truncateHead drops the items after last, which a later scan finds.
func (p *partition) truncateHead(last ledger.BacklogItem) {
	p.head = slices.DeleteFunc(p.head, func(item ledger.BacklogItem) bool { return ledger.CompareItems(item, last) > 0 })
	p.scannedTo, p.isComplete = last, false
}

// addToBacklog follows the acceptance of a record, or the failure of its promotion.
func (c *Coordinator) addToBacklog(record *wire.LedgerRecord) {
	c.servePartition(c.cacheRecord(record))
}

func (c *Coordinator) cacheRecord(record *wire.LedgerRecord) *partition {
	name, item := ledger.LocateRecord(record)
	p := c.getPartition(name)
	if p.isComplete || p.isScanning || ledger.CompareItems(item, p.scannedTo) <= 0 {
		p.insertItem(item)
	}
	if len(p.head) > 2*c.headLength && !p.isScanning {
		p.truncateHead(p.head[c.headLength-1])
	}
	return p
}

func (c *Coordinator) scanPartition(p *partition) {
	p.isScanning = true
	c.env.ListBacklogItems(p.Partition, p.scannedTo, c.headLength, func(items []ledger.BacklogItem) {
		for _, item := range items {
			p.insertItem(item)
		}
		if p.isScanning, p.isComplete = false, len(items) < c.headLength; !p.isComplete {
			p.truncateHead(items[len(items)-1])
		}
		c.servePartition(p)
	})
}

// servePartition starts whatever the partition's records are ready for. Whatever a record waits for calls it again, so waiting costs no work.
func (c *Coordinator) servePartition(p *partition) {
	if !c.env.HasClusterTime() {
		c.wakePartition(p, backlogPollInterval)
		return
	}
	now := c.env.GetClusterTime().UnixNano()
	for index := len(p.selected) - 1; index >= 0; index-- {
		if inv := p.selected[index]; c.mustEnd(p, inv.record, now) {
			c.returnToBacklog(inv)
		}
	}
	// While a scan is under way, the items beyond scannedTo may have predecessors that head lacks.
	for len(p.head) > 0 && (p.isComplete || ledger.CompareItems(p.head[0], p.scannedTo) <= 0) && c.startItem(p, p.head[0], now) {
		p.head = p.head[1:]
	}
	if !p.isComplete && !p.isScanning && len(p.head) <= c.headLength/2 {
		c.scanPartition(p)
	}
	c.reportProgress(p)
	switch {
	case len(p.head)+len(p.selected) > 0:
		c.wakePartition(p, c.computeWakeDelay(p, now))
	case p.isComplete && p.endingCount+len(p.promoting) == 0 && c.isCancelled(p) && c.partitions[p.Partition] == p:
		delete(c.partitions, p.Partition)
	}
}

// computeWakeDelay returns the time until the first record of p becomes due or overdue.
func (c *Coordinator) computeWakeDelay(p *partition, nowUnixNs int64) time.Duration {
	delay := maxTimerDelay
	if untilOverdue := time.Duration(p.getEarliestDue()-nowUnixNs) + c.getExpiryDelay(p) + 1; untilOverdue > 0 {
		delay = min(delay, untilOverdue)
	}
	if len(p.head) > 0 && p.head[0].DueUnixNs > nowUnixNs {
		delay = min(delay, time.Duration(p.head[0].DueUnixNs-nowUnixNs))
	}
	return delay
}

func (c *Coordinator) wakePartition(p *partition, delay time.Duration) {
	wakeTime := c.env.Now().Add(delay)
	if !p.wakeTime.IsZero() && p.wakeTime.Before(wakeTime.Add(time.Millisecond)) {
		return
	}
	p.wakeTime = wakeTime
	c.env.StartTimer(delay, func() {
		if p.wakeTime.Equal(wakeTime) {
			p.wakeTime = time.Time{}
			c.servePartition(p)
		}
	})
}

// startItem selects or ends the first record of head. It returns false if the record has to wait.
func (c *Coordinator) startItem(p *partition, item ledger.BacklogItem, nowUnixNs int64) bool {
	if item.DueUnixNs > nowUnixNs && !c.isCancelled(p) {
		return false
	}
	inv := c.findInvocation(ledger.Key{Function: p.Function, InvocationID: item.InvocationID})
	if inv == nil || inv.state != stateInBacklog {
		return true
	}
	defer c.unloadIfIdle(inv)
	if name, stored := ledger.LocateRecord(inv.record); name != p.Partition || stored != item { // The ID has been used again.
		return true
	}
	switch mustEnd := c.mustEnd(p, inv.record, nowUnixNs); {
	case mustEnd && c.reserveEnding(p, inv.record):
		c.endBacklogRecord(p, inv)
	case !mustEnd && c.reserveSelection(p, item.DueUnixNs, nowUnixNs):
		c.setState(inv, stateSelected)
		inv.partition, p.selected = p, append(p.selected, inv)
		c.startSelected(inv)
	default:
		return false
	}
	return true
}

// reserveSelection reports whether p may select a due record now. If not, servePartition is called when that may have changed.
func (c *Coordinator) reserveSelection(p *partition, dueUnixNs, nowUnixNs int64) bool {
	if len(p.selected) >= maxSelectedCount || c.config.Ledger.IsPaused(p.Function) {
		return false
	}
	if c.isShardBlocked(p) {
		c.pollBlockedPartition(p)
		return false
	}
	isLate := time.Duration(nowUnixNs-dueUnixNs) > c.getMaxWait(p)/lateWaitDivisor
	return c.isInDueOrder(p, dueUnixNs) &&
		(p.Class == backlogRequest || c.claimTurn(p, &c.eventStarts, &p.startTurn, func() time.Duration { return c.env.ReserveEventStart(isLate) }))
}

func (c *Coordinator) pollBlockedPartition(p *partition) {
	if !p.hasBlockPoll {
		p.hasBlockPoll = true
		c.schedulePoll(&c.blockPolls, p.Function, backlogPollInterval, func() {
			p.hasBlockPoll = false
			c.servePartition(p)
		})
	}
}

// isShardBlocked covers the reasons that may not apply to the other shards. A queued record is accepted work, and only its run frees
// its space, so it has the room of a call.
func (c *Coordinator) isShardBlocked(p *partition) bool {
	return p.Class == backlogEvent && c.getQueue(p.Function).delayedCount >= maxDelayedCount ||
		c.findLongQueue(p.Function) != "" || c.env.GetSpaceShortage(p.Function, SpaceForStart) != ""
}

func (c *Coordinator) requestSelectedPermit(inv *invocation) {
	rank := &wire.QueueRank{Class: classBacklogEvent, DueUnixNs: inv.record.BacklogPosition.DueUnixNs}
	if inv.partition.Class == backlogRequest {
		rank.Class = classBacklogRequest
	}
	c.getQueue(inv.key.Function).setLimit(c.config.Ledger.GetCap(inv.record))
	c.joinQueue(inv, rank)
}

// resumeSelected ends a delay, unless inv has gone on since it was selected with record.
func (c *Coordinator) resumeSelected(inv *invocation, record *wire.LedgerRecord) {
	if inv.isInState(stateSelected, record) && inv.rank == nil && !inv.hasPermit && inv.placement == nil {
		c.requestSelectedPermit(inv)
	}
}

// selectVersion returns nil if no version serves the qualifier and the caller of record any more.
func (c *Coordinator) selectVersion(record *wire.LedgerRecord) *wire.Version {
	if record.IsAnonymous { // A record of cluster version 7 has no CallerKind.
		return c.config.Ledger.SelectVersion(record, wire.CallerKind_CALLER_KIND_ANONYMOUS_URL)
	}
	return c.config.Ledger.SelectVersion(record, record.CallerKind)
}

// deselectRecord does nothing unless inv is selected.
func (c *Coordinator) deselectRecord(inv *invocation) {
	if p := inv.partition; p != nil {
		inv.partition, p.selected = nil, slices.DeleteFunc(p.selected, func(other *invocation) bool { return other == inv })
		c.abandonPlacement(inv)
	}
}

// returnToBacklog must be followed by servePartition.
func (c *Coordinator) returnToBacklog(inv *invocation) {
	c.cacheRecord(inv.record)
	c.setState(inv, stateInBacklog)
	c.deselectRecord(inv)
	c.leaveQueue(inv)
	c.unloadIfIdle(inv)
}

// placeSelected continues a selected record that has its permit under maxConcurrency.
func (c *Coordinator) placeSelected(inv *invocation, maxConcurrency uint32) {
	record, p, startTime := inv.record, inv.partition, c.env.Now()
	retry := func() {
		c.leaveQueue(inv) // A call may need the permit more.
		c.schedulePoll(c.getSlotPolls(p.Class), p.Function, minPlacementInterval-c.env.Now().Sub(startTime), func() { c.resumeSelected(inv, record) })
	}
	version := c.selectVersion(record)
	if version == nil {
		retry()
		return
	}
	request := &wire.PlaceRequest{Version: version, BacklogPosition: record.BacklogPosition}
	if inv.run.avoidEpoch != 0 { // The avoided host may be the only one with room, so it is avoided once.
		request.AvoidEpochs, inv.run.avoidEpoch = []uint64{inv.run.avoidEpoch}, 0
	}
	c.startPlacement(inv, request, func(call *placement) {
		now := c.env.GetClusterTime().UnixNano()
		if call.getSlot() == nil || c.mustEnd(p, record, now) {
			c.cancelReservation(call)
			retry()
			return
		}
		c.setState(inv, statePromoting)
		c.deselectRecord(inv)
		p.promoting = append(p.promoting, record.BacklogPosition.DueUnixNs)
		promote := &wire.LedgerCommand_Promote{Run: c.buildRunID(record), Slot: call.getSlot(), MaxConcurrency: maxConcurrency, NowUnixNs: now}
		c.env.Propose(&wire.LedgerCommand{Kind: &wire.LedgerCommand_Promote_{Promote: promote}}, func(outcome ledger.Outcome) {
			c.cancelUnusedSlot(call, outcome)
			c.finishPromotion(inv, record, outcome)
			index := slices.Index(p.promoting, record.BacklogPosition.DueUnixNs)
			p.promoting = slices.Delete(p.promoting, index, index+1)
			c.servePartition(p)
		})
		c.servePartition(p)
	})
}

func (c *Coordinator) finishPromotion(inv *invocation, record *wire.LedgerRecord, outcome ledger.Outcome) {
	switch {
	case !inv.isInState(statePromoting, record): // The callback of a cancellation has come first.
	case ledger.IsInBacklog(outcome.Record):
		c.returnToBacklog(inv)
	default:
		if outcome.Record != nil {
			c.metrics.promotions.Inc()
		}
		if inv.event = outcome.Event; record.IsAnonymous {
			c.setAnonymousBytes(inv, int(record.EventBytes))
		}
		c.observeOutcome(inv, outcome)
	}
}

// getSlotPolls keeps the polls of requests from waiting behind those of events.
func (c *Coordinator) getSlotPolls(class wire.BacklogClass) *throttle {
	if class == backlogRequest {
		return &c.requestSlotPolls
	}
	return &c.eventSlotPolls
}
