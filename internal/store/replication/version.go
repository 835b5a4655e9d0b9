package replication

import (
	"fmt"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/wire"
)

// The cluster version only rises, so it needs no consensus. A store raises it when every member supports
// a higher one. Every frame and snapshot carries the sender's, and the receiver saves it before the
// entries that follow. A disk with newer commands therefore has the newer format tag, which an older
// binary refuses.

// ClusterVersion returns the highest clusterversion whose commands and fields may be submitted.
func (g *Group) ClusterVersion() uint32 { return g.replica.engine.db.clusterVersion.Load() }

// getSupportedVersion returns the highest version that the sender of hello supports.
func getSupportedVersion(hello *wire.PeerHello) uint32 {
	return max(hello.GetSupportedVersion(), clusterversion.Initial)
}

// raiseClusterVersion adopts the lowest version that the members support. All of them must be live and
// have this store's directory, which shows that the directory lacks no member.
func (e *engine) raiseClusterVersion() {
	version := e.config.SupportedVersion
	if version == e.db.clusterVersion.Load() {
		return
	}
	for _, entry := range e.directory.Entries {
		if id := getStoreID(entry.Name); isMember(entry) && id != e.storeID {
			p := e.peers[id]
			if !p.hasCurrentDirectory() {
				return
			}
			version = min(version, p.supportedVersion)
		}
	}
	e.adoptClusterVersion(version)
}

// adoptClusterVersion saves version if it is higher than the known one. If this binary does not support
// it, it stops the store and returns false.
func (e *engine) adoptClusterVersion(version uint32) bool {
	if version > e.config.SupportedVersion {
		e.fail(fmt.Errorf("%w: the cluster has version %d, and this binary supports up to %d; upgrade it", errUnknownFormat, version, e.config.SupportedVersion))
		return false
	}
	if version > e.db.clusterVersion.Load() {
		e.config.Logger.Info("cluster version raised", "version", version)
		e.db.clusterVersion.Store(version)
		e.queueWrite(&logWrite{key: formatKey, value: []byte{byte(version)}})
		e.needsAnnouncement = true
	}
	return true
}

// isOutdated reports whether the peer cannot apply the cluster's commands. Its frames are ignored, and it
// gets no entries and no snapshots.
func (p *peer) isOutdated() bool { return p.supportedVersion < p.engine.db.clusterVersion.Load() }
