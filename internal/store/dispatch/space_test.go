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

func TestSpaceVerdict(t *testing.T) {
	for name, test := range map[string]struct {
		space                    *wire.StoreSpace
		expectedBytesOfOther     int64
		expectedShortage         string
		expectedIsReserveReached bool
	}{
		"room":                      {&wire.StoreSpace{FreeBytes: 30, ReserveBytes: 10, MarginBytes: 10, ResultBytes: 5, QuotaBytes: 20}, 9, "", false},
		"room is promised":          {&wire.StoreSpace{FreeBytes: 30, ReserveBytes: 10, MarginBytes: 10}, 10, "disk of store a", false},
		"room for accepted work":    {&wire.StoreSpace{FreeBytes: 10, ReserveBytes: 10, MarginBytes: 10}, 0, "disk of store a", false},
		"room for compactions only": {&wire.StoreSpace{FreeBytes: 9, ReserveBytes: 10, MarginBytes: 10}, 0, "disk of store a", true},
		"quota is promised":         {&wire.StoreSpace{FreeBytes: 99, ResultBytes: 5, QuotaBytes: 20}, 15, "store a has no room for new results in its --result-quota", false},
		"quota is exceeded":         {&wire.StoreSpace{FreeBytes: 99, ResultBytes: 50, QuotaBytes: 20}, 0, "store a has no room for new results in its --result-quota", false},
	} {
		verdict := evaluateSpace(map[string]*wire.StoreSpace{"a": test.space, "b": {FreeBytes: 1000, ExpectedBytes: test.expectedBytesOfOther}})
		require.Equal(t, test.expectedShortage == "", verdict.shortage == "", name)
		require.Contains(t, verdict.shortage, test.expectedShortage, name)
		require.Equal(t, test.expectedIsReserveReached, verdict.isReserveReached, name)
	}
}

func TestOnlyTheFullestDiskIsOmitted(t *testing.T) {
	getShortage := func(second, fullest *wire.StoreSpace) string {
		spaces := map[string]*wire.StoreSpace{"a": {FreeBytes: 1000}, "b": second, "c": fullest}
		omitFullestDisk(spaces)
		return evaluateSpace(spaces).shortage
	}
	roomy, short := &wire.StoreSpace{FreeBytes: 1000}, &wire.StoreSpace{FreeBytes: 9, ReserveBytes: 10}
	require.Empty(t, getShortage(roomy, &wire.StoreSpace{ReserveBytes: 10}))
	require.Contains(t, getShortage(short, &wire.StoreSpace{ReserveBytes: 10}), "disk of store b")
	require.Contains(t, getShortage(roomy, &wire.StoreSpace{ReserveBytes: 10, ResultBytes: 20, QuotaBytes: 20}), "store c has no room for new results in its --result-quota")
}

func TestLargestFunctionsStopFirst(t *testing.T) {
	space := &wire.StoreSpace{FreeBytes: 1000, ResultBytes: 290, QuotaBytes: 300, FunctionBytes: map[string]int64{"large": 160, "small": 130}}
	verdict := evaluateSpace(map[string]*wire.StoreSpace{"a": space})
	require.Empty(t, verdict.shortage)
	require.Len(t, verdict.functionShortages, 1)
	require.Contains(t, verdict.functionShortages["large"], "store a has no room for new results of function large")
}

func TestExpectedResultsCountInTheirFunctionsShare(t *testing.T) {
	const availableBytes = minCallQuotaBytes
	l := &leader{shard: &shard{service: &Service{}, ledger: ledger.New()}}
	for _, factor := range []int64{shareFactor - 1, shareFactor, callShareFactor} {
		spaces, halfBytes := map[string]*wire.StoreSpace{}, factor*availableBytes/2
		for _, name := range []string{"a", "b"} {
			spaces[name] = &wire.StoreSpace{FreeBytes: (factor + 1) * availableBytes, ExpectedBytes: halfBytes, ExpectedFunctionBytes: map[string]int64{"export": halfBytes}}
		}
		l.service.spaceVerdict.Store(evaluateSpace(spaces))
		require.Equal(t, factor >= shareFactor, l.GetSpaceShortage("export", coordinator.SpaceForArrival) != "", factor)
		require.Equal(t, factor >= callShareFactor, l.GetSpaceShortage("export", coordinator.SpaceForStart) != "", factor)
		require.Empty(t, l.GetSpaceShortage("export", coordinator.SpaceForCall), factor)
		require.Empty(t, l.GetSpaceShortage("checkout", coordinator.SpaceForArrival), factor)
	}
}

