package ledger

import (
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

func (l *Ledger) applyCancelBacklog(state kv.ReadWriter, cancel *wire.LedgerCommand_CancelBacklog) Outcome {
	if l.functions[cancel.Function] == nil || cancel.ChangeId <= l.backlogs[cancel.Function].GetCancellationChangeId() {
		return Outcome{IsRepeat: true}
	}
	l.updateBacklogAccount(state, cancel.Function, func(account *wire.BacklogAccount) {
		account.CancellationChangeId, account.CancellationUnixNs = cancel.ChangeId, cancel.NowUnixNs
	})
	return Outcome{CancelledCount: l.cancelBacklog(state, cancel.Function)}
}

func (l *Ledger) cancelBacklog(state kv.ReadWriter, function string) (cancelledCount int64) {
	if cancelledCount, _ = l.MeasureBacklog(function, wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED); cancelledCount > 0 {
		l.updateBacklogAccount(state, function, func(account *wire.BacklogAccount) { account.Epoch++ })
	}
	return cancelledCount
}

// followFunctionChange must precede the replacement of the function's entry.
func (l *Ledger) followFunctionChange(state kv.ReadWriter, entry *wire.SetFunctionRequest) {
	function, schedule := entry.GetVersion().GetFunction(), entry.GetVersion().GetConfig().GetSchedule()
	if entry.Deleted {
		l.cancelBacklog(state, function)
	} else if schedule != "" && schedule != l.getStoredVersion(function).GetConfig().GetSchedule() {
		l.updateBacklogAccount(state, function, func(account *wire.BacklogAccount) {
			account.ScheduleCursorUnixNs = max(account.ScheduleCursorUnixNs, entry.ReceivedUnixNs)
		})
	}
}
