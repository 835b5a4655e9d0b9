package dispatch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestStreamConfirmsOnlyTheAppendOfTheCurrentRun(t *testing.T) {
	f := startFixture(t, 0, 0)
	require.Equal(t, statusAccepted, f.submit("a", []byte("{}"), false).Status)
	f.waitForRuns(1)
	shard, maxReservationID := f.router.ShardFor(testFunction, "a"), f.lastID.Load()
	// The fixture numbers calls and reservations together, so one of these IDs is the run's.
	confirmedIDs := map[uint64]bool{}
	require.Eventually(t, func() bool {
		for reservationID := range maxReservationID + 2 {
			request := &wire.AppendJournalRequest{
				Run: &wire.RunID{Shard: shard, Function: testFunction, InvocationId: "a", Assignment: 1}, ReservationId: reservationID,
				Entries: []*wire.JournalEntry{{Kind: &wire.JournalEntry_Call{Call: &wire.JournalCall{Function: "payment"}}}},
			}
			if f.sendCall(shard, &wire.LedgerCall{AppendJournal: request}, false).GetStatus() == wire.InvocationStatus_INVOCATION_STATUS_COMPLETED {
				confirmedIDs[reservationID] = true
			}
		}
		return len(confirmedIDs) > 0
	}, waitTimeout, pollInterval)
	require.Len(t, confirmedIDs, 1)
}
