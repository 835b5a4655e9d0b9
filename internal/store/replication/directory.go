package replication

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// getStoreID returns a store's Raft ID. It depends on the name alone, so a wiped store keeps it. The
// fixed top bits avoid the IDs that Raft reserves.
func getStoreID(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])>>2 | 1<<62
}

func findEntry(directory *wire.StoreDirectory, storeID uint64) *wire.StoreEntry {
	for _, entry := range directory.Entries {
		if getStoreID(entry.Name) == storeID {
			return entry
		}
	}
	return nil
}

func isActive(entry *wire.StoreEntry) bool {
	return entry.GetState() == wire.StoreState_STORE_STATE_ACTIVE
}

func isMember(entry *wire.StoreEntry) bool {
	return isActive(entry) || entry.GetState() == wire.StoreState_STORE_STATE_DRAINING
}

// isExpected reports whether a store is a member or becomes one when it returns.
func isExpected(entry *wire.StoreEntry) bool {
	return isMember(entry) || entry.GetState() == wire.StoreState_STORE_STATE_DEAD
}

func listActiveIDs(directory *wire.StoreDirectory) []uint64 {
	var ids []uint64
	for _, entry := range directory.Entries {
		if isActive(entry) {
			ids = append(ids, getStoreID(entry.Name))
		}
	}
	return ids
}

func listMembers(directory *wire.StoreDirectory) (members []*wire.Store) {
	for _, entry := range directory.Entries {
		if isMember(entry) {
			members = append(members, &wire.Store{Name: entry.Name, Address: entry.Address, Zone: entry.Zone, RejoinVersion: directory.RejoinVersions[entry.Name]})
		}
	}
	return members
}

// makeNextDirectory returns the successor of directory in which entries are added or replaced.
func makeNextDirectory(directory *wire.StoreDirectory, entries ...*wire.StoreEntry) *wire.StoreDirectory {
	next := &wire.StoreDirectory{Version: directory.Version + 1, Identity: directory.Identity, Entries: slices.Concat(entries, directory.Entries)}
	next.Removals, next.AssignedClusterId = maps.Clone(directory.Removals), directory.AssignedClusterId
	next.IsIdRequired, next.RejoinVersions = directory.IsIdRequired, maps.Clone(directory.RejoinVersions)
	next.Foundings, next.LastFoundingTerm = maps.Clone(directory.Foundings), directory.LastFoundingTerm
	next.ClusterVersion = directory.ClusterVersion
	for _, entry := range entries {
		if old := findEntry(directory, getStoreID(entry.Name)); old != nil && !isMember(old) && isMember(entry) {
			proto.Merge(next, &wire.StoreDirectory{RejoinVersions: map[string]uint64{entry.Name: next.Version}})
		}
	}
	slices.SortStableFunc(next.Entries, func(a, b *wire.StoreEntry) int { return strings.Compare(a.Name, b.Name) })
	next.Entries = slices.CompactFunc(next.Entries, func(a, b *wire.StoreEntry) bool { return a.Name == b.Name })
	next.Placements = planPlacements(directory.Placements, directory.Identity.ShardCount, listActiveIDs(next), getStoreZones(next))
	// An earlier release may have balanced otherwise. That is corrected only when a store changes.
	for groupID, placement := range directory.Placements {
		if len(entries) == 0 && len(placement.StoreIds) == len(next.Placements[groupID].GetStoreIds()) {
			next.Placements[groupID] = placement
		}
	}
	return next
}

// directoryMachine is the state machine of the directory group. A command is a whole directory, which
// is accepted if its version is new. Stores outside the group receive it from their peers.
type directoryMachine struct {
	engine *engine
	// version is that of the stored directory.
	version uint64
}

func (m *directoryMachine) Load(state kv.Reader) error {
	m.version = 0
	if encoded, exists := state.Get(directoryKey); exists {
		m.accept(encoded)
	}
	return nil
}

func (m *directoryMachine) Apply(state kv.ReadWriter, command []byte) any {
	isAccepted := m.accept(command)
	if isAccepted {
		state.Set(directoryKey, command)
	}
	return isAccepted
}

func (m *directoryMachine) accept(encoded []byte) bool {
	directory := &wire.StoreDirectory{}
	mustSucceed(proto.Unmarshal(encoded, directory))
	if directory.Version <= m.version {
		return false
	}
	m.version = directory.Version
	m.engine.postEvent(func() { m.engine.adoptDirectory(directory) })
	return true
}

func (*directoryMachine) Lead(context.Context, *Group, uint64) {}

