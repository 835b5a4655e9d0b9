package runs

// CountRuns counts the runs that would start again if the host stopped: those in progress, and those whose outcome no store has acknowledged.
func (t *Table[S]) CountRuns() (runningCount, unacknowledgedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.active) - len(t.unacknowledged), len(t.unacknowledged)
}
