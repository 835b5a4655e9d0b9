package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

const journalNonce, journalReservationID = 7, 9

var journalKey = ledger.Key{Function: "renew", InvocationID: "renew-42"}

func buildJournalRun(assignment uint32) *wire.RunID {
	return &wire.RunID{Function: journalKey.Function, InvocationId: journalKey.InvocationID, Assignment: assignment}
}

func (s callerShard) acceptCaller(requestID string) {
	record := &wire.LedgerRecord{
		Function: journalKey.Function, InvocationId: journalKey.InvocationID, Slot: &wire.LedgerSlot{ReservationId: journalReservationID},
		CallContext: &wire.CallContext{RequestId: requestID, Nonce: journalNonce},
	}
	s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Accept_{Accept: &wire.LedgerCommand_Accept{Record: record}}})
}

// appendCalls appends one call for each character of functions.
func (s callerShard) appendCalls(assignment uint32, reservationID uint64, firstIndex uint32, functions string) bool {
	request := &wire.AppendJournalRequest{Run: buildJournalRun(assignment), ReservationId: reservationID, FirstIndex: firstIndex}
	for _, function := range functions {
		request.Entries = append(request.Entries, &wire.JournalEntry{Kind: &wire.JournalEntry_Call{Call: &wire.JournalCall{Function: string(function)}}})
	}
	return s.ledger.Apply(s.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_AppendJournal{AppendJournal: request}}).IsAppended
}

func (s callerShard) readCalls(t *testing.T, nonce uint64) (functions string) {
	journal, err := s.ledger.ReadJournal(s.state, journalKey, nonce)
	require.NoError(t, err)
	for _, entry := range journal.Entries {
		functions += entry.GetCall().Function
	}
	return functions
}

func TestJournalAppendsAreIdempotentAndFenced(t *testing.T) {
	shard := newCallerShard()
	require.False(t, shard.appendCalls(1, journalReservationID, 0, "a"), "no record")
	shard.acceptCaller("")
	require.True(t, shard.appendCalls(1, journalReservationID, 0, "ab"))
	require.True(t, shard.appendCalls(1, journalReservationID, 1, "bc"))
	require.True(t, shard.appendCalls(1, journalReservationID, 0, "a"), "a delayed repeat")
	require.False(t, shard.appendCalls(1, journalReservationID, 4, "x"), "a gap")
	require.False(t, shard.appendCalls(1, journalReservationID, 2, "xx"), "another entry at index 2")
	require.False(t, shard.appendCalls(1, journalReservationID+1, 3, "x"), "another use of the ID")

	move := &wire.LedgerCommand_Move{Run: buildJournalRun(1), Slot: &wire.LedgerSlot{ReservationId: journalReservationID}, Rerun: true}
	shard.ledger.Apply(shard.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Move_{Move: move}})
	shard = shard.copyThroughBackup(t)
	require.False(t, shard.appendCalls(1, journalReservationID, 3, "x"), "a superseded assignment")
	require.True(t, shard.appendCalls(2, journalReservationID, 3, "d"))
	require.Equal(t, "abcd", shard.readCalls(t, journalNonce))
	require.Empty(t, shard.readCalls(t, journalNonce+1))
}

func TestOnlyAFailedTryKeepsItsJournalUntilItsResultExpires(t *testing.T) {
	for _, test := range []struct{ requestID, functionError, expectedCalls string }{{"", "", ""}, {"", "Error", ""}, {"call-1", "", ""}, {"call-1", "Error", "ab"}} {
		complete := func(functions string) callerShard {
			shard := newCallerShard()
			shard.acceptCaller(test.requestID)
			require.True(t, shard.appendCalls(1, journalReservationID, 0, functions))
			command := &wire.LedgerCommand_Complete{Run: buildJournalRun(1), Result: &wire.Result{FunctionError: test.functionError}}
			shard.ledger.Apply(shard.state, &wire.LedgerCommand{Kind: &wire.LedgerCommand_Complete_{Complete: command}})
			return shard.copyThroughBackup(t)
		}
		shard, withoutJournal := complete("ab"), complete("")
		require.Equal(t, test.expectedCalls, shard.readCalls(t, journalNonce), "%+v", test)
		require.Empty(t, shard.readCalls(t, journalNonce+1), "%+v", test)
		require.Equal(t, test.expectedCalls != "", shard.ledger.CountResultBytes() > withoutJournal.ledger.CountResultBytes(), "%+v", test)
		shard.advanceTime(2 * retention)
		withoutJournal.advanceTime(2 * retention)
		require.Equal(t, withoutJournal.state, shard.state, "%+v", test)
	}
}
