package manifest

import (
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/burst-runtime/burst/internal/delivery/manifest/manifestpb"
)

const (
	priorFormatVersion = 1
	// defaultWeight applies to every chunk of a version without a prior. That ranks its chunks in the order
	// of its nodes, in which a snapshot's memory comes first.
	defaultWeight = StateWeight
	// sampledWeight is the weight of a range on which some host has faulted.
	sampledWeight = math.MaxUint8
	// chunkOverheadBytes cost as much to transfer as the request for a chunk and its bookkeeping.
	chunkOverheadBytes = 1 << 10
	// StateWeight is the least weight of the process's memory and of its data files. Copies use little of
	// the chunks below it, which are mostly code, and all use the same ones.
	StateWeight = 8
	// CodeWeight is the weight of the code that the process has mapped. Files below it are not known to be used at all.
	CodeWeight = 2
	// NoChunk is the chunk index of a hole.
	NoChunk = -1
)

// EstimateFunc returns the weight of a data chunk of the file at path; see manifestpb.UsePrior.
// It is called concurrently.
type EstimateFunc func(path string, data []byte) uint8

// Range is a chunk-sized, aligned part of a file.
type Range struct {
	Start      Page
	ChunkIndex int32
	Weight     uint8
}

// Ranking lists a version's ranges, most useful first.
type Ranking struct {
	// Weighted holds the ranges that are expected to cause faults, by descending weight per stored byte.
	Weighted []Range
	// Holes holds the holes between ranges of a file that have at least StateWeight.
	Holes []Range
}

func (r *Root) validatePrior(prior *manifestpb.UsePrior) *manifestpb.UsePrior {
	if prior.GetFormatVersion() != priorFormatVersion || len(prior.Weights) != r.dataChunkCount || len(prior.StoredSizes) != r.dataChunkCount {
		return nil
	}
	return prior
}

// estimateStoredBytes returns the size of a data chunk. The version must have a prior.
func (m *Manifest) estimateStoredBytes(data Range) int {
	return int(m.prior.StoredSizes[data.ChunkIndex])<<10 + 1<<9
}

// getDensity returns a range's weight per byte of transfer.
func (m *Manifest) getDensity(data Range) float32 {
	if m.prior == nil {
		return float32(data.Weight)
	}
	return float32(data.Weight) / float32(m.estimateStoredBytes(data)+chunkOverheadBytes)
}

// ListSmallState returns all ranges that have a weight, if their chunks fit maxStoredBytes. Otherwise it returns
// those of at least StateWeight, if they fit, and otherwise nil.
func (m *Manifest) ListSmallState(maxStoredBytes int) []Range {
	if m.prior == nil {
		return nil
	}
	for _, minWeight := range [...]uint8{1, StateWeight} {
		var ranges []Range
		storedBytes := 0
		for current := range m.listDataRanges() {
			if current.Weight >= minWeight {
				if ranges, storedBytes = append(ranges, current), storedBytes+m.estimateStoredBytes(current); storedBytes > maxStoredBytes {
					break
				}
			}
		}
		if storedBytes <= maxStoredBytes {
			return ranges
		}
	}
	return nil
}

// GetRangeStart returns the first page of the range that holds page.
func (r *Root) GetRangeStart(page Page) Page {
	page.Index -= page.Index % uint32(r.PagesPerChunk())
	return page
}

// FindRange returns the range that holds page.
func (m *Manifest) FindRange(page Page) Range {
	chunkIndex, found := m.FindChunk(page)
	if !found {
		return Range{Start: m.GetRangeStart(page), ChunkIndex: NoChunk}
	}
	return Range{Start: m.GetRangeStart(page), ChunkIndex: int32(chunkIndex), Weight: m.getWeight(chunkIndex)}
}

func (m *Manifest) getWeight(chunkIndex int) uint8 {
	if m.prior == nil {
		return defaultWeight
	}
	return m.prior.Weights[chunkIndex]
}

