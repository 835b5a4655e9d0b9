// Package fence lets the shards stand in for a catalog that does not answer.
//
// The catalog grants two things for a few seconds at a time: a member's lease, and a gateway's use of its list of scoped tokens. A
// majority of the shards may extend either. Before the catalog withdraws one, by ending the epoch of a host that may be
// alive or by acknowledging a change of tokens, it commits a fence in half of the shards and waits for their extensions to expire.
// Every majority includes one of those, so nothing is extended afterwards.
//
// A fence only rises, whatever the order in which a shard receives them, so a delayed request or a deposed catalog leader undoes none.
package fence

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

func isFenced(fence *wire.Fence, epoch uint64) bool {
	_, isLive := slices.BinarySearch(fence.GetLiveEpochs(), epoch)
	return epoch <= fence.GetLastEpoch() && !isLive
}

// Merge returns the fence of everything that either argument withdraws. Both may be nil.
func Merge(first, second *wire.Fence) *wire.Fence {
	epochs := slices.Concat(first.GetLiveEpochs(), second.GetLiveEpochs())
	slices.Sort(epochs)
	return &wire.Fence{
		LastEpoch: max(first.GetLastEpoch(), second.GetLastEpoch()), TokenRevision: max(first.GetTokenRevision(), second.GetTokenRevision()),
		LiveEpochs: slices.DeleteFunc(slices.Compact(epochs), func(epoch uint64) bool { return isFenced(first, epoch) || isFenced(second, epoch) }),
	}
}
