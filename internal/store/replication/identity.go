package replication

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/wire"
)

// maxSoleStartCount bounds ClusterIdentity.SoleStartIds. An older disk is treated as another cluster's.
const maxSoleStartCount = 1024

// drawID returns a random ID that is not zero.
func drawID() uint64 { return rand.Uint64() | 1 }

// getClusterID returns the cluster's random ID, or zero if directory precedes its assignment.
func getClusterID(directory *wire.StoreDirectory) uint64 {
	return cmp.Or(directory.GetIdentity().GetNonce(), directory.GetAssignedClusterId())
}

// isAwaitingID reports whether directory is that of a restored disk before the first start of its cluster.
func isAwaitingID(directory *wire.StoreDirectory) bool {
	return len(directory.GetIdentity().GetRestoredDiskIds()) > 0 && directory.Identity.Nonce == 0
}

// haveSameOrigin reports whether two directories descend from the same flags and the same backup.
func haveSameOrigin(a, b *wire.StoreDirectory) bool {
	return a.Identity.BackupId == b.Identity.BackupId && a.Identity.ShardCount == b.Identity.ShardCount &&
		slices.Equal(a.Identity.InitialStores, b.Identity.InitialStores)
}

// isSameCluster reports whether later belongs to the history that includes earlier. Every history includes the
// empty directory.
func isSameCluster(earlier, later *wire.StoreDirectory) bool {
	if earlier.Version == 0 {
		return true
	}
	identity, startIDs := proto.CloneOf(earlier.Identity), earlier.Identity.SoleStartIds
	if len(earlier.Entries) == 1 && (len(startIDs) == 0 || slices.Contains(later.GetIdentity().GetSoleStartIds(), startIDs[len(startIDs)-1])) {
		identity.SoleStartIds = later.GetIdentity().GetSoleStartIds()
	}
	return proto.Equal(identity, later.Identity) && (earlier.AssignedClusterId == later.AssignedClusterId || mayPrecedeID(earlier, later))
}

// mayPrecedeID reports whether earlier counts as that of a disk from before its cluster was assigned the ID of later.
// Nothing tells such a disk from one of another installation with the same flags, so it does only while it is needed.
func mayPrecedeID(earlier, later *wire.StoreDirectory) bool {
	return earlier.AssignedClusterId == 0 && earlier.Version < later.Version && !later.IsIdRequired
}

// planUpgrade returns the next directory of a cluster that began without an ID, or nil if no step is due.
func (e *engine) planUpgrade() *wire.StoreDirectory {
	if e.directory.Identity.Nonce != 0 || e.directory.IsIdRequired {
		return nil
	}
	if e.directory.AssignedClusterId == 0 {
		next := makeNextDirectory(e.directory)
		next.AssignedClusterId = drawID()
		return next
	}
	lacksDirectory := func(entry *wire.StoreEntry) bool {
		id := getStoreID(entry.Name)
		return isExpected(entry) && (!e.isHealthy(id) || e.getReport(id).GetDirectoryVersion() != e.directory.Version)
	}
	if slices.ContainsFunc(e.directory.Entries, lacksDirectory) || !e.isFullyReplicated() {
		e.savedIDTick = e.tickCount + stableTicks // A store that has not saved it by then counts as stalled.
	}
	if e.savedIDTick = cmp.Or(e.savedIDTick, e.tickCount+stableTicks); e.tickCount < e.savedIDTick {
		return nil
	}
	next := makeNextDirectory(e.directory)
	next.IsIdRequired = true
	return next
}

// areCompatible reports whether two stores belong to one history. They can differ in their identities: a new store
// keeps the directory of a sole store until that has admitted it, and the sole store may restart meanwhile.
func areCompatible(a, b *wire.StoreDirectory) bool { return isSameCluster(a, b) || isSameCluster(b, a) }

func isContinuation(earlier, later *wire.StoreDirectory) bool {
	return later.GetVersion() > earlier.Version && isSameCluster(earlier, later)
}

// isFork reports whether the sole store of own may have started from an old or an empty disk while it was a member
// of the cluster of other. A restore is a deliberate new beginning, so a store of the old cluster proves nothing.
func isFork(own, other *wire.StoreDirectory) bool {
	return len(own.Entries) == 1 && len(other.GetEntries()) > 1 && !areCompatible(own, other) &&
		(own.Identity.BackupId == 0 || getClusterID(own) == getClusterID(other))
}

// recordSoleStart returns directory with a new identity if the named store is its only one, and else unchanged.
func recordSoleStart(directory *wire.StoreDirectory, name string) *wire.StoreDirectory {
	if len(directory.Entries) > 1 || directory.Entries[0].Name != name {
		return directory
	}
	directory = proto.CloneOf(directory)
	startIDs := append(directory.Identity.SoleStartIds, rand.Uint64())
	directory.Identity.SoleStartIds = startIDs[max(len(startIDs)-maxSoleStartCount, 0):]
	return directory
}

// formatOtherStores returns the expected stores of entries, apart from the named one, in the syntax of --stores.
func formatOtherStores(name string, entries []*wire.StoreEntry) string {
	var others []string
	for _, entry := range entries {
		if entry.Name != name && isExpected(entry) {
			others = append(others, entry.Name+"="+entry.Address)
		}
	}
	return strings.Join(others, ",")
}

// newForkError describes a store whose data has a history apart from that of the cluster with entries.
func newForkError(name string, entries []*wire.StoreEntry) error {
	return fmt.Errorf("store %s has run as a cluster of its own, but is a member of another, and both keep their data; to rejoin that one, "+
		"move or empty its data directory, and start it with --stores %s", name, formatOtherStores(name, entries))
}

// foreignCallerTicks is how long the status names a store of another cluster after its last call.
const foreignCallerTicks = 250

// describeForeignCallers describes the stores of other clusters that have called recently.
func (e *engine) describeForeignCallers() (warnings []string) {
	for name, tick := range e.foreignCallerTicks {
		if e.tickCount-tick > foreignCallerTicks {
			delete(e.foreignCallerTicks, name)
			continue
		}
		warnings = append(warnings, fmt.Sprintf("%s runs with the disk of another cluster, or with one from before a restore or an upgrade, and is ignored. "+
			"Stop it; if it should be a store of this cluster, start it with an empty data directory", name))
	}
	slices.Sort(warnings)
	return warnings
}
