package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// A new leader repeats adoptionBatchSize releases in each adoptionInterval. Nearly all of them are
// for runs that are alive, and sending them at once would delay the decisions on new arrivals.
const (
	adoptionBatchSize = 256
	adoptionInterval  = 10 * time.Millisecond
)

// adoptRecords takes over the unfinished invocations. Any of them may or may not have been released.
func (c *Coordinator) adoptRecords() {
	records := c.config.Ledger.ListRecords()
	slices.SortFunc(records, compareArrival)
	var placed []*wire.LedgerRecord
	for _, record := range records {
		inv := &invocation{key: ledger.GetRecordKey(record), isNested: record.CallDepth > 0, record: record}
		c.invocations[inv.key] = inv
		if record.IsAnonymous {
			c.setAnonymousBytes(inv, int(record.EventBytes))
		}
		if ledger.HoldsPermit(record) && (c.config.Ledger.GetCap(record) != 0 || record.Version.GetConfig().GetMaxConcurrency() != 0) {
			c.getQueue(record.Function).takePermit(inv)
		}
		if record.State == wire.RecordState_RECORD_STATE_ASSIGNED {
			c.setState(inv, stateRunning)
			placed = append(placed, record)
		} else {
			c.startAssignment(inv, record) // It asks for no permit during this loop, since a request states how many the shard uses.
		}
	}
	c.metrics.adoptions.Add(float64(len(records)))
	c.CheckEpochs()
	// The newest are the likeliest to have missed their release.
	slices.Reverse(placed)
	c.repeatReleases(placed)
}

func (c *Coordinator) repeatReleases(records []*wire.LedgerRecord) {
	for count := 0; count < adoptionBatchSize && len(records) > 0; records = records[1:] {
		if inv := c.invocations[ledger.GetRecordKey(records[0])]; inv != nil && inv.isInState(stateRunning, records[0]) {
			count++
			c.releaseEvent(inv, 0)
		}
	}
	if len(records) > 0 {
		c.env.StartTimer(adoptionInterval, func() { c.repeatReleases(records) })
	}
}

// compareArrival orders records oldest first, with no ties, so that no effect depends on map order.
func compareArrival(a, b *wire.LedgerRecord) int {
	if a.ArrivalUnixNs != b.ArrivalUnixNs {
		return cmp.Compare(a.ArrivalUnixNs, b.ArrivalUnixNs)
	}
	return cmp.Or(cmp.Compare(a.Function, b.Function), cmp.Compare(a.InvocationId, b.InvocationId))
}
