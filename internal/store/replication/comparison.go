package replication

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/wire"
)

// verificationTicks is how long a leader waits for the checksum of a replica that is catching up.
const verificationTicks = 25

// checksumSamples holds a state's checksum at the last index that is a multiple of 1, 16, 256 and 4096.
// Replicas apply at different moments, but at any rate of commits they share one of these indexes.
type checksumSamples [4]struct{ index, total uint64 }

func newChecksumSamples(state *wire.AppliedState) *checksumSamples {
	samples, sum := &checksumSamples{}, decodeChecksum(state.Checksum)
	samples.record(state.Index, sum.getTotal())
	return samples
}

func (s *checksumSamples) record(index, total uint64) {
	for level := 0; level < len(s) && index%(1<<(4*level)) == 0; level++ {
		s[level].index, s[level].total = index, total
	}
}

// listChecksums returns the samples of the applied state. It has none while that state is being replaced.
func (r *replica) listChecksums() []*wire.ChecksumSample {
	var encoded []*wire.ChecksumSample
	for _, sample := range r.applier.samples.Load() {
		if sample.index != 0 && r.pendingInstallCount == 0 {
			encoded = append(encoded, &wire.ChecksumSample{Index: sample.index, Total: sample.total})
		}
	}
	return encoded
}

func findSample(samples []*wire.ChecksumSample, index uint64) *wire.ChecksumSample {
	if i := slices.IndexFunc(samples, func(sample *wire.ChecksumSample) bool { return sample.Index == index }); i >= 0 {
		return samples[i]
	}
	return nil
}

// haveConflict reports whether two replicas have different checksums at the same index.
func haveConflict(a, b []*wire.ChecksumSample) bool {
	return slices.ContainsFunc(a, func(sample *wire.ChecksumSample) bool {
		other := findSample(b, sample.Index)
		return other != nil && other.Total != sample.Total
	})
}

// haveAgreement reports whether two replicas have a checksum at the same index, and no conflict.
func haveAgreement(a, b []*wire.ChecksumSample) bool {
	return !haveConflict(a, b) && slices.ContainsFunc(a, func(sample *wire.ChecksumSample) bool { return findSample(b, sample.Index) != nil })
}

// countSources returns the number of independent states among reports that agree with subject. A copy repeats
// the defects of its source, so both count as one.
func countSources(subject *wire.ReplicaReport, reports []*wire.ReplicaReport) int {
	sourceIDs := map[uint64]bool{}
	for _, report := range reports {
		if haveAgreement(subject.GetChecksums(), report.GetChecksums()) {
			sourceIDs[report.SourceStoreId] = true
		}
	}
	return len(sourceIDs)
}

// isOutvoted reports whether more independent states agree with a rival of subject than with subject.
func isOutvoted(subject *wire.ReplicaReport, reports []*wire.ReplicaReport) bool {
	return slices.ContainsFunc(reports, func(rival *wire.ReplicaReport) bool {
		return haveConflict(subject.GetChecksums(), rival.GetChecksums()) && countSources(rival, reports) > countSources(subject, reports)
	})
}

// getReplicaReport returns the last report of a live store's replica, or nil.
func (r *replica) getReplicaReport(storeID uint64) *wire.ReplicaReport {
	return findReplicaReport(r.engine.getReport(storeID), r.groupID)
}

func (r *replica) getReportedChecksums(storeID uint64) []*wire.ChecksumSample {
	return r.getReplicaReport(storeID).GetChecksums()
}

// isOutvoted reports whether a store's replica is outvoted, and must therefore not lead.
func (r *replica) isOutvoted(storeID uint64) bool {
	return storeID == r.engine.storeID && r.comparison.wasOutvoted || r.isOutvotedByLiveStores(storeID)
}

// updateOutvoted keeps this replica outvoted when a rival goes down, since that proves nothing about its records.
func (r *replica) updateOutvoted() {
	c, own := &r.comparison, r.listChecksums()
	others := subtract(r.replicas.GetVoters(), []uint64{r.engine.storeID})
	isConfirmed := slices.ContainsFunc(others, func(id uint64) bool { return haveAgreement(own, r.getReportedChecksums(id)) }) &&
		!slices.ContainsFunc(others, func(id uint64) bool { return haveConflict(own, r.getReportedChecksums(id)) })
	c.wasOutvoted = r.isOutvotedByLiveStores(r.engine.storeID) || c.wasOutvoted && len(own) > 0 && !isConfirmed && !r.hasAllVotes()
}

