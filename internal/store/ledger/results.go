package ledger

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// bucketsPerRetention trades disk for reads: a result stays for up to 1 + 1/n retention times, and
// a new invocation ID is looked up in up to n + 1 buckets.
const bucketsPerRetention = 2

// FindResult returns an invocation's result, or nil if it has none. A large result has a body
// reference, and has its body too unless that is stored in parts. FindResult panics on a value that
// does not decode, because treating that as absent would run the invocation again.
func (l *Ledger) FindResult(state kv.Getter, key Key) *wire.LedgerResult {
	for _, bucket := range slices.Backward(l.getBuckets()) {
		if !bucket.HasResults {
			continue
		}
		if value, found := state.Get(encodeResultKey(bucket.Id, key)); found {
			result := &wire.LedgerResult{}
			if err := proto.Unmarshal(value, result); err != nil {
				panic(fmt.Sprintf("ledger: decode result of %+v: %v", key, err))
			}
			addBodyReference(result, bucket.Id)
			return result
		}
	}
	return nil
}

// HasResults reports whether AdvanceTime has anything to expire.
func (l *Ledger) HasResults() bool {
	return slices.ContainsFunc(l.getBuckets(), (*wire.LedgerMetadata_Bucket).GetHasResults)
}

// GetExpiryWatermark returns a time before which every deleted result was saved, under whichever retention it has expired.
func (l *Ledger) GetExpiryWatermark(nowUnixNs int64) (unixNs int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if oldest := l.metadata.Buckets[0]; oldest.Id > 0 && l.metadata.ExpiryWatermarkUnixNs == 0 {
		// A release before cluster version 5 has deleted the previous bucket, which was closed when this one was opened.
		return nowUnixNs - oldest.AgeNs
	}
	return l.metadata.ExpiryWatermarkUnixNs
}

func (l *Ledger) getBuckets() []*wire.LedgerMetadata_Bucket {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.metadata.Buckets
}

// CountResultBytes returns the size of the keys and values of the results that were saved with UseParts.
func (l *Ledger) CountResultBytes() (byteCount int64) {
	for _, bucket := range l.getBuckets() {
		byteCount += bucket.ByteCount
	}
	return byteCount
}

// bucketWriter adds records to a bucket, and counts their bytes.
type bucketWriter struct {
	state      kv.ReadWriter
	bucketID   uint64
	byteCount  int
	rootPeriod int64
}

func (w *bucketWriter) set(key, value []byte) {
	w.state.Set(key, value)
	w.byteCount += len(key) + len(value)
}

// updateBucket adds what w has written to the metadata. It copies only what it changes, because it runs for each result.
func (l *Ledger) updateBucket(w *bucketWriter) {
	buckets := slices.Clone(l.metadata.Buckets)
	index := w.bucketID - buckets[0].Id
	buckets[index] = &wire.LedgerMetadata_Bucket{
		Id: w.bucketID, AgeNs: buckets[index].AgeNs, HasResults: true, ByteCount: buckets[index].ByteCount + int64(w.byteCount),
		MaxRootPeriod: max(buckets[index].MaxRootPeriod, w.rootPeriod),
	}
	l.saveMetadata(w.state, &wire.LedgerMetadata{
		FormatVersion: l.metadata.FormatVersion, Buckets: buckets,
		ExpiryWatermarkUnixNs: l.metadata.ExpiryWatermarkUnixNs, MaxExpiredRootPeriod: l.metadata.MaxExpiredRootPeriod, SyncedLossTerm: l.metadata.SyncedLossTerm,
	})
}

// applyAdvanceTime ages every bucket, deletes the closed ones that have reached the retention time,
// and closes the open one when it has covered its share of that time.
func (l *Ledger) applyAdvanceTime(state kv.ReadWriter, advance *wire.LedgerCommand_AdvanceTime) {
	metadata := proto.CloneOf(l.metadata)
	for _, bucket := range metadata.Buckets {
		bucket.AgeNs += advance.ElapsedNs
	}
	for len(metadata.Buckets) > 1 && metadata.Buckets[0].AgeNs >= advance.RetentionNs {
		id := metadata.Buckets[0].Id
		state.DeleteBucket(id)
		l.deleteUsages(state, id)
		metadata.MaxExpiredRootPeriod = max(metadata.MaxExpiredRootPeriod, metadata.Buckets[0].MaxRootPeriod)
		if advance.NowUnixNs != 0 {
			metadata.ExpiryWatermarkUnixNs = advance.NowUnixNs - metadata.Buckets[0].AgeNs
		}
		metadata.Buckets = metadata.Buckets[1:]
	}
	if open := metadata.Buckets[len(metadata.Buckets)-1]; open.AgeNs >= advance.RetentionNs/bucketsPerRetention {
		open.AgeNs = 0
		metadata.Buckets = append(metadata.Buckets, &wire.LedgerMetadata_Bucket{Id: open.Id + 1})
	}
	l.saveMetadata(state, metadata)
}

func (l *Ledger) saveMetadata(state kv.ReadWriter, metadata *wire.LedgerMetadata) {
	state.Set([]byte{tableMetadata}, encodeMessage(metadata))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.metadata = metadata
}
