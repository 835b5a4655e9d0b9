package ledger

import (
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// applyScheduleChange must precede the replacement of the function's entry. A new schedule begins at the entry's receipt.
// The due times that the shard has missed until then are kept, unless the schedule ends.
func (l *Ledger) applyScheduleChange(state kv.ReadWriter, entry *wire.SetFunctionRequest) {
	function, expression := entry.Version.GetFunction(), entry.Version.GetConfig().GetSchedule()
	switch previous := l.getStoredVersion(function).GetConfig().GetSchedule(); {
	case entry.Deleted || expression == "" || expression == previous:
	case entry.HasMissedDueTimes && previous != "":
		l.updateBacklogAccount(state, function, func(account *wire.BacklogAccount) {
			account.ReplacedSchedules = append(account.ReplacedSchedules, &wire.BacklogAccount_ReplacedSchedule{Expression: previous, EndUnixNs: entry.ReceivedUnixNs})
		})
	default:
		l.updateBacklogAccount(state, function, func(account *wire.BacklogAccount) {
			account.ScheduleCursorUnixNs, account.ReplacedSchedules = max(account.ScheduleCursorUnixNs, entry.ReceivedUnixNs), nil
		})
	}
}

// advanceScheduleCursor returns false, and changes nothing, if the cursor has passed dueUnixNs or expression does not apply at that time.
func (l *Ledger) advanceScheduleCursor(state kv.ReadWriter, function, expression string, dueUnixNs int64) bool {
	replaced := slices.DeleteFunc(slices.Clone(l.backlogs[function].GetReplacedSchedules()), func(schedule *wire.BacklogAccount_ReplacedSchedule) bool {
		return schedule.EndUnixNs < dueUnixNs
	})
	applicable := l.getStoredVersion(function).GetConfig().GetSchedule()
	if applicable != "" && len(replaced) > 0 {
		applicable = replaced[0].Expression
	}
	if expression != applicable || dueUnixNs <= l.backlogs[function].GetScheduleCursorUnixNs() {
		return false
	}
	l.updateBacklogAccount(state, function, func(account *wire.BacklogAccount) {
		account.ScheduleCursorUnixNs, account.ReplacedSchedules = dueUnixNs, replaced
	})
	return true
}
