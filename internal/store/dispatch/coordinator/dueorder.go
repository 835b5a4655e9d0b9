package coordinator

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// The owner of a cap and the schedulers can only order the records that have reached them. A shard therefore selects a record
// only once no shard has an earlier one that has not started. It asks a shard when its last watermark no longer shows that.
// journal/durable-queue.md has the reasons.
const (
	// maxOvertaking is the tolerance for a function that runs concurrently. It lets one round of requests cover many records.
	maxOvertaking = 250 * time.Millisecond
	// progressWaitTimeout is how long a request waits for the watermark, so that a slow shard does not appear silent.
	progressWaitTimeout = 100 * time.Millisecond
	// MaxShardWait is how long the other shards wait for one that is silent or blocked before they overtake its records.
	MaxShardWait = time.Second
)

// dueOrder is a partition's state of the order between shards.
type dueOrder struct {
	// peers is indexed by the shard's number less one.
	peers           []peerProgress
	progressWaiters []*progressWaiter
	// blockedSince is zero unless isShardBlocked was true at the last servePartition.
	blockedSince time.Time
}

// peerProgress is what the last request to another shard has returned.
type peerProgress struct {
	watermarkUnixNs int64
	isRequesting    bool
	// isSilent is set after a request without an answer. That shard's records are overtaken until it answers again.
	isSilent bool
}

type progressWaiter struct {
	dueUnixNs int64
	reply     func(*wire.BacklogProgress)
}

// isInDueOrder reports whether a record of p may be selected. If not, servePartition is called when that may have changed.
func (c *Coordinator) isInDueOrder(p *partition, dueUnixNs int64) bool {
	if c.config.Ledger.GetVersion(p.Function).GetConfig().GetMaxConcurrency() != 1 {
		dueUnixNs -= int64(maxOvertaking)
	}
	if p.peers == nil {
		p.peers = make([]peerProgress, c.env.GetShardCount())
	}
	isInOrder := p.getEarliestStartingDue() >= dueUnixNs
	for index := range p.peers {
		if peer, shard := &p.peers[index], uint32(index+1); shard != c.config.Shard && peer.watermarkUnixNs < dueUnixNs {
			isInOrder = isInOrder && peer.isSilent
			c.requestProgress(p, peer, &wire.BacklogProgressRequest{Shard: shard, Function: p.Function, Class: p.Class, DueUnixNs: dueUnixNs})
		}
	}
	return isInOrder
}

func (c *Coordinator) requestProgress(p *partition, peer *peerProgress, request *wire.BacklogProgressRequest) {
	if peer.isRequesting {
		return
	}
	peer.isRequesting = true
	c.env.AwaitBacklogProgress(request, func(progress *wire.BacklogProgress) {
		*peer = peerProgress{watermarkUnixNs: progress.GetWatermarkUnixNs(), isSilent: progress == nil}
		c.servePartition(p)
	})
}

// AwaitBacklogProgress replies with this shard's watermark once that has reached request.DueUnixNs, or after progressWaitTimeout.
func (c *Coordinator) AwaitBacklogProgress(request *wire.BacklogProgressRequest, reply func(*wire.BacklogProgress)) {
	p := c.partitions[ledger.Partition{Function: request.Function, Class: request.Class, Epoch: c.config.Ledger.GetBacklogAccount(request.Function).GetEpoch()}]
	if progress := c.measureProgress(p, request.DueUnixNs); progress.WatermarkUnixNs >= request.DueUnixNs {
		reply(progress)
		return
	}
	waiter := &progressWaiter{request.DueUnixNs, reply}
	p.progressWaiters = append(p.progressWaiters, waiter)
	c.env.StartTimer(progressWaitTimeout, func() {
		if index := slices.Index(p.progressWaiters, waiter); index >= 0 {
			p.progressWaiters = slices.Delete(p.progressWaiters, index, index+1)
			reply(c.measureProgress(p, request.DueUnixNs))
		}
	})
}

// measureProgress takes a p that may be nil. Later arrivals are not due before now, and dueUnixNs has passed on the asking shard's clock.
func (c *Coordinator) measureProgress(p *partition, dueUnixNs int64) *wire.BacklogProgress {
	watermark := max(dueUnixNs, c.env.GetClusterTime().UnixNano())
	if p != nil {
		watermark = min(watermark, p.getEarliestDue())
	}
	if p != nil && !p.isComplete {
		watermark = min(watermark, p.scannedTo.DueUnixNs)
	}
	if p != nil && !p.blockedSince.IsZero() && c.env.Now().Sub(p.blockedSince) >= MaxShardWait {
		watermark = max(watermark, dueUnixNs) // A later one would be cached beyond the end of the block.
	}
	return &wire.BacklogProgress{WatermarkUnixNs: watermark}
}

func (c *Coordinator) reportProgress(p *partition) {
	if len(p.head) == 0 || !c.isShardBlocked(p) {
		p.blockedSince = time.Time{}
	} else if p.blockedSince.IsZero() {
		p.blockedSince = c.env.Now()
	}
	p.progressWaiters = slices.DeleteFunc(p.progressWaiters, func(waiter *progressWaiter) bool {
		progress := c.measureProgress(p, waiter.dueUnixNs)
		isReached := progress.WatermarkUnixNs >= waiter.dueUnixNs
		if isReached {
			waiter.reply(progress)
		}
		return isReached
	})
}
