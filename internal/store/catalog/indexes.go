package catalog

import (
	"maps"
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// changeIndexes follow from the tables of changes and tokens. Commands update them row by row, because Apply holds the
// state's lock, behind which the renewals of leases wait.
type changeIndexes struct {
	// changeIDs holds the keys of changeOwners in order, by the result of getOwner.
	changeIDs map[uint64][]uint64
	// keyedChangeIDs holds those with a request key.
	keyedChangeIDs map[requestKey]uint64
	// fences holds, by subject, the highest ID whose row in changes fences it.
	fences           map[string]uint64
	tokenIDsByDigest map[string]uint64
	// tokenCounts holds, by function, the number of tokens that name it.
	tokenCounts map[string]int
}

type requestKey struct {
	tokenID uint64
	key     string
}

func getRequestKey(change *wire.Change) requestKey {
	return requestKey{change.GetTokenId(), string(change.GetRequestKey())}
}

func newChangeIndexes() changeIndexes {
	return changeIndexes{map[uint64][]uint64{}, map[requestKey]uint64{}, map[string]uint64{}, map[string]uint64{}, map[string]int{}}
}

// indexChanges rebuilds the changeIndexes from the tables.
func (s *state) indexChanges() {
	s.changeIndexes = newChangeIndexes()
	for _, id := range slices.Sorted(maps.Keys(s.changeOwners.rows)) {
		s.indexChange(id)
	}
	for id, saved := range s.changes.rows {
		for _, subject := range saved.FencedSubjects {
			s.fences[subject] = max(s.fences[subject], id)
		}
	}
	for _, token := range s.tokens.rows {
		s.indexToken(token)
	}
}

// indexChange takes a key of changeOwners that is higher than the indexed ones.
func (s *state) indexChange(id uint64) {
	s.changeIDs[s.getOwner(id)] = append(s.changeIDs[s.getOwner(id)], id)
	if key := getRequestKey(s.changeOwners.rows[id]); key.key != "" {
		s.keyedChangeIDs[key] = id
	}
}

func (x *changeIndexes) indexToken(token *wire.Token) {
	x.tokenIDsByDigest[string(token.Digest)] = token.Id
	for _, function := range token.Functions {
		x.tokenCounts[function]++
	}
}

// unindexToken passes the change IDs of a revoked token to the administrator.
func (x *changeIndexes) unindexToken(token *wire.Token) {
	delete(x.tokenIDsByDigest, string(token.Digest))
	for _, function := range token.Functions {
		if x.tokenCounts[function]--; x.tokenCounts[function] == 0 {
			delete(x.tokenCounts, function)
		}
	}
	if ids := x.changeIDs[token.Id]; len(ids) > 0 {
		delete(x.changeIDs, token.Id)
		x.changeIDs[0] = mergeSorted(x.changeIDs[0], ids)
	}
}

// mergeSorted inserts added into sorted, and moves each element at most once.
func mergeSorted(sorted, added []uint64) []uint64 {
	end := len(sorted)
	sorted = append(sorted, added...)
	for index, id := range slices.Backward(added) {
		start, _ := slices.BinarySearch(sorted[:end], id)
		copy(sorted[start+index+1:], sorted[start:end])
		sorted[start+index], end = id, start
	}
	return sorted
}
