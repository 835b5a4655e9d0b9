package replication

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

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

// isOutvoted reports whether, at one index, more than half of replicaCount replicas share a checksum that
// own does not have. Without such a majority nobody knows which state is right, and all are kept.
func isOutvoted(own []*wire.ChecksumSample, others [][]*wire.ChecksumSample, replicaCount int) bool {
	for _, sample := range own {
		counts := map[uint64]int{}
		for _, samples := range others {
			if other := findSample(samples, sample.Index); other != nil && other.Total != sample.Total {
				if counts[other.Total]++; 2*counts[other.Total] > replicaCount {
					return true
				}
			}
		}
	}
	return false
}

// discardIfOutvoted discards the state if the other voters, whose samples getChecksums returns, agree on
// another one. The replica then recovers like an empty one. It reports whether it did.
func (r *replica) discardIfOutvoted(getChecksums func(storeID uint64) []*wire.ChecksumSample) bool {
	var others [][]*wire.ChecksumSample
	for _, id := range subtract(r.recovery.newestReplicas.GetVoters(), []uint64{r.engine.storeID}) {
		others = append(others, getChecksums(id))
	}
	if !isOutvoted(r.listChecksums(), others, max(len(others)+1, replicaCount)) {
		return false
	}
	r.logger.Error("this replica's state differs from that of the others; rebuilding it from them", "index", r.appliedIndex)
	r.engine.metrics.divergences.Inc()
	r.discard()
	return true
}

// getReportedChecksums returns the samples in the last report of a live store.
func (r *replica) getReportedChecksums(storeID uint64) []*wire.ChecksumSample {
	return findReplicaReport(r.engine.getReport(storeID), r.groupID).GetChecksums()
}
