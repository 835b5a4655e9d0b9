package coordinator

import (
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A leader has at most one request in flight to each other shard, for all functions. It names a watermark that it awaits once,
// and the other leader reports it when it is reached, so a function that only waits causes no message.
const (
	// maxWatermarkCount bounds each list of a request.
	maxWatermarkCount = 256
	// While a leader awaits a shard, it sends a request in each heartbeatInterval. That finds a shard that is silent or has a
	// new leader. It also repeats heartbeatWatermarkCount of the waits in turn, because a deposed leader may have taken a report.
	heartbeatInterval       = 250 * time.Millisecond
	heartbeatWatermarkCount = 16
)

// peerShard is the state of the exchange with one other shard.
type peerShard struct {
	shard uint32
	// term is that of the last response, and isSilent is set if the last request got none.
	term     uint64
	isSilent bool
	// waits includes every dueOrder that awaits the shard, and unsent those of which it has yet to be told.
	waits, unsent []*dueOrder
	reports       []*wire.Watermark
	// isSending is set from the decision to send a request until its response.
	isSending, hasHeartbeat bool
}

func (c *Coordinator) getPeer(shard uint32) *peerShard {
	if c.peers[shard] == nil {
		c.peers[shard] = &peerShard{shard: shard}
	}
	return c.peers[shard]
}

func (peer *peerShard) getProgress(order *dueOrder) *peerProgress { return &order.peers[peer.shard-1] }

// awaitWatermark has order served once the peer has reported its watermark.
func (c *Coordinator) awaitWatermark(peer *peerShard, order *dueOrder, unixNs int64) {
	progress := peer.getProgress(order)
	if progress.awaitedUnixNs != 0 && progress.awaitedUnixNs <= unixNs {
		return
	}
	if progress.awaitedUnixNs = unixNs; !progress.isInWaits {
		progress.isInWaits, peer.waits = true, append(peer.waits, order)
	}
	peer.queueWait(order)
	c.scheduleExchange(peer)
}

func (peer *peerShard) queueWait(order *dueOrder) {
	if progress := peer.getProgress(order); progress.awaitedUnixNs != 0 && !progress.isUnsent {
		progress.isUnsent, peer.unsent = true, append(peer.unsent, order)
	}
}

// reportWatermarks tells each shard that waits for this one's watermark of order if that is reached.
func (c *Coordinator) reportWatermarks(order *dueOrder) {
	for index := range order.peers {
		progress := &order.peers[index]
		if progress.watchedUnixNs == 0 {
			continue
		}
		if report := c.MeasureWatermark(&wire.Watermark{Function: order.function, Class: order.class, UnixNs: progress.watchedUnixNs}); report.UnixNs >= progress.watchedUnixNs {
			peer := c.getPeer(uint32(index + 1))
			progress.watchedUnixNs, peer.reports = 0, append(peer.reports, report)
			c.scheduleExchange(peer)
		}
	}
}

// scheduleExchange sends from a timer, so that one request has all that the current round adds.
func (c *Coordinator) scheduleExchange(peer *peerShard) {
	if !peer.isSending {
		peer.isSending = true
		c.env.StartTimer(0, func() {
			reportCount := min(len(peer.reports), maxWatermarkCount)
			c.confirmReports(peer.reports[:reportCount], func() { c.sendExchange(peer, reportCount) })
		})
	}
}

// confirmReports calls send once reports may leave. A deposed leader lacks the events that its successor has accepted, and
// its watermarks would let later ones overtake them. Only a serial function may not overtake a shard whose leader has failed.
func (c *Coordinator) confirmReports(reports []*wire.Watermark, send func()) {
	if slices.ContainsFunc(reports, func(report *wire.Watermark) bool { return c.isSerial(report.Function) }) {
		c.env.ConfirmLeader(send)
	} else {
		send()
	}
}

func (c *Coordinator) sendExchange(peer *peerShard, reportCount int) {
	request := &wire.WatermarkRequest{Shard: peer.shard, SenderShard: c.config.Shard, Reports: peer.reports[:reportCount:reportCount]}
	for ; len(peer.unsent) > 0 && len(request.Awaited) < maxWatermarkCount; peer.unsent = peer.unsent[1:] {
		order := peer.unsent[0]
		progress := peer.getProgress(order)
		if progress.isUnsent = false; progress.awaitedUnixNs != 0 {
			request.Awaited = append(request.Awaited, &wire.Watermark{Function: order.function, Class: order.class, UnixNs: progress.awaitedUnixNs})
		}
	}
	c.env.ExchangeWatermarks(request, func(response *wire.WatermarkResponse) {
		if peer.isSending = false; response == nil {
			c.markSilent(peer)
		} else {
			if peer.isSilent || response.Term != peer.term { // The leader may not have the waits.
				for _, order := range peer.waits {
					peer.queueWait(order)
				}
			}
			peer.term, peer.isSilent, peer.reports = response.Term, false, peer.reports[reportCount:]
			if c.applyReports(peer, response.Reports); len(peer.unsent)+len(peer.reports) > 0 {
				c.scheduleExchange(peer)
			}
		}
		c.scheduleHeartbeat(peer)
	})
}

func (c *Coordinator) markSilent(peer *peerShard) {
	if peer.isSilent {
		return
	}
	peer.isSilent = true
	for _, order := range peer.waits {
		c.serveDueOrder(order)
	}
}

func (c *Coordinator) applyReports(peer *peerShard, reports []*wire.Watermark) {
	for _, report := range reports {
		if order := c.dueOrders[dueOrderKey{report.Function, report.Class}]; order != nil {
			progress := peer.getProgress(order)
			progress.watermarkUnixNs, progress.awaitedUnixNs = max(progress.watermarkUnixNs, report.UnixNs), 0
			c.serveDueOrder(order)
		}
	}
}

func (c *Coordinator) scheduleHeartbeat(peer *peerShard) {
	if peer.hasHeartbeat || len(peer.waits) == 0 && !peer.isSilent {
		return
	}
	peer.hasHeartbeat = true
	c.env.StartTimer(heartbeatInterval, func() {
		peer.hasHeartbeat = false
		var repeated []*dueOrder
		for ; len(peer.waits) > 0 && len(repeated) < heartbeatWatermarkCount; peer.waits = peer.waits[1:] {
			order := peer.waits[0]
			progress := peer.getProgress(order)
			if progress.isInWaits = progress.awaitedUnixNs != 0; progress.isInWaits {
				repeated = append(repeated, order)
				peer.queueWait(order)
			}
		}
		if peer.waits = append(peer.waits, repeated...); len(repeated) > 0 || peer.isSilent {
			c.scheduleExchange(peer)
		}
	})
}

// ExchangeWatermarks serves the request of another shard's leader.
func (c *Coordinator) ExchangeWatermarks(request *wire.WatermarkRequest, reply func(*wire.WatermarkResponse)) {
	peer, response := c.getPeer(request.SenderShard), &wire.WatermarkResponse{Term: c.config.Term}
	c.applyReports(peer, request.Reports)
	for _, awaited := range request.Awaited {
		if report := c.MeasureWatermark(awaited); report.UnixNs >= awaited.UnixNs {
			response.Reports = append(response.Reports, report)
		} else if progress := peer.getProgress(c.getDueOrder(awaited.Function, awaited.Class)); progress.watchedUnixNs == 0 || awaited.UnixNs < progress.watchedUnixNs {
			progress.watchedUnixNs = awaited.UnixNs
		}
	}
	c.confirmReports(response.Reports, func() { reply(response) })
}
