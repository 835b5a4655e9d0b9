package versions

import (
	"time"

	"github.com/burst-runtime/burst/internal/retry"
)

// maxRetryDelay keeps a host whose disk or memory cannot hold a version from fetching it continuously.
const maxRetryDelay = 10 * time.Minute

// backoff spaces the tries of a job that no goroutine sleeps for. The zero value is due.
type backoff struct {
	dueTime time.Time
	delays  *retry.Backoff
}

func (b *backoff) isDue(now time.Time) bool { return !now.Before(b.dueTime) }

func (b *backoff) postpone(now time.Time) {
	if b.delays == nil {
		b.delays = retry.NewBackoff(measureInterval, maxRetryDelay)
	}
	b.dueTime = now.Add(b.delays.NextBackOff())
}
