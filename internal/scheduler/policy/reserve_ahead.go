package policy

import "time"

const (
	// reserveAheadPeriod is how much demand a placer reserves ahead. It covers the two round trips of
	// a reservation and the restore.
	reserveAheadPeriod = 50 * time.Millisecond
	// reserveAheadShare is the fraction of the spare slots that one placer may hold.
	reserveAheadShare = 1.0 / 16

	recentWindow = 100 * time.Millisecond
	// noiseCount is how many nearly simultaneous restores are still taken as chance.
	noiseCount = 2
)

// RestoreRate tracks how fast one placer's requests for one version cause restores. Reuses do not
// count, so a client that calls a function in sequence stays on one sandbox.
type RestoreRate struct {
	recent decayingCount
}

// NewRestoreRate returns a rate of zero.
func NewRestoreRate() RestoreRate { return RestoreRate{recent: decayingCount{window: recentWindow}} }

// RecordRestore counts a request that was given a new sandbox.
func (r *RestoreRate) RecordRestore(now time.Time) { r.recent.add(1, now) }

// GetAheadCount returns the number of reservations to hold ahead of demand.
func (r *RestoreRate) GetAheadCount(now time.Time) int {
	return int(max(0, r.recent.getCount(now)-noiseCount) * float64(reserveAheadPeriod) / float64(recentWindow))
}

// GetAheadLimit returns the most reservations that one placer may hold ahead of demand, over all
// versions. It is zero in a nearly full fleet, where they would take slots from real arrivals.
func GetAheadLimit(cells []*CellEstimate) int {
	spareSlots := 0.0
	for _, cell := range cells {
		spareSlots += max(0, nearlyFullUtilization-cell.getUtilization()) * float64(cell.summary.GetSlots())
	}
	return int(spareSlots * reserveAheadShare)
}
