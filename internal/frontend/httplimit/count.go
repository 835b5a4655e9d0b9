package httplimit

import "time"

// CountRequestsBefore counts the open requests that began before cutoff.
func (l *Limiter) CountRequestsBefore(cutoff time.Time) (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for reservation := range l.reservations {
		if reservation.start < int64(cutoff.Sub(startTime)) {
			count++
		}
	}
	return count
}

// CountConnections counts the open connections.
func (l *Limiter) CountConnections() int {
	l.connsMu.Lock()
	defer l.connsMu.Unlock()
	return len(l.conns)
}
