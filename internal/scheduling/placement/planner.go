// Package placement decides which host starts an invocation, and which versions each host holds beforehand.
// Package policy decides whether and how many may start.
//
// Both decisions rest on what hosts measure: their CPU load, and each function's start time, CPU time and
// stall. Bytes move by one rule: when the stall that they are expected to save is worth more than the capacity
// that they take now. Idle disks cost nothing, so storage.go fills them with current versions. Memory and
// fast transfers have a price, which residency.go weighs against demand.
//
// The package performs no I/O and reads no clock, so a simulation runs the production logic. No type is safe
// for concurrent use.
package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// StepInterval is the least time between two calls of Planner.Step.
	StepInterval = 10 * time.Millisecond
	// stepWork bounds a step's evaluations of one function for one cell or host, which take about 0.1 µs each.
	stepWork = 8192

	defaultLinkBitsPerSecond = 1_000_000_000
)

// Options tunes a Planner. The zero value is the production setting.
type Options struct {
	// LinkBitsPerSecond is a host's link rate.
	LinkBitsPerSecond int64
	// IgnoreCache places by load alone. It is the reference in journal/placement-policy.md, where it
	// multiplies cold starts, and has no use in production.
	IgnoreCache bool
	// DisableDeliveryAhead stores no version beyond its home copies and forms no replica set from demand. It saves
	// the bytes, memory and CPU of fills but puts remote faults into every burst; see
	// journal/measured-placement.md. Set it only where link bytes cost more than latency.
	DisableDeliveryAhead bool
}

// Planner is one scheduler's soft state: the functions, and the cells whose hosts report to it.
type Planner struct {
	// OnChange is called when a Step has become necessary. It must not call back.
	OnChange func()

	options   Options
	functions map[string]*function
	// deployed lists the functions that have a current version, and byKey finds them by that version.
	deployed []*function
	byKey    map[VersionKey]*function
	demand   demandTracker

	cells []*Cell
	// machines is by the host part of an address.
	machines map[string]*machine
	// fleet lists the cells of all schedulers, which have fleetHostCount hosts.
	fleet          []CellSize
	fleetHostCount int
	// homeCandidates is parallel to fleet.
	homeCandidates []homeCandidate
	// nextCell is the index at which planning continues.
	nextCell int
	// staleHosts await a new storage plan.
	staleHosts []*Host
	// hasFunctions is set once the catalog has listed them. An earlier plan would release every version.
	hasFunctions bool
}

// function is what the planner knows of one function, over all cells and versions.
type function struct {
	name string
	hash uint64
	// version is nil unless the function is deployed. next is a version whose deploy began at nextAt.
	version, next *wire.Version
	nextAt        time.Time
	// otherVersions are stored wherever version is, and rereadVersions with its home copies.
	otherVersions, rereadVersions []*wire.Version
	history                       *wire.DemandHistory
	costs                         costs
	functionDemand
	// hasHomeCopies is false for a version with NoPreseed that has not run. storageWeight is the peak demand, or minSurgeDemand.
	hasHomeCopies bool
	storageWeight float64

	// homeHosts keep a copy whatever else needs the space. Each is nil unless the hosts of its cell report to this planner.
	homeCells [homeCopyCount]string
	homeHosts [homeCopyCount]*Host
	// awaitsHomeCopies is set if homeHosts have changed since the version's deploy, which a host's new session also does.
	// A deploy alone loses no copy, and leaves the cluster fully replicated.
	awaitsHomeCopies bool
	// hasLostHomeCopy is set if they have changed because a host or a cell has left, and not because one has joined.
	hasLostHomeCopy bool
}

// CellSize describes one cell of the fleet.
type CellSize struct {
	Name, Zone string
	HostCount  int
	// IsActive is set if this planner commands the cell's hosts.
	IsActive bool
}

// NewPlanner returns a planner without functions or cells.
func NewPlanner(options Options) *Planner {
	options.LinkBitsPerSecond = cmp.Or(options.LinkBitsPerSecond, defaultLinkBitsPerSecond)
	return &Planner{
		OnChange: func() {}, options: options, functions: make(map[string]*function), byKey: make(map[VersionKey]*function),
		machines: make(map[string]*machine), demand: demandTracker{byPeer: make(map[string]map[*function]float64)},
	}
}

// GetCell returns the cell with the given name, which it creates if necessary.
func (p *Planner) GetCell(name string) *Cell {
	index := slices.IndexFunc(p.cells, func(c *Cell) bool { return c.name == name })
	if index < 0 {
		index, p.cells = len(p.cells), append(p.cells, newCell(p, name))
	}
	return p.cells[index]
}

