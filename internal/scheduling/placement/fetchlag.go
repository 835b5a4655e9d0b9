package placement

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// A host that can hardly fetch has no CPU load, so it looks cheap. It shows by an opening that lasts while another host of the
// cell begins and finishes one. No host is blamed while all are slow, because each further opening would then slow the others.
const (
	// maxNormalLag covers the difference between a large and a small working set.
	maxNormalLag = 300 * time.Millisecond
	// lagWindow is the time over which a finished opening's lag is forgotten.
	lagWindow = 10 * time.Second
)

// opening is a version that a host is loading, and lacked when it began.
type opening struct {
	version *Version
	beganAt time.Time
}

// recordOpening follows a report of v.
func (h *Host) recordOpening(v *Version, state *wire.VersionReport, now time.Time) {
	isLoading := state.State == wire.VersionState_VERSION_STATE_LOADING
	for index, current := range h.openings {
		if current.version != v {
			continue
		}
		if !isLoading {
			h.finishedLag.Add(max(0, h.getFetchLag(now)-h.finishedLag.GetSum(lagWindow, now)), lagWindow, now)
			h.openings = append(h.openings[:index], h.openings[index+1:]...)
			if state.State == wire.VersionState_VERSION_STATE_OPEN && current.beganAt.After(h.cell.latestOpeningBeganAt) {
				h.cell.latestOpeningBeganAt = current.beganAt
			}
		}
		return
	}
	if isLoading && state.StoredPermille < filledPermille {
		h.openings = append(h.openings, opening{v, now})
	}
}

// getFetchLag returns the seconds by which the host's fetches have lately been behind those of the cell's other hosts.
func (h *Host) getFetchLag(now time.Time) float64 {
	lag := h.finishedLag.GetSum(lagWindow, now)
	if len(h.openings) > 0 && h.cell.latestOpeningBeganAt.After(h.openings[0].beganAt) {
		return max(lag, (h.cell.latestOpeningBeganAt.Sub(h.openings[0].beganAt) - maxNormalLag).Seconds())
	}
	return lag
}
