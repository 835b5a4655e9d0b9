package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/store/settinglimits"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file holds the rules for the commands of earlier releases. A replica may apply such a command after an upgrade
// while another applied it before, so both must write the same bytes. The logs in testdata/golden check that.

// resultLayout selects what a Complete command stores beside the result.
type resultLayout struct {
	// usesParts stores a large body in parts, indexes the result for listing, and counts its bytes.
	usesParts bool
	// countsUsage counts the bytes for the function too.
	countsUsage bool
	// keepsEvent saves the event, tracksReplay sets its is_replayed, and keepsDueTime its due_unix_ns.
	keepsEvent, tracksReplay, keepsDueTime bool
}

func getResultLayout(version uint32, complete *wire.LedgerCommand_Complete) resultLayout {
	if version == 0 {
		return resultLayout{complete.UseParts, complete.CountsUsage, complete.KeepsEvent, complete.TracksReplay, false}
	}
	return resultLayout{usesParts: true, countsUsage: true, keepsEvent: IsFailure(complete.Result), tracksReplay: true, keepsDueTime: version >= clusterversion.V8}
}

// convertRetry translates a command of cluster version 3.
func convertRetry(retry *wire.LedgerCommand_Retry) *wire.LedgerCommand_Move {
	return &wire.LedgerCommand_Move{Run: retry.Run, Rerun: true, StartedUnixNs: retry.StartedUnixNs, RetryUnixNs: retry.DueUnixNs}
}

func getState(record *wire.LedgerRecord) wire.RecordState {
	if record.State == wire.RecordState_RECORD_STATE_UNSPECIFIED {
		return selectState(record, record.NeedsPermit)
	}
	return record.State
}

// setNeedsPermit is how a Move without a version changes the state.
func setNeedsPermit(record *wire.LedgerRecord, move *wire.LedgerCommand_Move) {
	record.NeedsPermit = record.NeedsPermit && move.Slot == nil || move.RetryUnixNs != 0
}

// convertRecord gives a record, which may be nil, a state and settings that fit into a message. The stored one is unchanged.
func convertRecord(record *wire.LedgerRecord) *wire.LedgerRecord {
	isOversized := settinglimits.IsOversized(record.GetVersion().GetConfig())
	if record == nil || record.State != wire.RecordState_RECORD_STATE_UNSPECIFIED && !isOversized {
		return record
	}
	record = proto.CloneOf(record)
	if record.State = getState(record); isOversized {
		settinglimits.Shorten(record.Version.Config)
	}
	return record
}
