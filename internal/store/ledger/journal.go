package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// The journal of an unfinished caller has one key for each entry, and its indexes have no gaps. It ends with the record,
// unless that is a failed try of a call, whose next try follows it. It then becomes one value in the result's bucket.

func encodeJournalKey(key Key, index uint32) []byte {
	return binary.BigEndian.AppendUint32(encodeInvocationKey(tableJournals, key), index)
}

// encodeFailedJournalKey continues the bucket's prefix with four partMarker bytes, which start no failed event's key.
func encodeFailedJournalKey(bucketID uint64, key Key, nonce uint64) []byte {
	prefix := append(appendBucketPrefix(nil, bucketID), partMarker, partMarker, partMarker, partMarker)
	return binary.BigEndian.AppendUint64(appendInvocation(prefix, key), nonce)
}

// applyAppendJournal changes nothing unless the run is current, and its entries agree with the stored ones and leave no gap.
func (l *Ledger) applyAppendJournal(state kv.ReadWriter, request *wire.AppendJournalRequest) (isAppended bool) {
	key := GetRunKey(request.Run)
	record := l.records[key]
	if record.GetSlot() == nil || record.Assignment != request.Run.Assignment || record.Slot.ReservationId != request.ReservationId {
		return false
	}
	if request.FirstIndex > 0 {
		if _, found := state.Get(encodeJournalKey(key, request.FirstIndex-1)); !found {
			return false
		}
	}
	for offset, entry := range request.Entries {
		entryKey, encoded := encodeJournalKey(key, request.FirstIndex+uint32(offset)), encodeMessage(entry)
		if stored, found := state.Get(entryKey); !found {
			state.Set(entryKey, encoded)
		} else if !bytes.Equal(stored, encoded) {
			return false
		}
	}
	return true
}

// readJournalEntries panics on a value that does not decode, because a shorter journal would let a call run under another key.
func readJournalEntries(state kv.Getter, key Key) *wire.Journal {
	journal := &wire.Journal{}
	for {
		value, found := state.Get(encodeJournalKey(key, uint32(len(journal.Entries))))
		if !found {
			return journal
		}
		entry := &wire.JournalEntry{}
		if err := proto.Unmarshal(value, entry); err != nil {
			panic(fmt.Sprintf("ledger: decode journal entry %d of %+v: %v", len(journal.Entries), key, err))
		}
		journal.Entries = append(journal.Entries, entry)
	}
}

// closeJournal must precede the writes of the result, whose readers may start the next try. It reads nothing
// for a function that can make no calls.
func (w *bucketWriter) closeJournal(record *wire.LedgerRecord, result *wire.Result) {
	if len(record.Version.GetConfig().GetAllowInvoke()) == 0 {
		return
	}
	key := GetRecordKey(record)
	journal := readJournalEntries(w.state, key)
	for index := range journal.Entries {
		w.state.Delete(encodeJournalKey(key, uint32(index)))
	}
	if len(journal.Entries) > 0 && result.GetFunctionError() != "" && !record.IsAsync && record.CallContext.GetRequestId() != "" {
		w.set(encodeFailedJournalKey(w.bucketID, key, record.CallContext.Nonce), encodeMessage(journal))
	}
}

// ReadJournal returns an empty journal unless the invocation with nonce is unfinished, or is a failed try of a call.
func (l *Ledger) ReadJournal(state kv.Getter, key Key, nonce uint64) (*wire.Journal, error) {
	journal := &wire.Journal{}
	for _, bucket := range l.getBuckets() {
		if value, found := state.Get(encodeFailedJournalKey(bucket.Id, key, nonce)); found {
			return journal, proto.Unmarshal(value, journal)
		}
	}
	l.mu.RLock()
	record := l.records[key]
	l.mu.RUnlock()
	if record.GetCallContext().GetNonce() == nonce {
		journal = readJournalEntries(state, key)
	}
	return journal, nil
}