func TestCallsUseTheRoomForAcceptedInvocations(t *testing.T) {
	for space, isRefused := range map[*wire.StoreSpace]bool{
		{FreeBytes: 10, ReserveBytes: 10, MarginBytes: 10}:                       false,
		{FreeBytes: 9, ReserveBytes: 10, MarginBytes: 10}:                        true,
		{FreeBytes: 99, QuotaBytes: 20, ResultBytes: 20 + minCallQuotaBytes - 1}: false,
		{FreeBytes: 99, QuotaBytes: 20, ResultBytes: 20 + minCallQuotaBytes}:     true,
	} {
		l := &leader{shard: &shard{service: &Service{}}}
		l.service.spaceVerdict.Store(evaluateSpace(map[string]*wire.StoreSpace{"a": space}))
		require.NotEmpty(t, l.GetSpaceShortage("f", coordinator.SpaceForArrival), space)
		require.Equal(t, isRefused, l.GetSpaceShortage("f", coordinator.SpaceForCall) != "", space)
	}
}

func TestCallsCannotTakeTheSpaceOfOtherFunctions(t *testing.T) {
	l := &leader{shard: &shard{service: &Service{}, ledger: ledger.New()}}
	for function, callees := range map[string][]string{"shop": {"shop", "cart"}, "cart": {"invoice"}, "search": {"search"}} {
		version := &wire.Version{Function: function, Config: &wire.FunctionConfig{AllowInvoke: callees}}
		l.ledger.Apply(ledgertest.State{}, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: &wire.SetFunctionRequest{Version: version}}})
	}
	const availableBytes = minCallQuotaBytes
	for _, factor := range []int64{shareFactor, callShareFactor} {
		space := &wire.StoreSpace{FreeBytes: availableBytes, FunctionBytes: map[string]int64{"invoice": factor * availableBytes}}
		l.service.spaceVerdict.Store(evaluateSpace(map[string]*wire.StoreSpace{"a": space}))
		require.Contains(t, l.GetSpaceShortage("shop", coordinator.SpaceForArrival), "of function invoice")
		require.Empty(t, l.GetSpaceShortage("search", coordinator.SpaceForArrival))
		require.Empty(t, l.GetSpaceShortage("cart", coordinator.SpaceForCall))
		require.Equal(t, factor == callShareFactor, l.GetSpaceShortage("invoice", coordinator.SpaceForCall) != "")
	}
}

func TestPublicURLStopsBeforeCallersWithAPermit(t *testing.T) {
	l := &leader{shard: &shard{service: &Service{}, ledger: ledger.New()}}
	version := &wire.Version{Function: "shop", Config: &wire.FunctionConfig{AllowInvoke: []string{"invoice"}, Url: &wire.FunctionURL{IsPublic: true}}}
	l.ledger.Apply(ledgertest.State{}, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: &wire.SetFunctionRequest{Version: version}}})
	setLargeFunction := func(function string) {
		space := &wire.StoreSpace{FreeBytes: 1000, FunctionBytes: map[string]int64{function: urlShareFactor * 1000}}
		l.service.spaceVerdict.Store(evaluateSpace(map[string]*wire.StoreSpace{"a": space}))
	}
	for _, function := range []string{"shop", "invoice"} {
		setLargeFunction(function)
		require.Empty(t, l.GetSpaceShortage("shop", coordinator.SpaceForArrival))
		require.Contains(t, l.GetAnonymousShortage("shop", 1), "of function "+function+" from public URLs")
		require.Equal(t, l.GetAnonymousShortage("shop", 1), l.describeShortages())
	}
	setLargeFunction("report")
	require.Empty(t, l.describeShortages())
}

