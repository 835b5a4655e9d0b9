package imagefs

import (
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// MaxSampleLength bounds the ranges of a sample.
	MaxSampleLength = 2048
	// HotSampleLength is the head of a sample that is worth fetching for one invocation. A host faults
	// on a page once, so only the order of its faults tells which pages most invocations need.
	HotSampleLength = 192
)

// GetSample returns the first page of each range on which this or another host has faulted, earliest first.
func (v *Volume) GetSample() []manifest.Page {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clone(v.sample)
}

// AddSample extends the volume's sample by that of another host, and installs the new ranges among its
// first HotSampleLength. It ignores pages that the version does not have.
func (v *Volume) AddSample(sample []manifest.Page) {
	var hot []manifest.Range
	v.mutex.Lock()
	for index, page := range sample {
		if v.manifest.HasPage(page) && v.sampleRangeLocked(v.manifest.GetRangeStart(page)) && index < HotSampleLength {
			hot = append(hot, v.manifest.FindRange(page))
		}
	}
	v.mutex.Unlock()
	if len(hot) > 0 {
		v.installRanges(hot, v.fileSystem.metrics.samplePages)
	}
}

// sampleRangeLocked reports whether it has added start to the sample.
func (v *Volume) sampleRangeLocked(start manifest.Page) bool {
	state := v.ranges[start]
	if state.isSampled || len(v.sample) >= MaxSampleLength {
		return false
	}
	state.isSampled = true
	v.ranges[start], v.sample = state, append(v.sample, start)
	return true
}

// MergeSamples returns the pages of all samples: first those that most samples have, and among those the earliest.
func MergeSamples(samples [][]manifest.Page) (merged []manifest.Page) {
	counts := map[manifest.Page]int{}
	for position := range MaxSampleLength {
		for _, sample := range samples {
			if position < len(sample) {
				if counts[sample[position]]++; counts[sample[position]] == 1 {
					merged = append(merged, sample[position])
				}
			}
		}
	}
	slices.SortStableFunc(merged, func(a, b manifest.Page) int { return counts[b] - counts[a] })
	return merged[:min(len(merged), MaxSampleLength)]
}