func (r *replica) isOutvotedByLiveStores(storeID uint64) bool {
	var reports []*wire.ReplicaReport
	for _, id := range r.recovery.newestReplicas.GetVoters() {
		reports = append(reports, r.getReplicaReport(id))
	}
	return isOutvoted(r.getReplicaReport(storeID), reports)
}

// comparison resolves conflicts between the checksums of a group's replicas:
//
//   - A state that was loaded from the disk serves no request before it has been compared with the others.
//   - A replica that is outvoted campaigns only if no other can. It then serves nothing, and hands over to a rival.
//   - A leader also hands over to a rival that is not outvoted and has all of its records.
//   - A follower discards its state if all have voted, and the leader is not outvoted and has all of its records.
//
// Votes therefore decide only who leads. No record is discarded that the leader lacks, and the leader of the
// highest term discards nothing. Any other conflict stays, and listProblems reports it.
type comparison struct {
	isRunning bool
	// nextTicks holds, by rival, the tick before which the records are not compared again.
	nextTicks map[uint64]int
	// agreements holds the stores whose checksum was equal the last time that there was a common index.
	agreements map[uint64]bool
	// conflictIndexes holds, by live store, the index of its last conflict, until the checksums agree at a later one.
	conflictIndexes map[uint64]uint64
	// keptRivals holds the stores that were found to lack records of this replica.
	keptRivals map[uint64]bool
	// wasOutvoted is set from a vote against this replica until it is replaced, agrees again, or is not outvoted in a complete vote.
	wasOutvoted bool
	// isVerified is set once the state may serve requests.
	isVerified bool
}

func newComparison() comparison {
	return comparison{nextTicks: map[uint64]int{}, agreements: map[uint64]bool{}, conflictIndexes: map[uint64]uint64{}, keptRivals: map[uint64]bool{}}
}

func (r *replica) updateAgreements() {
	own := r.listChecksums()
	for _, id := range listReplicaIDs(r.replicas) {
		other := r.getReportedChecksums(id)
		if r.comparison.agreements[id] && haveConflict(own, other) { // A later write can end the conflict before anyone reads the status.
			r.logger.Warn("the checksums of two replicas differ", "store", findEntry(r.engine.directory, id).GetName())
		}
		r.comparison.agreements[id] = haveAgreement(own, other) || r.comparison.agreements[id] && len(own) > 0 && len(other) > 0 && !haveConflict(own, other)
		r.comparison.updateConflictIndex(id, own, other)
	}
}

// updateConflictIndex bridges the reports in which the samples have no common index, or only one from before the conflict.
func (c *comparison) updateConflictIndex(storeID uint64, own, other []*wire.ChecksumSample) {
	for _, sample := range own {
		if counterpart := findSample(other, sample.Index); counterpart != nil && sample.Index >= c.conflictIndexes[storeID] {
			if c.conflictIndexes[storeID] = 0; counterpart.Total != sample.Total {
				c.conflictIndexes[storeID] = sample.Index
			}
			return // The other samples are older.
		}
	}
	if len(own) == 0 || len(other) == 0 {
		c.conflictIndexes[storeID] = 0
	}
}

func (r *replica) hasRival() bool {
	return slices.ContainsFunc(r.replicas.GetVoters(), func(id uint64) bool { return r.comparison.conflictIndexes[id] != 0 })
}

// canVerify reports whether the other voters have shown that this state lacks no record that they have. A healthy
// one whose checksum is at another index is awaited, but by a leader for verificationTicks only.
func (r *replica) canVerify() bool {
	c, others := &r.comparison, subtract(r.replicas.GetVoters(), []uint64{r.engine.storeID})
	isOverdue := r.leadership != nil && r.engine.tickCount-r.leadership.startTick > verificationTicks
	hasEvidence := len(others) == 0 && r.leadership != nil
	for _, id := range others {
		if c.agreements[id] || c.keptRivals[id] || r.isOutvoted(id) {
			hasEvidence = true
		} else if haveConflict(r.listChecksums(), r.getReportedChecksums(id)) || r.engine.isHealthy(id) && !isOverdue {
			return false
		}
	}
	return hasEvidence && !r.isOutvoted(r.engine.storeID)
}