// SetFleet takes in the cells of the member view.
func (p *Planner) SetFleet(fleet []CellSize) {
	areHomesStale := !slices.EqualFunc(p.fleet, fleet, func(a, b CellSize) bool {
		return a.Name == b.Name && a.Zone == b.Zone && getHomeWeight(a.HostCount) == getHomeWeight(b.HostCount)
	})
	hasShrunk := make(map[string]bool)
	for _, previous := range p.fleet {
		hasShrunk[previous.Name] = areHomesStale && !slices.ContainsFunc(fleet, func(size CellSize) bool {
			return size.Name == previous.Name && getHomeWeight(size.HostCount) >= getHomeWeight(previous.HostCount)
		})
	}
	p.fleet, p.fleetHostCount, p.homeCandidates = fleet, 0, nil
	for _, size := range fleet {
		p.homeCandidates = append(p.homeCandidates, newHomeCandidate(size.Name, size.HostCount))
		p.fleetHostCount += size.HostCount
		p.GetCell(size.Name).setActive(size.IsActive)
	}
	if areHomesStale {
		for _, f := range p.deployed {
			previous := f.homeCells
			if p.assignHomeCells(f); f.homeCells != previous && (hasShrunk[previous[0]] || hasShrunk[previous[1]]) {
				f.hasLostHomeCopy = true
			}
		}
	}
}

// UpdateFunctions takes in a message of the catalog.
func (p *Planner) UpdateFunctions(update *wire.FunctionUpdate) {
	isListed := make(map[*function]bool, len(update.Functions))
	for _, state := range update.Functions {
		f := p.getFunction(state.Name)
		isListed[f] = true
		// Each new leader of the catalog sends every function again.
		if known := (&wire.FunctionState{Name: f.name, Version: f.version, History: f.history, OtherVersions: f.otherVersions, RereadVersions: f.rereadVersions}); f.version == nil || !proto.Equal(known, state) {
			p.updateFunction(f, state)
		}
	}
	if update.IsComplete {
		for _, f := range slices.Clone(p.deployed) {
			if !isListed[f] {
				p.updateFunction(f, nil)
			}
		}
		p.hasFunctions = true
	}
	p.OnChange()
}

func (p *Planner) updateFunction(f *function, state *wire.FunctionState) {
	previous, previousOthers := f.version, slices.Concat(f.otherVersions, f.rereadVersions)
	f.version, f.history, f.otherVersions, f.rereadVersions = state.GetVersion(), state.GetHistory(), state.GetOtherVersions(), state.GetRereadVersions()
	f.hasHomeCopies = !f.version.GetConfig().GetNoPreseed() || f.history.GetRunVersionKey() == KeyOf(f.version.Manifest)
	f.storageWeight = max(minSurgeDemand, float64(f.history.GetPeakDemand()))
	delete(p.byKey, KeyOf(previous.GetManifest()))
	if f.homeCells = [homeCopyCount]string{}; f.version == nil {
		p.deployed = slices.DeleteFunc(p.deployed, func(other *function) bool { return other == f })
		p.demand.track(f) // which forgets it in the end
	} else {
		if previous == nil {
			p.deployed = append(p.deployed, f)
		}
		p.byKey[KeyOf(f.version.Manifest)] = f
		p.assignHomeCells(f)
		if p.hasFunctions && KeyOf(previous.GetManifest()) != KeyOf(f.version.Manifest) {
			f.awaitsHomeCopies, f.hasLostHomeCopy = false, false
		}
	}
	for _, c := range p.cells {
		if v := c.versions[KeyOf(f.version.GetManifest())]; v != nil && f.version != nil {
			c.GetVersion(f.version)
		}
		// Only present demand passes a set to another version.
		for set := c.sets[f]; set != nil && set.quota == 0 && len(set.replicas) > 0 && KeyOf(previous.GetManifest()) != KeyOf(f.version.GetManifest()); {
			set.removeHost(set.replicas[0].host)
		}
		if !c.isActive || !p.hasFunctions && len(c.sets) == 0 { // Its hosts have no plans from this planner.
			continue
		}
		for _, h := range c.hosts {
			h.updateStoredFunction(f, previous)
			for _, other := range previousOthers {
				h.sendPlanEntry(f, other)
			}
		}
	}
}

func (p *Planner) getFunction(name string) *function {
	f := p.functions[name]
	if f == nil {
		f = &function{name: name, hash: xxhash.Sum64String(name)}
		p.functions[name] = f
		p.demand.track(f)
	}
	return f
}

// Step brings the hosts' plans closer to the demand, in a time that does not grow with cells or hosts.
// The caller repeats it after OnChange, while it returns true, and every DemandRefreshInterval.
func (p *Planner) Step(now time.Time) (isUnfinished bool) {
	p.updateDemand(now)
	remainingCellCount := len(p.cells)
	for work := 0; remainingCellCount > 0 && work < stepWork; remainingCellCount-- {
		p.nextCell = (p.nextCell + 1) % len(p.cells)
		if c := p.cells[p.nextCell]; c.isActive {
			work += c.planHomes() + c.planResidency(now) + c.planTurns(now)
		}
	}
	hadStaleHosts := p.hasFunctions && len(p.staleHosts) > 0 // Their new plans need turns.
	for work := 0; p.hasFunctions && len(p.staleHosts) > 0 && work < stepWork; p.staleHosts = p.staleHosts[1:] {
		work += p.staleHosts[0].planStorage(now)
	}
	return remainingCellCount > 0 || hadStaleHosts
}

// getTransferTime returns seconds.
func (p *Planner) getTransferTime(byteCount uint64) float64 {
	return float64(byteCount) * 8 / float64(p.options.LinkBitsPerSecond)
}
