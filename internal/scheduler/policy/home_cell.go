package policy

import (
	"math"

	"github.com/cespare/xxhash/v2"
)

// FindHomeCell returns the index of the cell that retains a function's versions and takes its sparse
// traffic, by rendezvous hashing weighted by host count. Successive versions share a cell, as they share chunks.
func FindHomeCell(function string, cellCount int, describeCell func(index int) (name string, hostCount int)) (homeIndex int) {
	bestScore := 0.0
	for index := range cellCount {
		name, hostCount := describeCell(index)
		if score := float64(hostCount) / -math.Log(hashToFraction(function, name)); score > bestScore {
			homeIndex, bestScore = index, score
		}
	}
	return homeIndex
}

// hashToFraction returns a number that is uniform in (0, 1).
func hashToFraction(function, cell string) float64 {
	return (float64(xxhash.Sum64String(function+"/"+cell)>>12) + 0.5) / (1 << 52)
}