// adoptDirectory switches to a committed directory if it is newer.
func (e *engine) adoptDirectory(directory *wire.StoreDirectory) {
	previous := e.directory
	if directory.Version <= previous.Version {
		return
	}
	e.directory = directory
	e.published.Store(directory)
	e.config.Endpoint.SetClusterID(getClusterID(directory))
	e.config.Endpoint.RaiseClusterVersion(directory.ClusterVersion)
	for _, p := range e.peers {
		if p.link != nil && !areCompatible(directory, p.link.hello.Directory) {
			p.link.stream.Close()
			p.link = nil
		}
		p.link.sendDirectory(directory)
	}
	for _, entry := range directory.Entries {
		old := findEntry(previous, getStoreID(entry.Name))
		if proto.Equal(old, entry) {
			continue
		}
		e.config.Logger.Info("store changed", "store", entry.Name, "address", entry.Address, "state", entry.State)
		// A live peer has stated its address itself, and the entry may be older.
		if p := e.peers[getStoreID(entry.Name)]; isExpected(entry) && entry.Name != e.config.Endpoint.Name() && (p == nil || !p.isLive()) {
			e.connectPeer(entry.Name, entry.Address)
		}
	}
	e.endJoiningIfActive()
	if directory.ClusterVersion > previous.ClusterVersion {
		e.config.Logger.Info("the upgrade is finalized", "cluster_version", directory.ClusterVersion)
		e.queueWrite(&logWrite{key: formatKey, value: makeFormatTag(directory.ClusterVersion)})
	}
	e.queueWrite(&logWrite{key: directoryKey, value: mustMarshal(directory)})
	e.needsAnnouncement = true
}

// endJoiningIfActive waits for the active state, because a store that has been removed may still be draining in
// the directory that a peer gave it.
func (e *engine) endJoiningIfActive() {
	if e.joiningID != 0 && isActive(findEntry(e.directory, e.storeID)) {
		e.joiningID = 0
		e.queueWrite(&logWrite{key: joiningKey})
	}
}

// reconcileDirectory lets the leader of the directory group propose the next change of membership.
func (e *engine) reconcileDirectory() {
	l := e.replicas[router.DirectoryGroup].leadership
	if l == nil || len(l.proposed) > 0 || l.transferTarget != 0 {
		return
	}
	if next := e.planUpgrade(); next != nil {
		l.group.Submit(mustMarshal(next))
		return
	}
	changed := e.reviewStore(e.describeSelf(), e.joiningID, e.report)
	for _, id := range slices.Sorted(maps.Keys(e.peers)) {
		p := e.peers[id]
		if changed != nil {
			break
		}
		if !e.isAdmissible(p) {
			continue
		}
		if p.isLive() && p.report != nil {
			changed = e.reviewStore(p.describe(), p.heartbeat.GetJoiningId(), p.report)
		} else {
			changed = e.reviewSilentStore(p)
		}
	}
	if changed != nil {
		l.group.Submit(mustMarshal(makeNextDirectory(e.directory, changed)))
	} else if e.needsMoreReplicas(router.DirectoryGroup) {
		l.group.Submit(mustMarshal(makeNextDirectory(e.directory)))
	} else if evacuated := e.reviewEvacuations(); len(evacuated) > 0 {
		l.group.Submit(mustMarshal(makeNextDirectory(e.directory, evacuated...)))
	}
}

// needsMoreReplicas reports whether a group has the fewer replicas that an earlier release gave it.
func (e *engine) needsMoreReplicas(groupID uint32) bool {
	expectedCount := getStoreZones(e.directory).getGroupSize(groupID, listActiveIDs(e.directory))
	return len(e.directory.Placements[groupID].GetStoreIds()) < expectedCount
}

// reviewStore returns the entry that a live store should have, or nil if it has it.
func (e *engine) reviewStore(store *wire.Store, joiningID uint64, report *wire.StoreReport) *wire.StoreEntry {
	entry := findEntry(e.directory, getStoreID(store.Name))
	next := &wire.StoreEntry{Name: store.Name, Address: store.Address, Zone: store.Zone, State: wire.StoreState_STORE_STATE_ACTIVE}
	switch entry.GetState() {
	case wire.StoreState_STORE_STATE_DRAINING:
		next.State = wire.StoreState_STORE_STATE_DRAINING
		// A stalled disk cannot delete its replicas.
		if len(report.Replicas) == 0 || !e.isHealthy(getStoreID(store.Name)) && e.isFullyReplicated() {
			next.State = wire.StoreState_STORE_STATE_REMOVED
		}
		// A disk that was emptied during the drain of a running store does not undo the drain.
		if len(report.Replicas) == 0 && !entry.IsLost {
			next.JoiningId = joiningID
		}
	case wire.StoreState_STORE_STATE_REMOVED:
		if joiningID == 0 || joiningID == entry.JoiningId {
			return nil
		}
	}
	if proto.Equal(entry, next) {
		return nil
	}
	return next
}