func TestBacklogCountsInItsFunctionsShareAndCanAlwaysDrain(t *testing.T) {
	const freeBytes, mailEventBytes = 4 << 20, 1 << 20
	replica, state := &shard{ledger: ledger.New()}, ledgertest.State{}
	replica.service = &Service{config: Config{GetDiskSpace: func() *wire.StoreSpace { return &wire.StoreSpace{FreeBytes: freeBytes} }}}
	replica.service.shards.Store(uint32(1), replica)
	replica.ledger.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: &wire.SetFunctionRequest{Version: &wire.Version{Function: "mail"}}}})
	l, event := &leader{shard: replica}, make([]byte, mailEventBytes)
	for count := int64(1); count <= callShareFactor*freeBytes/mailEventBytes; count++ {
		record := &wire.LedgerRecord{Function: "mail", InvocationId: fmt.Sprint(count), BacklogPosition: &wire.BacklogPosition{}}
		replica.ledger.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Enqueue_{Enqueue: &wire.LedgerCommand_Enqueue{Record: record, Event: event, QuotaBytes: 1 << 30}}})
		space, _ := replica.service.measureSpace()
		replica.service.spaceVerdict.Store(evaluateSpace(map[string]*wire.StoreSpace{"a": space}))
		require.Equal(t, count*mailEventBytes >= shareFactor*freeBytes, l.GetSpaceShortage("mail", coordinator.SpaceForArrival) != "", count)
		require.Equal(t, count*mailEventBytes >= callShareFactor*freeBytes, l.GetSpaceShortage("mail", coordinator.SpaceForQueuedCall) != "", count)
		require.Empty(t, l.GetSpaceShortage("mail", coordinator.SpaceForCall))
		require.Empty(t, l.GetSpaceShortage("shop", coordinator.SpaceForArrival))
	}
	replica.ledger.Apply(state, &wire.LedgerCommand{Version: clusterversion.Latest, Kind: &wire.LedgerCommand_Complete_{Complete: &wire.LedgerCommand_Complete{
		Run: &wire.RunID{Function: "mail", InvocationId: "1"}, Result: &wire.Result{Body: make([]byte, minCallQuotaBytes)},
	}}})
	replica.service.config.GetDiskSpace = func() *wire.StoreSpace { return &wire.StoreSpace{FreeBytes: freeBytes, MarginBytes: freeBytes} }
	space, _ := replica.service.measureSpace()
	replica.service.spaceVerdict.Store(evaluateSpace(map[string]*wire.StoreSpace{"a": space}))
	require.NotEmpty(t, l.GetSpaceShortage("mail", coordinator.SpaceForQueuedCall))
	require.Empty(t, l.GetSpaceShortage("mail", coordinator.SpaceForCall), "the margin is for accepted work")

	loaded := ledger.New()
	require.NoError(t, loaded.Load(state))
	require.Equal(t, replica.ledger.CountBacklogBytes(), loaded.CountBacklogBytes())
}

func TestErrorsOfQueuedEventsLeaveQuotaToOtherFunctions(t *testing.T) {
	const quotaBytes, eventBytes = 17 << 20, 100 << 10
	routes, err := router.New(router.Config{Seeds: []string{"unused"}})
	require.NoError(t, err)
	replica, state := &shard{ledger: ledger.New()}, ledgertest.State{}
	replica.service = &Service{config: Config{
		Router: routes, ResultQuotaBytes: quotaBytes, GetDiskSpace: func() *wire.StoreSpace { return &wire.StoreSpace{FreeBytes: 1 << 40} },
	}}
	replica.service.shards.Store(uint32(1), replica)
	replica.ledger.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_SetFunction{SetFunction: &wire.SetFunctionRequest{Version: &wire.Version{Function: "mail"}}}})
	pollSpace := func() {
		space, shardBytes := replica.service.measureSpace()
		verdict := evaluateSpace(map[string]*wire.StoreSpace{"a": space})
		verdict.shardBytes = shardBytes
		replica.service.spaceVerdict.Store(verdict)
	}
	l, endedCount := &leader{shard: replica}, 0
	for pollSpace(); l.HasQuotaForEnding(eventBytes) && endedCount < 2*quotaBytes/eventBytes; endedCount++ {
		record := &wire.LedgerRecord{Function: "mail", InvocationId: fmt.Sprint(endedCount), BacklogPosition: &wire.BacklogPosition{}}
		enqueue := &wire.LedgerCommand_Enqueue{Record: record, Event: make([]byte, eventBytes), QuotaBytes: 1 << 30}
		replica.ledger.Apply(state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Enqueue_{Enqueue: enqueue}})
		replica.ledger.Apply(state, &wire.LedgerCommand{Version: clusterversion.Latest, Kind: &wire.LedgerCommand_Complete_{Complete: &wire.LedgerCommand_Complete{
			Run: &wire.RunID{Function: "mail", InvocationId: record.InvocationId}, Result: &wire.Result{FunctionError: coordinator.CancelledError},
		}}})
	}
	require.InEpsilon(t, 16<<20, endedCount*eventBytes, 0.02)
	pollSpace()
	require.False(t, l.HasQuotaForEnding(eventBytes))
	require.Empty(t, l.GetSpaceShortage("shop", coordinator.SpaceForArrival))
}
