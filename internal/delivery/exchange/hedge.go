package exchange

import (
	"maps"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

const (
	// A request is late after hedgeFactor times the median of the last latencyCount replies of its class, from all servers. A
	// node that is itself slow sees all servers late, which raises that delay instead of causing hedges.
	hedgeFactor, latencyCount = 3, 32
	// A fill's request is late only in comparison with at least minFillSampleCount replies. All of them may wait for the origin.
	minFillSampleCount = 4
	// Each chunk that arrives permits hedgeShare hedges, up to a burst of maxHedgeCount.
	hedgeShare, maxHedgeCount = 0.125, 256
	// Each lost race is a strike, and each timely reply cancels strikeRebate of one. Every busy machine loses a single race now and then.
	strikeRebate, toleratedStrikeCount = 1, 2
	// A server with more strikes is avoided for minAvoidDuration, and for avoidFactor times as long if that recurs soon after.
	minAvoidDuration, maxAvoidDuration, avoidFactor = 2 * time.Second, 32 * time.Second, 4
	// At most one server in avoidedShareDivisor is avoided at a time. Its backups need their own copies and connections, and get smaller messages.
	avoidedShareDivisor = 6
)

// A class is faultClass, or one more than the priority of a bulk request.
const faultClass, classCount = 0, 1 + int(priorityCount)

// minHedgeDelays follow what a wait costs in each class.
var minHedgeDelays = [classCount]time.Duration{8 * time.Millisecond, 40 * time.Millisecond, 80 * time.Millisecond, 640 * time.Millisecond}

func getClass(isBulk bool, priority Priority) int {
	if isBulk {
		return 1 + int(priority)
	}
	return faultClass
}

// hedgeQueue finds the late requests of one class of a client. Client.mu guards it.
type hedgeQueue struct {
	// queries are in the order of their waitTime, and may have ended.
	queries     []*openQuery
	latencies   [latencyCount]time.Duration
	sampleCount int
	// spentCount is the part of maxHedgeCount that chunks have not paid back.
	spentCount float64
	timer      *time.Timer
	isTimerSet bool
}

// avoidance is a server's record in one class. Client.mu guards it.
type avoidance struct {
	strikeCount         float64
	strikeTime, endTime time.Time
	duration            time.Duration
}

func (c *Client) getHedgeDelayLocked(class int) time.Duration {
	queue := &c.hedgeQueues[class]
	latencies := queue.latencies
	sorted := latencies[:min(max(queue.sampleCount, 1), latencyCount)]
	slices.Sort(sorted)
	return max(hedgeFactor*sorted[len(sorted)/2], minHedgeDelays[class])
}

// watchQueryLocked is called when the wait for a reply begins.
func (c *Client) watchQueryLocked(query *openQuery) {
	if c.config.HandleLateness == nil {
		return
	}
	class := query.getClass()
	queue := &c.hedgeQueues[class]
	query.releaseTime = time.Now()
	query.waitTime, queue.queries = query.releaseTime, append(queue.queries, query)
	if !queue.isTimerSet {
		c.setHedgeTimerLocked(class, c.getHedgeDelayLocked(class))
	}
}

func (c *Client) setHedgeTimerLocked(class int, delay time.Duration) {
	c.hedgeQueues[class].isTimerSet = true
	resetTimer(&c.hedgeQueues[class].timer, delay, func() { c.reportLateQueries(class) })
}

// observeChunksLocked records a message with chunkCount chunks, one of which answers query.
func (c *Client) observeChunksLocked(now time.Time, query *openQuery, chunkCount int) {
	queue := &c.hedgeQueues[query.getClass()]
	queue.latencies[queue.sampleCount%latencyCount] = now.Sub(query.releaseTime)
	queue.sampleCount++
	if record := &query.lane.peer.avoidances[query.getClass()]; !query.isLate {
		record.strikeCount = max(record.strikeCount-strikeRebate, 0)
	}
	queue.spentCount = max(queue.spentCount-hedgeShare*float64(chunkCount), 0)
}

// reportLateQueries reports each request once. One that cannot be hedged yet waits for another delay.
func (c *Client) reportLateQueries(class int) {
	c.mu.Lock()
	now, queue, delay := time.Now(), &c.hedgeQueues[class], c.getHedgeDelayLocked(class)
	var lateHashes map[*Peer][]chunk.Hash
	for queue.isTimerSet = false; len(queue.queries) > 0; queue.queries[0], queue.queries = nil, queue.queries[1:] {
		query := queue.queries[0]
		if query.lane.queries[query.Hash] != query {
			continue
		}
		if remaining := delay - now.Sub(query.waitTime); remaining > 0 {
			c.setHedgeTimerLocked(class, remaining)
			break
		}
		if queue.spentCount >= maxHedgeCount || query.Priority != PriorityAwaited && queue.sampleCount < minFillSampleCount {
			query.waitTime, queue.queries = now, append(queue.queries, query)
			continue
		}
		query.isLate = true
		if queue.spentCount++; lateHashes == nil {
			lateHashes = map[*Peer][]chunk.Hash{}
		}
		lateHashes[query.lane.peer] = append(lateHashes[query.lane.peer], query.Hash)
	}
	c.mu.Unlock()
	for peer, hashes := range lateHashes {
		c.config.HandleLateness(peer, hashes)
	}
}

// RecordLostRace is called when another server has promptly sent a chunk for which this one was late. It reports whether
// the server is avoided from now on and was not before.
func (p *Peer) RecordLostRace(hash chunk.Hash) bool {
	maxAvoidedCount := p.client.countPeers()/avoidedShareDivisor + 1
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	query := p.fault.queries[hash]
	if query == nil {
		query = p.bulk.queries[hash]
	}
	if query == nil {
		return false
	}
	if queue := &p.client.hedgeQueues[query.getClass()]; query.lane.isBulk && query.isLate {
		queue.spentCount = max(queue.spentCount-1, 0) // Cancelling a queued request saves what its hedge has cost.
	}
	// Hedges would otherwise end every wait for a dead server before its probe's timeout.
	if p.checkHealthLocked(); !query.wasConnected {
		return false
	}
	now, record := time.Now(), &p.avoidances[query.getClass()]
	if now.Before(record.endTime) || query.releaseTime.Before(record.strikeTime) { // One pause delays all open requests.
		return false
	}
	record.strikeTime = now
	if record.strikeCount++; record.strikeCount <= toleratedStrikeCount {
		return false
	}
	record.strikeCount = toleratedStrikeCount
	endTimes := p.client.avoidanceEndTimes
	maps.DeleteFunc(endTimes, func(_ *Peer, endTime time.Time) bool { return !now.Before(endTime) })
	if _, isCounted := endTimes[p]; !isCounted && len(endTimes) >= maxAvoidedCount {
		return false
	}
	if now.Sub(record.endTime) > avoidFactor*record.duration {
		record.duration = 0
	}
	record.duration = min(max(avoidFactor*record.duration, minAvoidDuration), maxAvoidDuration)
	if record.endTime = now.Add(record.duration); record.endTime.After(endTimes[p]) {
		endTimes[p] = record.endTime
	}
	return true
}

// IsAvoided reports whether the server has recently been late for such requests, or for those that go before them.
func (p *Peer) IsAvoided(now time.Time, isBulk bool, priority Priority) bool {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	return slices.ContainsFunc(p.avoidances[:getClass(isBulk, priority)+1], func(record avoidance) bool { return now.Before(record.endTime) })
}

// ListQueuedHashes returns the chunks of the bulk requests that the window has not released.
func (p *Peer) ListQueuedHashes() (hashes []chunk.Hash) {
	p.client.mu.Lock()
	defer p.client.mu.Unlock()
	for hash, query := range p.bulk.queries {
		if !query.isReleased {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}
