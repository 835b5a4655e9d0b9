package replication

import (
	"sync/atomic"
	"time"
)

const (
	// syncTimeMargin is the difference between two disks that is not worth a transfer.
	syncTimeMargin = time.Millisecond
	// medianStepDivisor lets an estimate double in about 90 samples, so that a short stall moves no leader.
	medianStepDivisor = 128
)

// medianEstimate follows the median of a series by a small step toward each sample, however far away that is.
// It starts at syncTimeMargin. One goroutine observes, and any may read.
type medianEstimate struct{ offset atomic.Int64 }

func (m *medianEstimate) get() time.Duration { return syncTimeMargin + time.Duration(m.offset.Load()) }

func (m *medianEstimate) observe(sample time.Duration) {
	step := int64(m.get()/medianStepDivisor) + 1
	if sample < m.get() {
		step = -step
	}
	m.offset.Add(step)
}

// hasMuchFasterDisk reports whether a commit would gain much from the peer's disk in place of this store's.
func (p *peer) hasMuchFasterDisk() bool {
	return p.engine.writer.syncTime.get() > 2*(time.Duration(p.heartbeat.SyncTimeNs)+syncTimeMargin)
}

// hasSlowerDisk is a weaker condition than the reverse of hasMuchFasterDisk, so that leaders do not move back and forth.
func (p *peer) hasSlowerDisk() bool {
	return time.Duration(p.heartbeat.SyncTimeNs) > p.engine.writer.syncTime.get()*3/2+syncTimeMargin
}

// hasFasterQuorum reports whether a majority of the voters have much faster disks. A leader applies only what it
// has synced itself, whereas nobody would wait for it as a follower.
func (r *replica) hasFasterQuorum(currentVoters []uint64) bool {
	fasterCount := 0
	for _, id := range currentVoters {
		if id != r.engine.storeID && r.engine.peers[id].hasMuchFasterDisk() {
			fasterCount++
		}
	}
	return 2*fasterCount > len(r.replicas.Voters)
}
