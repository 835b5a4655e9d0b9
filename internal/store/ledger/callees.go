package ledger

import "slices"

// ListCallees returns the functions that a chain of calls from function can reach. They include function if it is recursive.
func (l *Ledger) ListCallees(function string) []string {
	callees := slices.Clone(l.GetVersion(function).GetConfig().GetAllowInvoke())
	for index := 0; index < len(callees); index++ {
		for _, callee := range l.GetVersion(callees[index]).GetConfig().GetAllowInvoke() {
			if !slices.Contains(callees, callee) {
				callees = append(callees, callee)
			}
		}
	}
	return callees
}