func (r *replica) resolveConflicts() {
	e, c := r.engine, &r.comparison
	r.updateAgreements()
	r.updateOutvoted()
	r.serveIfVerified()
	for _, id := range subtract(r.replicas.GetVoters(), []uint64{e.storeID}) {
		isLeaderInvolved := r.leadership != nil || id == r.softState.Lead
		if !isLeaderInvolved || !haveConflict(r.listChecksums(), r.getReportedChecksums(id)) || r.isOutvoted(id) {
			continue
		}
		if r.leadership != nil && r.isOutvoted(e.storeID) {
			r.startTransfer(id, "this replica's checksum is outvoted")
		} else if !c.isRunning && e.tickCount >= c.nextTicks[id] && (r.leadership != nil || r.hasAllVotes()) {
			r.startComparison(e.peers[id])
		}
	}
}

// hasAllVotes reports whether every voter is live, and is empty or has a checksum at an index of this replica.
// One that lags may be about to outvote the leader.
func (r *replica) hasAllVotes() bool {
	own := r.listChecksums()
	return !slices.ContainsFunc(r.replicas.GetVoters(), func(id uint64) bool {
		other := r.getReportedChecksums(id)
		return r.getReplicaReport(id) == nil || len(other) > 0 && !haveAgreement(own, other) && !haveConflict(own, other)
	})
}

func (r *replica) startComparison(rival *peer) {
	e, c, term, source := r.engine, &r.comparison, r.getTerm(), rival.describe()
	sourceSize := findReplicaReport(rival.report, r.groupID).GetStateSize()
	c.isRunning = true
	e.spawn(func() {
		isContained, err := e.isContainedAt(r.applier, source, sourceSize)
		e.postEvent(func() {
			r.processReady()
			c.isRunning, c.nextTicks[rival.id] = false, e.tickCount+repollIntervalTicks
			switch {
			case err != nil || r.getTerm() != term:
				r.logger.Warn("the comparison of records was interrupted", "store", rival.name, "error", err)
			case !isContained:
				c.keptRivals[rival.id] = true
				c.nextTicks[rival.id] = e.tickCount + int(e.config.ScrubInterval/tickInterval)
				r.logger.Error("this replica has records that another one lacks; keeping both", "store", rival.name)
			case r.leadership != nil:
				r.startTransfer(rival.id, "this replica lacks records")
			case r.softState.Lead == rival.id && !r.isOutvoted(rival.id):
				r.logger.Error("this replica lacks records and has none that the leader lacks; copying it again", "leader", rival.name)
				e.metrics.divergences.Inc()
				r.discard()
				r.recovery.supersetID = rival.id
			}
		})
	})
}

// isContainedAt reports whether the replica at source has every record of that of a.
//
// The two states are at different indexes, this one at the lower. A record that the other lacks may have been
// changed in between, so it counts only if no command has changed it, and its bucket is still here, once this replica has
// reached the other's index. Its value then proves nothing, because that may have changed back.
func (e *engine) isContainedAt(a *applier, source *wire.Store, sourceSize *wire.StateSize) (bool, error) {
	stopTracking := a.trackChanges()
	defer stopTracking()
	view, earlier := a.openSavedState()
	defer view.Close()
	other, err := e.fetchState(a.groupID, source, sourceSize, earlier.Index)
	if err != nil {
		return false, err
	}
	defer e.deleteState(a.groupID, other)
	for tickCount := 0; a.state.Load().Index < other.Index; tickCount++ {
		if tickCount > verificationTicks || !clock.Sleep(e.ctx, tickInterval) {
			return false, fmt.Errorf("this replica has not reached index %d", other.Index)
		}
	}
	changedKeys := stopTracking()
	laterView, later := a.openSavedState()
	defer laterView.Close()
	if later.Generation != earlier.Generation {
		return false, fmt.Errorf("the state was replaced by one at index %d", later.Index)
	}
	hasRecord := func(records *recordReader, key, expected []byte) bool {
		value, exists := records.Get(key)
		return exists && bytes.Equal(value, expected)
	}
	isContained, otherRecords, laterRecords := true, newRecordReader(e.db, a.groupID, other), newRecordReader(laterView, a.groupID, later)
	newRecordReader(view, a.groupID, earlier).Scan(nil, nil, func(key, value []byte) bool {
		isContained = hasRecord(otherRecords, key, value) || changedKeys[hashKey(key)] || !hasRecord(laterRecords, key, value)
		return isContained && e.ctx.Err() == nil
	})
	return isContained, e.ctx.Err()
}
