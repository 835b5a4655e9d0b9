package replication

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// A store frees space only by writing: a flush releases a log, and a compaction releases expired results. So it keeps
// the room for those. Below its reserve it hands over its leaderships. Half a margin further down it declines entries and
// states, and catches up later from a state that fits. A group that has no quorum without it may use most of that
// half margin to catch up, and all of the reserve for new entries, which admission bounds and expiry needs.
const (
	spaceInterval = 100 * time.Millisecond
	// The margin is maxMarginBytes, or 1/diskMarginDivisor of a smaller disk.
	maxMarginBytes    = 1 << 30
	diskMarginDivisor = 8
	// One compaction can rewrite all of a database up to wholeCompactionBytes, and
	// 1/compactionDivisor of a larger one, before it deletes its input.
	wholeCompactionBytes = 1 << 30
	compactionDivisor    = 20
	// spaceAmplification is the room that a written byte takes: it is in the log and in the state, and a compaction copies both.
	spaceAmplification = 4
)

// diskSpace is the event loop's account of the disk.
type diskSpace struct {
	// measured is nil for a file system that reports no size.
	measured *wire.StoreSpace
	// tableBytes is the size of the tables and memtables, which also hold expired results and deleted log entries.
	tableBytes int64
	// admittedBytes holds what was admitted since the last measurement and before it, when it may not have been written yet.
	admittedBytes [2]int64
	// reservedBytes is what the states that are being fetched still have to write.
	reservedBytes int64
	// declinedUntilTick is the end of the period in which the status reports a declined write.
	declinedUntilTick int
}

func countMarginBytes(usage vfs.DiskUsage) int64 {
	return min(maxMarginBytes, int64(usage.TotalBytes)/diskMarginDivisor)
}

func countCompactionBytes(tableBytes int64) int64 {
	return max(min(tableBytes, wholeCompactionBytes), tableBytes/compactionDivisor)
}

// countMemTables returns how many memtables may wait for a flush. Each has a log file, which Pebble keeps for reuse
// until the next start, so together they must fit into the margin.
func countMemTables(config Config) int {
	usage, err := config.FileSystem.GetDiskUsage(config.DataDirectory)
	if err != nil {
		return maxMemTableCount
	}
	return min(maxMemTableCount, max(2, int(countMarginBytes(usage)/memTableBytes)-1))
}

// monitorSpace measures the disk and the database until the store stops.
func (e *engine) monitorSpace() {
	for {
		if usage, err := e.config.FileSystem.GetDiskUsage(e.config.DataDirectory); err == nil {
			metrics := e.db.Metrics()
			e.db.updateTablePacing(e.bulk, metrics)
			tableBytes, marginBytes := int64(metrics.Table.Local.LiveSize+metrics.MemTable.Size), countMarginBytes(usage)
			space := &wire.StoreSpace{FreeBytes: int64(usage.AvailBytes), MarginBytes: marginBytes, ReserveBytes: marginBytes + countCompactionBytes(tableBytes)}
			e.postEvent(func() { e.observeSpace(space, tableBytes) })
		}
		if !clock.Sleep(e.ctx, spaceInterval) {
			return
		}
	}
}

func (e *engine) observeSpace(space *wire.StoreSpace, tableBytes int64) {
	d := &e.disk
	d.measured, d.tableBytes = space, tableBytes
	e.publishedSpace.Store(space)
	if e.stalledTicks <= 1 {
		d.admittedBytes = [2]int64{0, d.admittedBytes[0]}
	}
	if d.countFreeBytes() >= space.ReserveBytes {
		for _, r := range e.orderedReplicas {
			r.lacksSpace = false
		}
	}
}

func (d *diskSpace) countFreeBytes() int64 {
	return d.measured.GetFreeBytes() - d.admittedBytes[0] - d.admittedBytes[1]
}

// countRoomBytes returns the space that writes may take. It is negative below the limit.
func (d *diskSpace) countRoomBytes() int64 {
	if d.measured == nil {
		return math.MaxInt64
	}
	return d.countFreeBytes() - d.reservedBytes - countCompactionBytes(d.tableBytes+d.reservedBytes) - d.measured.MarginBytes/2
}

// countRoomBytes is that of the disk, with more of the margin if the group needs this replica.
func (r *replica) countRoomBytes() int64 {
	d := &r.engine.disk
	if d.measured == nil || r.hasQuorumWithout(r.engine.storeID) {
		return d.countRoomBytes()
	}
	return d.countRoomBytes() + max(0, d.measured.MarginBytes/2-2*memTableBytes)
}

