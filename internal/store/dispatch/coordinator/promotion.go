package coordinator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/api"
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
	// maxEndingCount bounds the errors of a partition that are being committed.
	maxEndingCount = 128
	// headLength is the number of items that one scan reads. A head holds up to twice as many.
	headLength = 256
	// maxDelayedCount bounds a function's retries, which are in memory. Promotion waits for them beyond it.
	maxDelayedCount = 1024
	// An event risks expiry once it has waited for one lateWaitDivisor-th of its limit.
	lateWaitDivisor = 10
	// backlogPollInterval is how often a partition with due records looks for expiry and for the end of what blocks it.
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
	dueOrder
	// wakeTime is when the earliest timer expires, or zero.
	wakeTime time.Time
	// reservedStart is when the next event may be selected, or zero without a reservation.
	reservedStart time.Time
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
	name, item := ledger.LocateRecord(record)
	p := c.getPartition(name)
	if p.isComplete || p.isScanning || ledger.CompareItems(item, p.scannedTo) <= 0 {
		p.insertItem(item)
	}
	if len(p.head) > 2*c.headLength && !p.isScanning {
		p.truncateHead(p.head[c.headLength-1])
	}
	c.servePartition(p)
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

// servePartition starts whatever the partition's records are ready for.
func (c *Coordinator) servePartition(p *partition) {
	now := c.env.GetClusterTime().UnixNano()
	for index := len(p.selected) - 1; index >= 0; index-- {
		if inv := p.selected[index]; c.isOverdue(p, inv.record.BacklogPosition.DueUnixNs, now) || c.selectVersion(inv.record) == nil {
			c.endBacklogRecord(p, inv)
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
		delay := time.Duration(p.getEarliestDue() - now)
		if delay <= 0 {
			delay = backlogPollInterval
		}
		c.wakePartition(p, min(delay, maxTimerDelay))
	case p.isComplete && p.endingCount == 0 && c.isCancelled(p) && c.partitions[p.Partition] == p:
		delete(c.partitions, p.Partition)
	}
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
	isOverdue := c.isOverdue(p, item.DueUnixNs, nowUnixNs)
	if isOverdue && p.endingCount >= maxEndingCount || !isOverdue && (item.DueUnixNs > nowUnixNs || len(p.selected) >= maxSelectedCount || c.isPromotionBlocked(p.Function)) {
		return false
	}
	if !isOverdue && (!c.isInDueOrder(p, item.DueUnixNs) || p.Class == backlogEvent && !c.takeEventStart(p, time.Duration(nowUnixNs-item.DueUnixNs))) {
		return false
	}
	inv := c.findInvocation(ledger.Key{Function: p.Function, InvocationID: item.InvocationID})
	if inv == nil || inv.state != stateInBacklog {
		return true
	}
	switch name, stored := ledger.LocateRecord(inv.record); {
	case name != p.Partition || stored != item: // The ID has been used again.
		c.unloadIfIdle(inv)
	case isOverdue || c.selectVersion(inv.record) == nil:
		c.endBacklogRecord(p, inv)
	default:
		c.setState(inv, stateSelected)
		inv.partition, p.selected = p, append(p.selected, inv)
		rank := &wire.QueueRank{Class: classBacklogEvent, DueUnixNs: item.DueUnixNs}
		if p.Class == backlogRequest {
			rank.Class = classBacklogRequest
		}
		c.getQueue(p.Function).setLimit(c.config.Ledger.GetCap(inv.record))
		c.joinQueue(inv, rank)
	}
	return true
}

// takeEventStart keeps one reservation for each partition, so the partitions of a store take turns.
func (c *Coordinator) takeEventStart(p *partition, waitTime time.Duration) bool {
	if p.reservedStart.IsZero() {
		p.reservedStart = c.env.Now().Add(c.env.ReserveEventStart(waitTime > c.getMaxWait(p)/lateWaitDivisor))
	}
	if delay := p.reservedStart.Sub(c.env.Now()); delay > 0 {
		c.wakePartition(p, delay)
		return false
	}
	p.reservedStart = time.Time{}
	return true
}

// isPromotionBlocked applies those reasons to refuse an arrival that need no other node.
func (c *Coordinator) isPromotionBlocked(function string) bool {
	return c.config.Ledger.IsPaused(function) || c.isShardBlocked(function)
}

// isShardBlocked covers the reasons that may not apply to the other shards.
func (c *Coordinator) isShardBlocked(function string) bool {
	return c.getQueue(function).delayedCount >= maxDelayedCount || c.findLongQueue(function) != "" || c.env.GetSpaceShortage(function, false) != ""
}

// selectVersion returns nil if no version serves the qualifier and the caller of record any more.
func (c *Coordinator) selectVersion(record *wire.LedgerRecord) *wire.Version {
	if record.IsAnonymous { // A record of cluster version 7 has no CallerKind.
		return c.config.Ledger.SelectVersion(record, wire.CallerKind_CALLER_KIND_ANONYMOUS_URL)
	}
	return c.config.Ledger.SelectVersion(record, record.CallerKind)
}

func (c *Coordinator) isCancelled(p *partition) bool {
	return p.Epoch != c.config.Ledger.GetBacklogAccount(p.Function).GetEpoch()
}

// getMaxWait uses the function's current settings, so that an operator can keep a backlog from expiring.
func (c *Coordinator) getMaxWait(p *partition) time.Duration {
	config := c.config.Ledger.GetVersion(p.Function).GetConfig()
	if p.Class == backlogRequest {
		return time.Duration(config.GetQueueTimeoutMs()) * time.Millisecond
	}
	return cmp.Or(time.Duration(config.GetMaxQueueAgeMs())*time.Millisecond, api.DefaultMaxQueueAge)
}

// isOverdue reports whether a record must get an error instead of a run.
func (c *Coordinator) isOverdue(p *partition, dueUnixNs, nowUnixNs int64) bool {
	return c.isCancelled(p) || time.Duration(nowUnixNs-dueUnixNs) > c.getMaxWait(p)
}

func (c *Coordinator) endBacklogRecord(p *partition, inv *invocation) {
	errorType, message := api.ErrorExpired, fmt.Sprintf("the invocation has not run, because it could not start within --max-queue-age %s", c.getMaxWait(p))
	if c.isCancelled(p) {
		errorType, message = CancelledError, "the invocation has not run, because its function's queue was cancelled or the function was deleted"
	} else if c.config.Ledger.SelectVersion(inv.record, wire.CallerKind_CALLER_KIND_UNSPECIFIED) == nil {
		errorType, message = CancelledError, fmt.Sprintf("the invocation has not run, because its function no longer has the qualifier %q", inv.record.Qualifier)
	} else if c.selectVersion(inv.record) == nil {
		errorType, message = CancelledError, "the invocation has not run, because its function's URL no longer admits its caller"
	} else if p.Class == backlogRequest {
		errorType, message = api.ErrorQueueTimeout, fmt.Sprintf("the invocation has not run, because it could not start within --queue-timeout %s", c.getMaxWait(p))
	}
	c.setState(inv, stateEnding)
	c.deselectRecord(inv)
	c.leaveQueue(inv)
	p.endingCount++
	c.env.Propose(c.buildFinalError(inv.record, errorType, message), func(outcome ledger.Outcome) {
		p.endingCount--
		c.observeOutcome(inv, outcome)
		c.servePartition(p)
	})
}

// deselectRecord does nothing unless inv is selected. The partition selects another record at its next poll at the latest.
func (c *Coordinator) deselectRecord(inv *invocation) {
	if p := inv.partition; p != nil {
		inv.partition, p.selected = nil, slices.DeleteFunc(p.selected, func(other *invocation) bool { return other == inv })
		c.abandonPlacement(inv)
	}
}

// returnToBacklog gives up the permit, which a call may need more.
func (c *Coordinator) returnToBacklog(inv *invocation) {
	record := inv.record
	c.setState(inv, stateInBacklog)
	c.deselectRecord(inv)
	c.leaveQueue(inv)
	c.unloadIfIdle(inv)
	c.addToBacklog(record)
}

// placeSelected continues a selected record that has its permit under maxConcurrency.
func (c *Coordinator) placeSelected(inv *invocation, maxConcurrency uint32) {
	record, p, startTime := inv.record, inv.partition, c.env.Now()
	version := c.selectVersion(record)
	retry := func() {
		c.env.StartTimer(max(0, minPlacementInterval-c.env.Now().Sub(startTime)), func() {
			if inv.isInState(stateSelected, record) {
				c.returnToBacklog(inv)
			}
		})
	}
	if version == nil {
		retry()
		return
	}
	c.startPlacement(inv, &wire.PlaceRequest{Version: version, BacklogPosition: record.BacklogPosition}, func(call *placement) {
		now := c.env.GetClusterTime().UnixNano()
		if call.getSlot() == nil || c.isOverdue(p, record.BacklogPosition.DueUnixNs, now) || c.selectVersion(record) == nil {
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
		if inv.event = outcome.Event; record.IsAnonymous {
			c.setAnonymousBytes(inv, int(record.EventBytes))
		}
		c.observeOutcome(inv, outcome)
	}
}
