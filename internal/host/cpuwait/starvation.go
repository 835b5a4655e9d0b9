package cpuwait

import (
	"sync"
	"time"
)

// minStarvationInterval is the least time between two reports of a StarvationDetector.
const minStarvationInterval = time.Second

// StarvationDetector finds a run that has outlasted its timeout, and gets too little CPU time to use that up before
// GetMaxExtension. It is safe for concurrent use.
type StarvationDetector struct {
	mutex                  sync.Mutex
	checkedAt, nextCheckAt time.Time
	checkedWait            time.Duration
}

// NewStarvationDetector must be called as the timeout begins.
func NewStarvationDetector(timeout time.Duration) *StarvationDetector {
	now := time.Now()
	return &StarvationDetector{checkedAt: now, nextCheckAt: now.Add(timeout)}
}

// IsStarved takes Meter.GetTotal, and reports on the time since its previous check if the next one is due.
func (d *StarvationDetector) IsStarved(totalWait time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Before(d.nextCheckAt) {
		return false
	}
	wait, interval := totalWait-d.checkedWait, now.Sub(d.checkedAt)
	d.checkedAt, d.nextCheckAt, d.checkedWait = now, now.Add(minStarvationInterval), totalWait
	return wait > (interval-wait)*extensionFactor/2
}
