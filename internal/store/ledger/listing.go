package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// The listing index is in each result's bucket, so it expires with the result. Its key continues with two
// partMarker bytes, which start no part's key, the function with its length, whether the result is a
// failure, the inverted arrival time and the invocation ID. Its value is a wire.InvocationSummary without
// the fields that are in the key. Key order is thus the order of wire.CompareSummaries.
const arrivalKeyBytes = 8

func encodeListingPrefix(bucketID uint64, function string, isFailure bool) []byte {
	prefix := appendInvocation(append(appendBucketPrefix(nil, bucketID), partMarker, partMarker), Key{Function: function})
	if isFailure {
		return append(prefix, 'f')
	}
	return append(prefix, 's')
}

func appendListingPosition(prefix []byte, arrivalUnixNs int64, invocationID string) []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(math.MaxInt64-max(0, arrivalUnixNs))), invocationID...)
}

func (w *bucketWriter) addToListing(record *wire.LedgerRecord, complete *wire.LedgerCommand_Complete) {
	errorType := cmp.Or(complete.Result.GetFunctionError(), complete.Result.GetHttpError())
	key := appendListingPosition(encodeListingPrefix(w.bucketID, record.Function, errorType != ""), record.ArrivalUnixNs, record.InvocationId)
	w.set(key, encodeMessage(&wire.InvocationSummary{Manifest: record.Version.GetManifest(), FunctionError: errorType, FailureUnixNs: complete.FailureUnixNs}))
}

// ListInvocations returns the first request.Limit matches in the order of wire.CompareSummaries. It reads the
// function's unfinished records, and at most request.Limit successes and as many failures from each bucket.
// With OnlyFailed it also passes over the failures before request.SinceUnixNs, because an early arrival may have failed late.
func (l *Ledger) ListInvocations(state kv.Reader, request *wire.ListInvocationsRequest) ([]*wire.InvocationSummary, error) {
	// The records are read first, so an invocation that finishes meanwhile is found twice, and never missed.
	// The same holds for one that leaves the backlog or returns to it.
	beforeBacklog, err := listUnfinished(state, request)
	if err != nil {
		return nil, err
	}
	queued := l.listBacklogSummaries(state, request)
	unfinished, err := listUnfinished(state, request)
	if err != nil {
		return nil, err
	}
	var summaries []*wire.InvocationSummary
	for _, bucket := range l.getBuckets() {
		for _, isFailure := range []bool{true, false} {
			if isFailure || !request.OnlyFailed {
				finished, err := listFinished(state, encodeListingPrefix(bucket.Id, request.Function, isFailure), request)
				if err != nil {
					return nil, err
				}
				summaries = append(summaries, finished...)
			}
		}
	}
	summaries = slices.Concat(summaries, unfinished, queued, beforeBacklog)
	slices.SortStableFunc(summaries, wire.CompareSummaries)
	summaries = slices.CompactFunc(summaries, func(a, b *wire.InvocationSummary) bool { return wire.CompareSummaries(a, b) == 0 })
	return summaries[:min(len(summaries), int(request.Limit))], nil
}

func listUnfinished(state kv.Reader, request *wire.ListInvocationsRequest) (summaries []*wire.InvocationSummary, err error) {
	if request.OnlyFailed {
		return nil, nil
	}
	prefix := encodeInvocationKey(tableRecords, Key{Function: request.Function})
	// No ID starts with 0xff, which is not UTF-8.
	err = scanRange(state, prefix, append(slices.Clip(prefix), 0xff), func(_ []byte, record *wire.LedgerRecord) bool {
		summary := &wire.InvocationSummary{
			InvocationId: record.InvocationId, ArrivalUnixNs: record.ArrivalUnixNs, Manifest: record.Version.GetManifest(), IsUnfinished: true,
		}
		if record.ArrivalUnixNs >= request.SinceUnixNs && (request.After == nil || wire.CompareSummaries(request.After, summary) < 0) {
			summaries = append(summaries, summary)
		}
		return true
	})
	return summaries, err
}

func listFinished(state kv.Reader, prefix []byte, request *wire.ListInvocationsRequest) (summaries []*wire.InvocationSummary, err error) {
	earliestArrival := request.SinceUnixNs
	if request.OnlyFailed {
		earliestArrival = 0
	}
	start, end := prefix, appendListingPosition(prefix, earliestArrival, "\xff")
	if after := request.After; after != nil {
		if after.ArrivalUnixNs < earliestArrival {
			return nil, nil
		}
		start = appendListingPosition(prefix, after.ArrivalUnixNs, after.InvocationId+"\x00")
	}
	err = scanRange(state, start, end, func(key []byte, summary *wire.InvocationSummary) bool {
		position := key[len(prefix):]
		summary.ArrivalUnixNs = math.MaxInt64 - int64(binary.BigEndian.Uint64(position))
		if max(summary.ArrivalUnixNs, summary.FailureUnixNs) >= request.SinceUnixNs {
			summary.InvocationId = string(position[arrivalKeyBytes:])
			summaries = append(summaries, summary)
		}
		return len(summaries) < int(request.Limit)
	})
	return summaries, err
}