// GetDiskSpace returns the last measurement of the disk, which the caller must not modify, or nil.
func (n *Node) GetDiskSpace() *wire.StoreSpace {
	if e := n.engine.Load(); e != nil {
		return e.publishedSpace.Load()
	}
	return nil
}

// ExchangeSpace sends own with this store's reports from now on, and returns the last space of each active store, by name.
// It leaves out a store that cannot write, has exited, or has been silent for longer than a busy one is. isRedundant
// tells whether every group would keep its quorum without any one of the returned stores.
func (n *Node) ExchangeSpace(own *wire.StoreSpace) (_ map[string]*wire.StoreSpace, isRedundant bool) {
	spaces, activeCount := map[string]*wire.StoreSpace{}, 0
	if n.callEngine(func(e *engine) error {
		e.space, activeCount = own, len(listActiveIDs(e.directory))
		if isActive(findEntry(e.directory, e.storeID)) {
			spaces[n.config.Endpoint.Name()] = own
		}
		for _, p := range e.peers {
			isFull := p.heartbeat.GetIsDiskStalled() && isBelowReserve(p.report.GetSpace(), 0)
			if isActive(findEntry(e.directory, p.id)) && p.getSilentTicks() < stableTicks && !isFull {
				spaces[p.name] = p.report.GetSpace()
			}
		}
		return nil
	}) != nil {
		return nil, false
	}
	maps.DeleteFunc(spaces, func(_ string, space *wire.StoreSpace) bool { return space == nil })
	return spaces, activeCount >= replicaCount && len(spaces) == activeCount
}

func isBelowReserve(space *wire.StoreSpace, extraBytes int64) bool {
	return space.GetFreeBytes() < space.GetReserveBytes()+extraBytes
}

// hasRoomToLead asks for more than the reserve, so that leaders do not move back and forth.
func (p *peer) hasRoomToLead() bool {
	space := p.report.GetDiskSpace()
	return !isBelowReserve(space, space.GetMarginBytes()/2)
}

// isDeclining reports whether the replica on another store has declined a write for lack of space.
func (r *replica) isDeclining(storeID uint64) bool {
	p := r.engine.peers[storeID]
	return p != nil && findReplicaReport(p.report, r.groupID).GetLacksSpace()
}

// hasQuorumWithout reports whether the other voters that answer and have space are a majority.
func (r *replica) hasQuorumWithout(storeID uint64) bool {
	e, voters := r.engine, r.replicas.GetVoters()
	others := slices.DeleteFunc(subtract(voters, []uint64{storeID}), func(id uint64) bool {
		return id != e.storeID && (e.peers[id] == nil || e.peers[id].getSilentTicks() >= stableTicks || r.isDeclining(id))
	})
	return !slices.Contains(voters, storeID) || 2*len(others) > len(voters)
}

// isSpared reports whether the leader sends no entries to a replica, and keeps none for it.
func (r *replica) isSpared(storeID uint64) bool {
	return r.isDeclining(storeID) && r.hasQuorumWithout(storeID)
}

// filterForSpace reports whether to step a peer's message.
func (r *replica) filterForSpace(message *raftpb.Message) bool {
	byteCount := spaceAmplification*int64(countEntryBytes(message.Entries)) + int64(countPayloadBytes(message.Entries...))
	isAwaited := func() bool { return message.GetCommit() <= message.GetIndex() && !r.hasQuorumWithout(r.engine.storeID) }
	if disk := &r.engine.disk; byteCount == 0 || byteCount <= disk.countRoomBytes() || byteCount <= r.countRoomBytes() || isAwaited() {
		disk.admittedBytes[0] += byteCount
		return true
	}
	r.declineWrite()
	return false
}

func (r *replica) declineWrite() {
	r.lacksSpace, r.engine.disk.declinedUntilTick = true, r.engine.tickCount+3*spaceRetryTicks
}

// describeSpace describes a store that declines writes.
func describeSpace(name string, report *wire.StoreReport) []string {
	if !report.GetHasDeclinedWrites() && !slices.ContainsFunc(report.GetReplicas(), (*wire.ReplicaReport).GetLacksSpace) {
		return nil
	}
	need := "a reserve of " + humanize.IBytes(uint64(report.DiskSpace.GetReserveBytes()))
	if !isBelowReserve(report.DiskSpace, 0) {
		need += " beside the current copy of a shard, which does not fit"
	}
	return []string{fmt.Sprintf("the disk of store %s has %s free and needs %s, so its replicas fall behind and the other stores go on without it. Add space, or replace the store",
		name, humanize.IBytes(uint64(report.DiskSpace.GetFreeBytes())), need)}
}