// ListNeighbours returns the data ranges of each aligned 64 KiB that has one of pages, in their order: those of at
// least StateWeight, and the others. Most pages that every invocation needs are beside one that a dry run needs.
func (m *Manifest) ListNeighbours(pages []Page) (state, code []Range) {
	const groupPages, maxRangeCount = 16, 2048
	isListed := map[Page]bool{}
	for _, page := range pages {
		page.Index -= page.Index % groupPages
		if isListed[page] {
			continue
		}
		isListed[page] = true
		for range groupPages / m.PagesPerChunk() {
			if current := m.FindRange(page); current.Weight >= StateWeight {
				state = append(state, current)
			} else if current.ChunkIndex != NoChunk {
				code = append(code, current)
			}
			page.Index += uint32(m.PagesPerChunk())
		}
	}
	return state[:min(len(state), maxRangeCount)], code[:min(len(code), maxRangeCount)]
}

// Rank orders the version's ranges by its prior, after those that start at the distinct pages of sample.
func (m *Manifest) Rank(sample []Page) Ranking {
	var ranking Ranking
	byDensity := map[float32][]Range{}
	isSampled := make(map[Page]bool, len(sample))
	for _, page := range sample {
		sampled := m.FindRange(page)
		sampled.Weight, isSampled[page] = sampledWeight, true
		ranking.Weighted = append(ranking.Weighted, sampled)
	}
	var previous Range
	for current := range m.listDataRanges() {
		if !isSampled[current.Start] {
			density := m.getDensity(current)
			byDensity[density] = append(byDensity[density], current)
		}
		if current.Start.Node == previous.Start.Node && min(current.Weight, previous.Weight) >= StateWeight {
			hole := Range{Start: previous.Start, ChunkIndex: NoChunk}
			// A sparse file can have any size.
			for len(ranking.Holes) < m.dataChunkCount {
				if hole.Start.Index += uint32(m.PagesPerChunk()); hole.Start == current.Start {
					break
				}
				ranking.Holes = append(ranking.Holes, hole)
			}
		}
		previous = current
	}
	delete(byDensity, 0)
	for _, density := range slices.Backward(slices.Sorted(maps.Keys(byDensity))) {
		ranking.Weighted = append(ranking.Weighted, byDensity[density]...)
	}
	return ranking
}

// listDataRanges yields the range of each data chunk, with its prior, in the order of the chunks.
func (m *Manifest) listDataRanges() iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for id := range m.nodes {
			for _, run := range m.nodes[id].extents {
				for index := range run.endRange - run.firstRange {
					chunkIndex := int(run.firstChunk + index)
					current := Range{Page{NodeID(id), (run.firstRange + index) << m.chunkHeight}, int32(chunkIndex), m.getWeight(chunkIndex)}
					if !yield(current) {
						return
					}
				}
			}
		}
	}
}

// ListWorthInstalling returns the weighted ranges, without those below minWeight if those below StateWeight are the majority,
// as an interpreter is in a small version. It then adds at most one hole for every four ranges.
func (r Ranking) ListWorthInstalling(minWeight uint8) []Range {
	const rangesPerHole = 4
	ranges := slices.DeleteFunc(slices.Clone(r.Weighted), func(current Range) bool { return current.Weight < StateWeight })
	holes := r.Holes[:min(len(r.Holes), len(ranges)/rangesPerHole)]
	if 2*len(ranges) >= len(r.Weighted) {
		minWeight = 0
	}
	return append(slices.DeleteFunc(slices.Clone(r.Weighted), func(current Range) bool { return current.Weight < minWeight }), holes...)
}

// ChooseProbes returns count of ranges, each of which ends an equal share of their total weight. The share of
// them that a cache holds estimates the share of faults that it would serve. A range may repeat. It
// returns nil if no range has a weight.
func ChooseProbes(ranges []Range, count int) (probes []Range) {
	totalWeight, weight := 0, 0
	for _, current := range ranges {
		totalWeight += int(current.Weight)
	}
	for _, current := range ranges {
		for weight += int(current.Weight); weight > 0 && (len(probes)+1)*totalWeight <= weight*count; {
			probes = append(probes, current)
		}
	}
	return probes
}