func (e *engine) listLivePeerIDs() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.peers)), func(id uint64) bool { return !e.peers[id].isLive() })
}

// listHearingStores returns the active stores that are healthy, and those of them that find p live.
func (e *engine) listHearingStores(p *peer) (liveIDs, hearingIDs []uint64) {
	liveIDs = slices.DeleteFunc(listActiveIDs(e.directory), func(id uint64) bool { return !e.isHealthy(id) })
	return liveIDs, slices.DeleteFunc(slices.Clone(liveIDs), func(id uint64) bool { return !slices.Contains(e.getReport(id).GetLiveStoreIds(), p.id) })
}

// isTakeoverDue reports whether the others should take over the replicas of a store, if they have room.
func (e *engine) isTakeoverDue(p *peer) bool {
	if p.isLive() || p.getSilentTicks() < int(e.config.DeadStoreTimeout/tickInterval) {
		return false
	}
	liveIDs, hearingIDs := e.listHearingStores(p)
	return canHoldGroups(e.directory, liveIDs) && 2*len(hearingIDs) < len(liveIDs)
}

// reviewSilentStore returns the entry that retires a silent store, or nil if that is not due. A timeout only moves
// replicas, and only if most stores find the store silent. Removal ends the wait for its answers, so it needs an
// operator who has given the store up, or groups that no longer include it.
func (e *engine) reviewSilentStore(p *peer) *wire.StoreEntry {
	entry := findEntry(e.directory, p.id)
	if !isMember(entry) || p.isLive() {
		return nil
	}
	next := &wire.StoreEntry{Name: entry.Name, Address: entry.Address, Zone: entry.Zone}
	_, hearingIDs := e.listHearingStores(p)
	switch {
	case !isActive(entry):
		if isLost := entry.IsLost && len(hearingIDs) == 0; p.getSilentTicks() < stableTicks || !isLost && !e.isFullyReplicated() {
			return nil
		}
		next.State = wire.StoreState_STORE_STATE_REMOVED
	case e.isTakeoverDue(p) && e.describeMoveShortage(p.name) == "":
		next.State = wire.StoreState_STORE_STATE_DEAD
	default:
		return nil
	}
	return next
}

// submitRemoval proposes to drain a store. It proposes nothing for a repeat of the change with changeID or of an
// earlier one, because the store may have joined again since.
func (e *engine) submitRemoval(name string, changeID uint64, isLost bool) (*Proposal, error) {
	l := e.replicas[router.DirectoryGroup].leadership
	if l == nil {
		return nil, router.NotLeaderError(router.DirectoryGroup)
	}
	entry, last := findEntry(e.directory, getStoreID(name)), e.directory.Removals[name]
	switch {
	case entry == nil:
		return nil, status.Errorf(codes.NotFound, "no store is named %q", name)
	case isLost && changeID == last.GetChangeId() && entry.State == wire.StoreState_STORE_STATE_DRAINING:
	case changeID != 0 && changeID <= last.GetChangeId():
		return nil, nil
	case isActive(entry) && len(listActiveIDs(e.directory)) <= MinStoreCount:
		return nil, NewTooFewStoresError(name)
	case entry.State == wire.StoreState_STORE_STATE_DEAD && !isLost && !e.isFullyReplicated():
		// The store was replaced after the catalog had accepted its drain. The catalog repeats the request.
		return nil, status.Errorf(codes.FailedPrecondition, "store %q has been replaced, and its disk may be needed until the cluster is fully replicated", name)
	}
	next := &wire.StoreEntry{Name: name, Address: entry.Address, Zone: entry.Zone, State: wire.StoreState_STORE_STATE_DRAINING, IsLost: isLost || entry.IsLost, JoiningId: entry.JoiningId}
	if !isMember(entry) {
		next.State, next.IsEvacuated = wire.StoreState_STORE_STATE_REMOVED, entry.IsEvacuated
	}
	directory := makeNextDirectory(e.directory, next)
	if changeID != 0 {
		proto.Merge(directory, &wire.StoreDirectory{Removals: map[string]*wire.StoreRemoval{name: {ChangeId: changeID}}})
	}
	return l.group.Submit(mustMarshal(directory)), nil
}

// MinStoreCount is the number of active stores that a removal must leave.
const MinStoreCount = replicaCount

// NewTooFewStoresError refuses the removal of the store with the given name.
func NewTooFewStoresError(name string) error {
	return status.Errorf(codes.FailedPrecondition, "removing store %q would leave fewer than %d active stores; start another store first", name, replicaCount)
}
