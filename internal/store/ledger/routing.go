package ledger

// IsPaused reports whether the function's records may get no slot.
func (l *Ledger) IsPaused(function string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.functions[function].GetRouting().GetIsPaused()
}

// isWithinCap reports whether an invocation that was admitted under admittedCap has the token that it needs now.
func (l *Ledger) isWithinCap(function string, admittedCap uint32) bool {
	limit := l.getStoredVersion(function).GetConfig().GetMaxConcurrency()
	return limit == 0 || limit == admittedCap
}
