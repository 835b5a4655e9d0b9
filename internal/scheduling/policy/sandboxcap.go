package policy

import (
	"math"
	"slices"
	"time"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// A function's max concurrency also bounds its sandboxes, because idle ones keep their connections. At that cap a cell
// grants only idle sandboxes. The ledger admits no more invocations than the cap, so one that finds none is not
// refused: it waits for a host's report, for an exit, or for the eviction of an idle sandbox that it cannot use.
//
// A store tells each cell how many sandboxes the others have. Near the cap, all stores let the same cell restore, so
// that no two cells use the same remainder. If that home cell has no room, another first counts the remainder as its
// own, and restores once the stores have learned of that. See journal/sandboxes-within-the-cap.md.
const (
	// nearCapMargin exceeds the restores of one function that cells grant before their summaries reach the stores.
	nearCapMargin = 256
	// sandboxWaitTimeout is how long a request waits in one cell for a sandbox of its function.
	sandboxWaitTimeout = 2 * ReportDelay
	// announcementDelay outlasts a waiting request in the home cell that lacks the announcement, and then one in the
	// announcing cell that lacks the restores of the first.
	announcementDelay    = 2*sandboxWaitTimeout + ReportDelay
	announcementLifetime = 2 * announcementDelay
)

func getSandboxCap(version *wire.Version) int {
	if limit := version.GetConfig().GetMaxConcurrency(); limit > 0 {
		return int(limit)
	}
	return math.MaxInt
}

// getCapRemainder is negative if the function has more sandboxes than its cap.
func (g *grant) getCapRemainder() int {
	return getSandboxCap(g.request.Version) - int(g.request.OtherSandboxCount) - g.placement.CountSandboxes(g.function.name)
}

func isReuseOnly(request *wire.CreditRequest) bool {
	return request.RestoreRole == wire.RestoreRole_RESTORE_ROLE_REUSE_ONLY
}

func (g *grant) isOverflow() bool {
	return g.request.RestoreRole == wire.RestoreRole_RESTORE_ROLE_OVERFLOW
}

func (g *grant) mayRestore() bool {
	if announcedAt, isAnnounced := g.announcedAt[g.function.name]; g.isOverflow() && (!isAnnounced || g.now.Sub(announcedAt) < announcementDelay) {
		return false
	}
	return !isReuseOnly(g.request) && g.getCapRemainder() > 0
}

// announceRestores replaces the number of function's restores that the cell's summaries count ahead. It raises only a number that is zero.
func (c *Cell) announceRestores(function string, count int, now time.Time) {
	if previousCount := c.placement.GetAnnouncedCount(function); previousCount > 0 {
		count = min(count, previousCount)
	} else {
		c.announcedAt[function] = now
	}
	if c.placement.SetAnnouncedCount(function, max(0, count)); count <= 0 {
		delete(c.announcedAt, function)
	}
}

// useAnnouncement follows the credit for a restore.
func (g *grant) useAnnouncement() {
	if count := g.placement.GetAnnouncedCount(g.function.name); count > 0 {
		g.announceRestores(g.function.name, count-1, g.now)
	}
}

func (c *Cell) expireAnnouncements(now time.Time) {
	for function, announcedAt := range c.announcedAt {
		if now.Sub(announcedAt) >= announcementLifetime {
			c.announceRestores(function, 0, now)
		}
	}
}

// getMaxSpareCount leaves half of the cap to the invocations of other stores.
func (g *grant) getMaxSpareCount() int64 {
	return int64(getSandboxCap(g.request.Version)/2 - int(g.request.OtherSandboxCount) - g.function.busyCount)
}

// enforceSandboxCap follows the credits for waiting invocations, of which missingCount have got none.
func (g *grant) enforceSandboxCap(missingCount int) {
	remainder := g.getCapRemainder()
	evictedCount := -remainder
	if missingCount > 0 && !g.mayRestore() && (isReuseOnly(g.request) || g.explainRefusal() == ReasonFairShare && g.isWithinShare()) {
		if g.answer.AwaitsSandbox = true; remainder <= 0 {
			evictedCount += missingCount
		}
		if g.isOverflow() { // Requests of other stores may follow during the delay.
			g.announceRestores(g.function.name, remainder, g.now)
		}
	}
	if evictedCount > 0 {
		g.placement.EvictIdle(g.function.name, evictedCount)
	}
}

// countSandboxes returns the number of function's sandboxes in all cells.
func (f *Fleet) countSandboxes(function string) (count uint32) {
	for _, cell := range f.routes {
		count += cell.sandboxCounts[function]
	}
	return count
}

func (f *Fleet) isNearSandboxCap(p *pool) bool {
	limit := getSandboxCap(p.latest.Version)
	return limit != math.MaxInt && int(f.countSandboxes(p.latest.Version.Function))+len(p.waiters)+nearCapMargin >= limit
}

// findRestoringCell returns the cell that may restore p's function near its cap: the home cell among those that have
// room. If none has, it returns nil, or with mayBeFull the home cell among all.
func (f *Fleet) findRestoringCell(p *pool, mayBeFull bool) *cellEstimate {
	if cells := f.listReservedCells(p); len(cells) > 0 {
		return cells[0]
	}
	version := p.latest.Version
	hasRoom := func(cell *cellEstimate) bool {
		return cell.summary.FreeSlots > 0 && !slices.Contains(p.refusedCells, cell.name)
	}
	cells := slices.DeleteFunc(slices.Clone(f.listPermittedCells(p)), func(cell *cellEstimate) bool { return cell.countEligibleSlots(p) == 0 })
	if len(p.refusedCells) > 0 && !slices.ContainsFunc(cells, hasRoom) { // A call that the home cell has refused may use a draining host.
		hasRoom = func(cell *cellEstimate) bool {
			return cell.countEligibleSlots(p) > int(cell.summary.Slots) && !slices.Contains(p.refusedCells, cell.name)
		}
	}
	if len(cells) == 0 || !mayBeFull && !slices.ContainsFunc(cells, hasRoom) {
		return nil
	}
	return findHomeCell(version.Function, preferCells(cells, hasRoom))
}

func findHomeCell(function string, cells []*cellEstimate) *cellEstimate {
	return cells[placement.FindHomeCell(function, len(cells), func(index int) (string, int) {
		return cells[index].name, int(cells[index].summary.HostCount)
	})]
}

// chooseCellNearCap is chooseCell for a function near its cap. Waiters visit in turn the cells with an idle sandbox, the
// restoring cell, and the others with a sandbox, which may have to evict it.
func (f *Fleet) chooseCellNearCap(p *pool, mayBeFull bool) *cellEstimate {
	restoring := f.findRestoringCell(p, mayBeFull)
	if restoring == nil {
		return nil
	}
	var idle, others []*cellEstimate
	for _, cell := range slices.Concat([]*cellEstimate{restoring}, f.routes) {
		switch {
		case slices.Contains(p.awaitedCells, cell.name):
		case cell.warmth[placement.KeyOf(p.latest.Version.Manifest)] == wire.Warmth_WARMTH_IDLE:
			idle = append(idle, cell)
		case cell == restoring || cell.sandboxCounts[p.latest.Version.Function] > 0:
			others = append(others, cell)
		}
	}
	if len(idle)+len(others) == 0 {
		p.awaitedCells = nil
		return f.chooseCellNearCap(p, mayBeFull)
	}
	return slices.Concat(idle, others)[0]
}

// describeOtherCells completes a request for the credits of a capped function.
func (f *Fleet) describeOtherCells(r *request) {
	version := r.message.Version
	if version.GetConfig().GetMaxConcurrency() == 0 || len(f.routes) == 1 {
		return
	}
	r.message.OtherSandboxCount = f.countSandboxes(version.Function) - r.cell.sandboxCounts[version.Function]
	switch {
	case !f.isNearSandboxCap(r.pool):
	case r.cell != f.findRestoringCell(r.pool, true):
		r.message.RestoreRole = wire.RestoreRole_RESTORE_ROLE_REUSE_ONLY
	case r.cell == findHomeCell(version.Function, preferCells(f.routes, func(cell *cellEstimate) bool { return cell.canRun(version) })):
		r.message.RestoreRole = wire.RestoreRole_RESTORE_ROLE_HOME
	default:
		r.message.RestoreRole = wire.RestoreRole_RESTORE_ROLE_OVERFLOW
	}
}
