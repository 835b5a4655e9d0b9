package ledger

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// bucketsPerRetention trades disk for reads: a result stays for up to 1 + 1/n retention times, and
// a new invocation ID is looked up in up to n + 1 buckets.
const bucketsPerRetention = 2

// FindResult returns an invocation's result, or nil if it has none. A large result has a body
// reference, and has its body too unless that is stored in parts. FindResult panics on a value that
// does not decode, because treating that as absent would run the invocation again.
func (l *Ledger) FindResult(state kv.Reader, key Key) *wire.LedgerResult {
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

// saveResult leaves result as FindResult would return it.
func (l *Ledger) saveResult(state kv.ReadWriter, key Key, result *wire.LedgerResult, useParts bool) {
	open := l.metadata.Buckets[len(l.metadata.Buckets)-1]
	if useParts {
		addBodyReference(result, open.Id)
		l.saveInParts(state, open.Id, key, result)
		return
	}
	if !open.HasResults {
		l.addToBucket(state, open.Id, 0)
	}
	state.Set(encodeResultKey(open.Id, key), encodeMessage(result))
	addBodyReference(result, open.Id)
}

// addToBucket copies only what it changes, because it runs twice for each result.
func (l *Ledger) addToBucket(state kv.ReadWriter, bucketID uint64, byteCount int) {
	buckets := slices.Clone(l.metadata.Buckets)
	index := bucketID - buckets[0].Id
	buckets[index] = &wire.LedgerMetadata_Bucket{
		Id: bucketID, AgeNs: buckets[index].AgeNs, HasResults: true, ByteCount: buckets[index].ByteCount + int64(byteCount),
	}
	l.saveMetadata(state, &wire.LedgerMetadata{FormatVersion: l.metadata.FormatVersion, Buckets: buckets})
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
		state.DeleteRange(appendBucketPrefix(nil, id), appendBucketPrefix(nil, id+1))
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
