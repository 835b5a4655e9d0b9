package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/knownfailure"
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
	require.True(t, f.HasShareForEnding("shop", 6<<20), "expected no other function's events to wait")
}

func TestErrorsOfExpiredEventsStayInTheirFunctionsShare(t *testing.T) {
	f := newQuotaFixture(t, 11<<20)
	hasShare := func() bool { return f.HasShareForEnding("mail", endedEventBytes) }
	require.InEpsilon(t, 32<<20/3, f.endEvents("mail", 400, hasShare), 0.02)
	require.False(t, hasShare())
	require.NotEmpty(t, f.GetSpaceShortage("mail", coordinator.SpaceForArrival))
	require.Empty(t, f.GetSpaceShortage("shop", coordinator.SpaceForArrival))
}

// The other shard's leader may have ended its queue, which this store applies late.
func TestShardExceedsItsPartOfAShareOnlyInItsTurnOrIfTheWholeQueueFits(t *testing.T) {
	const shareBytes = 64 << 20 / 3
	for name, test := range map[string]struct {
		otherQueuedBytes, expectedBytes int
		hasTurn                         bool
	}{
		"long queue":           {22 << 20, shareBytes / 2, false},
		"long queue in a turn": {22 << 20, shareBytes, true},
		"short queue":          {1 << 20, shareBytes - 1<<20, false},
	} {
		f := newQuotaFixture(t, 22<<20)
		other := &quotaFixture{leader: &leader{shard: &shard{ledger: ledger.New(), service: f.service}}, state: ledgertest.State{}}
		other.enqueueEvent("mail", "other", test.otherQueuedBytes)
		f.service.shards.Store(uint32(2), other.shard)
		f.pollSpace()
		byteCount := 0
		for range 100 {
			byteCount += f.endEvents("mail", 400, func() bool { return f.hasShareForEnding("mail", endedEventBytes, test.hasTurn) })
		}
		require.InEpsilon(t, test.expectedBytes, byteCount, 0.02, name)
	}
}

func TestShardsHaveTheirTurnsOneAfterAnother(t *testing.T) {
	var turns []uint32
	for index := range 12 {
		turns = append(turns, 0)
		for shard := uint32(1); shard <= 3; shard++ {
			if isTurnOfShard(shard, 3, time.Unix(0, 0).Add(time.Duration(index)*shareTurnDuration)) {
				turns[index] += shard
			}
		}
	}
	require.Equal(t, []uint32{1, 0, 2, 0, 3, 0, 1, 0, 2, 0, 3, 0}, turns)
}

func TestErrorsOfExpiredEventsWaitBeyondTheQuotaOnlyIfStartsDo(t *testing.T) {
	f := newQuotaFixture(t, 1<<20)
	for _, freeBytes := range []int64{0, 1 - minCallQuotaBytes, -minCallQuotaBytes} {
		f.service.spaceVerdict.Store(evaluateSpace(map[string]*wire.StoreSpace{"a": {FreeBytes: 1 << 40, QuotaBytes: 1 << 20, ResultBytes: 1<<20 - freeBytes}}))
		require.Equal(t, f.GetSpaceShortage("mail", coordinator.SpaceForStart) == "", f.HasShareForEnding("mail", endedEventBytes), freeBytes)
	}
}

func TestWaitingRequestsGetHalfOfTheFreeQuota(t *testing.T) {
	f := newQuotaFixture(t, 3<<20)
	f.endEvents("mail", 10, func() bool { return true })
	require.InEpsilon(t, 1<<20, f.GetWaitingRequestQuota(), 0.02)
}

func TestNoErrorAndNoRequestIsLimitedWithoutAQuota(t *testing.T) {
	f := newQuotaFixture(t, 0)
	f.service.config.GetDiskSpace = func() *wire.StoreSpace { return &wire.StoreSpace{ReserveBytes: 1 << 30} }
	require.Equal(t, 10*endedEventBytes, f.endEvents("mail", 10, func() bool { return f.HasShareForEnding("mail", endedEventBytes) }))
	require.True(t, f.HasShareForEnding("mail", endedEventBytes))
	require.Greater(t, f.GetWaitingRequestQuota(), int64(1<<50))
}

func TestErrorsOfTwoExpiredQueuesLeaveQuotaToOtherFunctions(t *testing.T) {
	f := newQuotaFixture(t, 11<<20)
	for _, function := range []string{"mail", "report"} {
		f.endEvents(function, 200, func() bool { return f.HasShareForEnding(function, endedEventBytes) })
	}
	knownfailure.Expect(t, "the errors of a second function can exceed the quota of results", func(t require.TestingT) {
		require.Empty(t, f.GetSpaceShortage("shop", coordinator.SpaceForArrival))
	})
}
