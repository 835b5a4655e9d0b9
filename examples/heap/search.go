package heap

import (
	"cmp"
	"slices"
)

// A search reads every record that its key's term matches, and answers with the cheapest.
const (
	recordsPerTerm               = 2000
	minMatchCount, maxMatchCount = 1000, 10_000
	searchResultCount            = 10
	tradeEntryCount              = 4
)

// SearchNames lists the shapes whose handlers search. The others look up a few records.
var SearchNames = []string{"catalog", "reviews", "trades"}

func (r records) countTerms() uint64 { return uint64(max(1, r.count/recordsPerTerm)) }

// listMatches scatters a term's records with a quadratic sequence, which has no stride that a prefetcher could follow.
func (r records) listMatches(term uint64) []int {
	firstIndex := r.selectIndex(term, 0)
	indexes := make([]int, minMatchCount+r.selectIndex(term, 1)%(maxMatchCount-minMatchCount+1))
	for step := range indexes {
		indexes[step] = (firstIndex + step*(1_000_003+7919*step)) % r.count
	}
	return indexes
}

// selectCheapestMatches keeps only the best so far, because a checker calls it for every answer.
func selectCheapestMatches(r records, key uint64) (cheapest []int) {
	compare := func(a, b int) int { return cmp.Or(computeCents(a)-computeCents(b), a-b) }
	for _, index := range r.listMatches(key % r.countTerms()) {
		if len(cheapest) < searchResultCount || compare(index, cheapest[searchResultCount-1]) < 0 {
			position, _ := slices.BinarySearchFunc(cheapest, index, compare)
			cheapest = slices.Insert(cheapest, position, index)[:min(len(cheapest)+1, searchResultCount)]
		}
	}
	return cheapest
}
