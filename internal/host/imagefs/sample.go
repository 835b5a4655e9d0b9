package imagefs

import (
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// A host faults on a page once, so only the order of its faults tells which pages most invocations need.
	// A sample is the first minSampleLength faulted ranges and, if it did not come from another host, the rest
	// of the first invocation's, up to maxSampleLength.
	minSampleLength = 192
	maxSampleLength = 768
)

// GetSample returns the first page of each range on which this or another host has faulted, earliest first.
func (v *Volume) GetSample() []manifest.Page {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return slices.Clone(v.sample)
}

// HasSample reports whether the pages that most invocations need have faulted, or are named by another host.
func (v *Volume) HasSample() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return len(v.sample) >= minSampleLength
}

// AddSample extends the volume's sample by that of another host, and installs the new ranges. It ignores
// pages that the version does not have.
func (v *Volume) AddSample(sample []manifest.Page) {
	var added []manifest.Range
	v.mutex.Lock()
	// A shorter sample may be from a host that is still in its first invocation.
	v.hasForeignSample = v.hasForeignSample || len(sample) >= minSampleLength
	for _, page := range sample {
		if v.manifest.HasPage(page) && v.addToSampleLocked(v.manifest.GetRangeStart(page)) {
			added = append(added, v.manifest.FindRange(page))
		}
	}
	v.mutex.Unlock()
	if len(added) > 0 {
		v.installRanges(added, v.fileSystem.metrics.samplePages)
	}
}

// CountInvocation must be called for each invocation, so that the sample can end with the first.
func (v *Volume) CountInvocation() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.invocationCount++
}

func (v *Volume) sampleFaultLocked(start manifest.Page) {
	if len(v.sample) < minSampleLength || v.invocationCount <= 1 && !v.hasForeignSample {
		v.addToSampleLocked(start)
	}
}

// addToSampleLocked reports whether start is new to the sample and fits.
func (v *Volume) addToSampleLocked(start manifest.Page) bool {
	state := v.ranges[start]
	if state.isSampled || len(v.sample) >= maxSampleLength {
		return false
	}
	state.isSampled = true
	v.ranges[start], v.sample = state, append(v.sample, start)
	return true
}

// MergeSamples returns as many pages as the longest sample has: first those that most samples have, and among
// those the earliest.
func MergeSamples(samples [][]manifest.Page) (merged []manifest.Page) {
	counts, longestLength := map[manifest.Page]int{}, 0
	for position := range maxSampleLength {
		for _, sample := range samples {
			if position < len(sample) {
				if counts[sample[position]]++; counts[sample[position]] == 1 {
					merged = append(merged, sample[position])
				}
				longestLength = position + 1
			}
		}
	}
	slices.SortStableFunc(merged, func(a, b manifest.Page) int { return counts[b] - counts[a] })
	return merged[:min(len(merged), longestLength)]
}
