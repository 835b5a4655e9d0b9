package coordinator

import (
	"cmp"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file saves the errors of the records that leave the backlog without a run. Arrivals commit behind these commands, so a shard
// has few in flight, and those of events are paced. Those of requests are not, because clients wait for them.
const (
	// An error costs endingOverheadBytes and the event, which it keeps. None is proposed while maxEndingBytes are in flight.
	endingOverheadBytes = 16 << 10
	maxEndingBytes      = 8 * endingOverheadBytes
	// minSerialWait is the least timeout of a serial function's requests.
	minSerialWait = 250 * time.Millisecond
)

// endingBudget is the shard's state of those errors.
type endingBudget struct {
	usedBytes int
	// waiters holds the partitions with awaitsEndingBudget, in the order of their turns.
	waiters []*partition
	pacing  throttle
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

// getExpiryDelay returns the time after its due time at which a record of p is overdue. The requests of a serial function pass
// through the backlog also if nothing waits, and must not time out during their own commit and round of watermarks.
func (c *Coordinator) getExpiryDelay(p *partition) time.Duration {
	maxWait := c.getMaxWait(p)
	if p.Class == backlogRequest && maxWait > 0 && c.isSerial(p.Function) {
		return max(maxWait, minSerialWait)
	}
	return maxWait
}

// isOverdue reports whether a record of p with this due time is cancelled or has waited too long.
func (c *Coordinator) isOverdue(p *partition, dueUnixNs, nowUnixNs int64) bool {
	return c.isCancelled(p) || time.Duration(nowUnixNs-dueUnixNs) > c.getExpiryDelay(p)
}

// mustEnd reports whether a record must get an error instead of a run.
func (c *Coordinator) mustEnd(p *partition, record *wire.LedgerRecord, nowUnixNs int64) bool {
	return c.isOverdue(p, record.BacklogPosition.DueUnixNs, nowUnixNs) || c.selectVersion(record) == nil
}

// reserveEnding reports whether p may end record now. If not, servePartition is called when that may have changed.
func (c *Coordinator) reserveEnding(p *partition, record *wire.LedgerRecord) bool {
	// Only in a cancelled partition does no record behind it wait for a run.
	if p.Class == backlogEvent && c.isCancelled(p) && !c.env.HasQuotaForEnding(int(record.EventBytes)) {
		c.pollBlockedPartition(p)
		return false
	}
	if c.endings.usedBytes < maxEndingBytes {
		return p.Class == backlogRequest || c.claimTurn(p, &c.endings.pacing, &p.endingTurn, c.env.ReserveEventEnding)
	}
	if !p.awaitsEndingBudget {
		p.awaitsEndingBudget, c.endings.waiters = true, append(c.endings.waiters, p)
	}
	return false
}

func (c *Coordinator) endBacklogRecord(p *partition, inv *invocation) {
	byteCount := endingOverheadBytes + int(inv.record.EventBytes)
	c.setState(inv, stateEnding)
	c.endings.usedBytes += byteCount
	p.endingCount++
	errorType, message := c.describeEnding(p, inv.record)
	c.env.Propose(c.buildFinalError(inv.record, errorType, "the invocation has not run, because "+message), func(outcome ledger.Outcome) {
		c.endings.usedBytes -= byteCount
		p.endingCount--
		c.observeOutcome(inv, outcome)
		for len(c.endings.waiters) > 0 && c.endings.usedBytes < maxEndingBytes {
			next := c.endings.waiters[0]
			next.awaitsEndingBudget, c.endings.waiters = false, c.endings.waiters[1:]
			c.servePartition(next)
		}
		c.servePartition(p)
	})
}

func (c *Coordinator) describeEnding(p *partition, record *wire.LedgerRecord) (errorType, cause string) {
	switch {
	case c.isCancelled(p):
		return CancelledError, "its function's queue was cancelled or the function was deleted"
	case c.config.Ledger.SelectVersion(record, wire.CallerKind_CALLER_KIND_UNSPECIFIED) == nil:
		return CancelledError, fmt.Sprintf("its function no longer has the qualifier %q", record.Qualifier)
	case c.selectVersion(record) == nil:
		return CancelledError, "its function's URL no longer admits its caller"
	case p.Class == backlogRequest:
		return api.ErrorQueueTimeout, fmt.Sprintf("it could not start within --queue-timeout %s", c.getMaxWait(p))
	default:
		return api.ErrorExpired, fmt.Sprintf("it could not start within --max-queue-age %s", c.getMaxWait(p))
	}
}
