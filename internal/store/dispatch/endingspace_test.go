package dispatch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

const endedEventBytes = 100 << 10

// quotaFixture is a store with one shard, and with a disk that limits nothing.
type quotaFixture struct {
	*leader
	state      ledgertest.State
	endedCount int
}

func newQuotaFixture(t *testing.T, quotaBytes int64) *quotaFixture {
	routes, err := router.New(router.Config{Seeds: []string{"unused"}})
	require.NoError(t, err)
	replica := &shard{ledger: ledger.New()}
	replica.service = &Service{config: Config{
		Router: routes, ResultQuotaBytes: quotaBytes, GetDiskSpace: func() *wire.StoreSpace { return &wire.StoreSpace{FreeBytes: 1 << 40} },
	}}
	replica.service.shards.Store(uint32(1), replica)
	f := &quotaFixture{leader: &leader{shard: replica}, state: ledgertest.State{}}
	f.pollSpace()
	return f
}

func (f *quotaFixture) pollSpace() {
	space, shardBytes := f.service.measureSpace()
	verdict := evaluateSpace(map[string]*wire.StoreSpace{"a": space})
	verdict.shardBytes = shardBytes
	f.service.spaceVerdict.Store(verdict)
}

func (f *quotaFixture) enqueueEvent(function, id string, eventBytes int) {
	f.ledger.Apply(f.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: &wire.SetFunctionRequest{Version: &wire.Version{Function: function}}}})
	record := &wire.LedgerRecord{Function: function, InvocationId: id, BacklogPosition: &wire.BacklogPosition{}}
	enqueue := &wire.LedgerCommand_Enqueue{Record: record, Event: make([]byte, eventBytes), QuotaBytes: 1 << 30}
	f.ledger.Apply(f.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Enqueue_{Enqueue: enqueue}})
}

// endEvents queues up to maxCount events and saves their errors while mayEnd allows it, and then polls the space. It returns their size.
func (f *quotaFixture) endEvents(function string, maxCount int, mayEnd func() bool) (byteCount int) {
	for ; byteCount < maxCount*endedEventBytes && mayEnd(); byteCount += endedEventBytes {
		f.endedCount++
		f.enqueueEvent(function, fmt.Sprint(f.endedCount), endedEventBytes)
		f.ledger.Apply(f.state, &wire.LedgerCommand{Version: clusterversion.Latest, Kind: &wire.LedgerCommand_Complete_{Complete: &wire.LedgerCommand_Complete{
			Run: &wire.RunID{Function: function, InvocationId: fmt.Sprint(f.endedCount)}, Result: &wire.Result{FunctionError: coordinator.CancelledError},
		}}})
	}
	f.pollSpace()
	return byteCount
}

func TestErrorsOfQueuedEventsLeaveQuotaToOtherFunctions(t *testing.T) {
	f := newQuotaFixture(t, 17<<20)
	require.InEpsilon(t, 16<<20, f.endEvents("mail", 400, func() bool { return f.HasQuotaForEnding(endedEventBytes) }), 0.02)
	require.False(t, f.HasQuotaForEnding(endedEventBytes))
	require.Empty(t, f.GetSpaceShortage("shop", coordinator.SpaceForArrival))
}

func TestWaitingRequestsGetHalfOfTheFreeQuota(t *testing.T) {
	f := newQuotaFixture(t, 3<<20)
	f.endEvents("mail", 10, func() bool { return true })
	require.InEpsilon(t, 1<<20, f.GetWaitingRequestQuota(), 0.02)
}

func TestWaitingRequestsAreNotLimitedWithoutAQuota(t *testing.T) {
	f := newQuotaFixture(t, 0)
	f.service.config.GetDiskSpace = func() *wire.StoreSpace { return &wire.StoreSpace{ReserveBytes: 1 << 30} }
	f.pollSpace()
	require.Greater(t, f.GetWaitingRequestQuota(), int64(1<<50))
}
