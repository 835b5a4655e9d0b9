package wire

import "cmp"

// CompareSummaries orders by arrival, newest first, and then by ID.
func CompareSummaries(a, b *InvocationSummary) int {
	return cmp.Or(cmp.Compare(b.ArrivalUnixNs, a.ArrivalUnixNs), cmp.Compare(a.InvocationId, b.InvocationId))
}
