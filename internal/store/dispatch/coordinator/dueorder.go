package coordinator

import (
	"cmp"
	"time"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// The owner of a cap and the schedulers can only order the records that have reached them. A shard therefore selects a record
// only once no shard has an earlier one that has not started. It asks a shard when its last watermark no longer shows that,
// and that shard reports when it does (watermarks.go). A serial function, whose cap is 1, has no tolerance, overtakes no shard,
// and waits until the earlier events have ended. journal/durable-queue.md has the reasons.
const (
	// maxOvertaking is the tolerance for a function that runs concurrently. It lets one round of requests cover many records.
	maxOvertaking = 250 * time.Millisecond
	// MaxShardWait is how long such a function waits for a shard that is silent or blocked before it overtakes that shard's records.
	MaxShardWait = time.Second
)

type dueOrderKey struct {
	function string
	class    wire.BacklogClass
}

// dueOrder is the state of the order between shards for the partitions of one function and class, whatever their epoch.
type dueOrder struct {
	dueOrderKey
	// peers is indexed by the shard's number less one.
	peers []peerProgress
	// unfinished has the due time of each event that has left the backlog, and has neither a result nor a retry.
	unfinished map[*invocation]int64
}

// peerProgress is the state of a dueOrder toward one other shard.
type peerProgress struct {
	// watermarkUnixNs is the highest that the peer has reported.
	watermarkUnixNs int64
	// awaitedUnixNs is the peer's watermark that this shard waits for, and watchedUnixNs this shard's that the peer waits for.
	// Each is zero if there is none.
	awaitedUnixNs, watchedUnixNs int64
	// These are set while the dueOrder is in peerShard.waits and peerShard.unsent.
	isInWaits, isUnsent bool
}

func (c *Coordinator) getDueOrder(function string, class wire.BacklogClass) *dueOrder {
	key := dueOrderKey{function, class}
	if c.dueOrders[key] == nil {
		c.dueOrders[key] = &dueOrder{dueOrderKey: key, peers: make([]peerProgress, c.env.GetShardCount()), unfinished: map[*invocation]int64{}}
	}
	return c.dueOrders[key]
}

// findPartition returns nil unless the leader has a partition of the current epoch.
func (c *Coordinator) findPartition(key dueOrderKey) *partition {
	return c.partitions[ledger.Partition{Function: key.function, Class: key.class, Epoch: c.config.Ledger.GetBacklogAccount(key.function).GetEpoch()}]
}

func (c *Coordinator) serveDueOrder(order *dueOrder) {
	if p := c.findPartition(order.dueOrderKey); p != nil {
		c.servePartition(p)
	} else {
		c.reportWatermarks(order)
	}
}

func (c *Coordinator) isSerial(function string) bool {
	return c.config.Ledger.GetVersion(function).GetConfig().GetMaxConcurrency() == 1
}

// isInDueOrder reports whether a record of p may be selected. If not, servePartition is called when that may have changed.
func (c *Coordinator) isInDueOrder(p *partition, dueUnixNs int64) bool {
	order, isSerial := c.getDueOrder(p.Function, p.Class), c.isSerial(p.Function)
	if !isSerial {
		dueUnixNs -= int64(maxOvertaking)
	}
	isInOrder := min(p.getEarliestStartingDue(), c.getEarliestUnfinishedDue(order), c.getEarliestScheduledDue(order.dueOrderKey)) >= dueUnixNs
	for index := range order.peers {
		if shard := uint32(index + 1); shard != c.config.Shard && order.peers[index].watermarkUnixNs < dueUnixNs {
			peer := c.getPeer(shard)
			isInOrder = isInOrder && peer.isSilent && !isSerial
			c.awaitWatermark(peer, order, dueUnixNs)
		}
	}
	return isInOrder
}

// getEarliestUnfinishedDue returns noDueTime unless the function is serial. An event can be without its permit and unfinished,
// when it is suspended or has lost its host during a pause.
func (c *Coordinator) getEarliestUnfinishedDue(order *dueOrder) int64 {
	unixNs := noDueTime
	if len(order.unfinished) > 0 && c.isSerial(order.function) {
		for _, dueUnixNs := range order.unfinished {
			unixNs = min(unixNs, dueUnixNs)
		}
	}
	return unixNs
}

// getSerialEvents returns the due times of this shard's events that hold back the later ones of function until they have ended.
func (c *Coordinator) getSerialEvents(function string) map[*invocation]int64 {
	if order := c.dueOrders[dueOrderKey{function, backlogEvent}]; order != nil && c.isSerial(function) {
		return order.unfinished
	}
	return nil
}

// isBlockingEvent reports whether an event of function with this due time stays in the backlog until inv has ended.
func (c *Coordinator) isBlockingEvent(inv *invocation, function string, dueUnixNs int64) bool {
	ownDueUnixNs, isUnfinished := c.getSerialEvents(function)[inv]
	return isUnfinished && ownDueUnixNs < dueUnixNs
}

// findBlockerID returns the ID of the earliest event for which isBlockingEvent holds, or an empty string.
func (c *Coordinator) findBlockerID(function string, dueUnixNs int64) (id string) {
	for inv, ownDueUnixNs := range c.getSerialEvents(function) {
		if cmp.Or(cmp.Compare(ownDueUnixNs, dueUnixNs), cmp.Compare(inv.key.InvocationID, id)) < 0 {
			id, dueUnixNs = inv.key.InvocationID, ownDueUnixNs
		}
	}
	return id
}

// trackUnfinished follows a change of the state of inv.
func (c *Coordinator) trackUnfinished(inv *invocation) {
	record := inv.record
	if record.GetBacklogPosition().GetClass() != backlogEvent {
		return
	}
	order := c.getDueOrder(inv.key.Function, backlogEvent)
	if inv.state != stateRemoved && record.RetryCount == 0 && !ledger.IsInBacklog(record) {
		order.unfinished[inv] = record.BacklogPosition.DueUnixNs
	} else if _, isTracked := order.unfinished[inv]; isTracked {
		if delete(order.unfinished, inv); c.isSerial(order.function) {
			c.env.StartTimer(0, func() { c.serveDueOrder(order) })
		}
	}
}

// MeasureWatermark returns this shard's watermark for a shard that awaits one. Later arrivals are not due before now, and the
// awaited time has passed on the asking shard's clock.
func (c *Coordinator) MeasureWatermark(awaited *wire.Watermark) *wire.Watermark {
	key, unixNs := dueOrderKey{awaited.Function, awaited.Class}, awaited.UnixNs
	if c.env.HasClusterTime() {
		unixNs = max(unixNs, c.env.GetClusterTime().UnixNano())
	}
	unixNs = min(unixNs, c.getEarliestScheduledDue(key))
	if order := c.dueOrders[key]; order != nil {
		unixNs = min(unixNs, c.getEarliestUnfinishedDue(order))
	}
	if p := c.findPartition(key); p != nil {
		if unixNs = min(unixNs, p.getEarliestDue()); !p.isComplete {
			unixNs = min(unixNs, p.scannedTo.DueUnixNs)
		}
		if !p.blockedSince.IsZero() && c.env.Now().Sub(p.blockedSince) >= MaxShardWait && !c.isSerial(p.Function) && c.isShardBlocked(p) {
			unixNs = max(unixNs, awaited.UnixNs) // A later one would be cached beyond the end of the block.
		}
	}
	return &wire.Watermark{Function: awaited.Function, Class: awaited.Class, UnixNs: unixNs}
}

// reportProgress follows a change of p.
func (c *Coordinator) reportProgress(p *partition) {
	if len(p.head) == 0 || !c.isShardBlocked(p) {
		p.blockedSince = time.Time{}
	} else if p.blockedSince.IsZero() {
		p.blockedSince = c.env.Now()
	}
	if order := c.dueOrders[dueOrderKey{p.Function, p.Class}]; order != nil {
		c.reportWatermarks(order)
	}
}
