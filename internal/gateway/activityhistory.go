package gateway

import (
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/activity"
	"github.com/burst-runtime/burst/internal/wire"
)

// activityWindow is the time that a store's report covers, unless the store has started since.
const activityWindow = time.Minute

// activityHistory keeps each store's last report. A store loses its counts when it stops, and without them a
// failing function would look healthy. The zero value is ready, and is safe for concurrent use.
type activityHistory struct {
	mu     sync.Mutex
	stores map[string]storeActivity
}

type storeActivity struct {
	// beforeRestart is the last report of the store's previous process.
	latest, beforeRestart datedReport
}

type datedReport struct {
	*wire.ActivityReport
	receivedAt time.Time
}

// getWindowStart returns the time of the oldest result that the report may count.
func (r datedReport) getWindowStart() time.Time {
	return r.receivedAt.Add(-time.Duration(r.GetWindowMs()) * time.Millisecond)
}

// update takes a store's report, or nil if it did not answer. It returns reports of the results within activityWindow,
// no two of which count the same result.
func (h *activityHistory) update(store string, report *wire.ActivityReport) (recent []*wire.ActivityReport) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stores == nil {
		h.stores = map[string]storeActivity{}
	}
	known := h.stores[store]
	if current := (datedReport{report, time.Now()}); report != nil {
		if current.getWindowStart().After(known.latest.receivedAt) && time.Since(known.latest.receivedAt) < activityWindow {
			known.beforeRestart = known.latest
		}
		known.latest = current
		h.stores[store] = known
	}
	for _, dated := range []datedReport{known.beforeRestart, known.latest} {
		if age := time.Since(dated.receivedAt); report != nil && dated.ActivityReport == report {
			recent = append(recent, report)
		} else if age < activityWindow {
			recent = append(recent, activity.AgeReport(dated.ActivityReport, age))
		}
	}
	return recent
}
