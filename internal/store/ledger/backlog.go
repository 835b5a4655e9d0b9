package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// The backlog holds the queued invocations, in a table that takes no memory. Its records have no version. One leaves
// by Promote, which makes it an ordinary record, or by a Complete. Demote takes one back.
//
// A function's backlog is divided into partitions by class and epoch, and each is indexed by due time. Starting
// a new epoch cancels any number of records in one command: they can no longer be promoted, and the leader saves their errors.

// The second byte of a key in kv.DiskTable.
const (
	backlogRecords byte = 'u' // invocation -> LedgerRecord
	backlogEvents  byte = 'e' // invocation -> event
	backlogIndex   byte = 'd' // function, epoch, class, due time, invocation ID -> arrival time
)

// Partition names the records of one function, class and epoch.
type Partition struct {
	Function string
	Class    wire.BacklogClass
	Epoch    uint64
}

// BacklogItem is an entry of a partition's index. The zero value precedes all.
type BacklogItem struct {
	DueUnixNs    int64
	InvocationID string
}

// CompareItems is the order of a partition's index.
func CompareItems(a, b BacklogItem) int {
	return cmp.Or(cmp.Compare(a.DueUnixNs, b.DueUnixNs), cmp.Compare(a.InvocationID, b.InvocationID))
}

// IsInBacklog is false for a nil record.
func IsInBacklog(record *wire.LedgerRecord) bool {
	return record.GetState() == wire.RecordState_RECORD_STATE_IN_BACKLOG
}

// LocateRecord returns the position of a record in the backlog.
func LocateRecord(record *wire.LedgerRecord) (Partition, BacklogItem) {
	position := record.BacklogPosition
	return Partition{record.Function, position.Class, position.Epoch}, BacklogItem{position.DueUnixNs, record.InvocationId}
}

func encodeBacklogKey(table byte, key Key) []byte {
	return appendInvocation(append(allocateKey(key), kv.DiskTable, table), key)
}

func (p Partition) encodePrefix() []byte {
	return append(binary.BigEndian.AppendUint64(encodeBacklogKey(backlogIndex, Key{Function: p.Function}), p.Epoch), byte(p.Class))
}

func encodeIndexKey(partition Partition, item BacklogItem) []byte {
	return append(binary.BigEndian.AppendUint64(partition.encodePrefix(), uint64(item.DueUnixNs)), item.InvocationID...)
}

// scanPartition visits the items that follow after, with their arrival times.
func scanPartition(state kv.Reader, partition Partition, after BacklogItem, visit func(item BacklogItem, arrivalUnixNs int64) bool) {
	prefix := partition.encodePrefix()
	// No due time is negative.
	state.Scan(append(encodeIndexKey(partition, after), 0), append(prefix, 0x80), func(key, value []byte) bool {
		position := key[len(prefix):]
		return visit(BacklogItem{int64(binary.BigEndian.Uint64(position)), string(position[8:])}, int64(binary.BigEndian.Uint64(value)))
	})
}

// ListBacklogItems returns the first maxCount items of a partition that follow after.
func ListBacklogItems(state kv.Reader, partition Partition, after BacklogItem, maxCount int) (items []BacklogItem) {
	scanPartition(state, partition, after, func(item BacklogItem, _ int64) bool {
		items = append(items, item)
		return len(items) < maxCount
	})
	return items
}

// listBacklogSummaries returns at least the first request.Limit matches. It reads the function's whole index.
func (l *Ledger) listBacklogSummaries(state kv.Reader, request *wire.ListInvocationsRequest) (summaries []*wire.InvocationSummary) {
	if request.OnlyFailed {
		return nil
	}
	for _, partition := range l.ListPartitions(request.Function) {
		scanPartition(state, partition, BacklogItem{}, func(item BacklogItem, arrivalUnixNs int64) bool {
			summary := &wire.InvocationSummary{InvocationId: item.InvocationID, ArrivalUnixNs: arrivalUnixNs, IsUnfinished: true}
			if arrivalUnixNs >= request.SinceUnixNs && (request.After == nil || wire.CompareSummaries(request.After, summary) < 0) {
				summaries = append(summaries, summary)
			}
			if len(summaries) > 2*int(request.Limit) {
				slices.SortFunc(summaries, wire.CompareSummaries)
				summaries = summaries[:request.Limit]
			}
			return true
		})
	}
	return summaries
}

// GetBacklogAccount returns nil for a function that has had no backlog, schedule or cancellation.
func (l *Ledger) GetBacklogAccount(function string) *wire.BacklogAccount {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.backlogs[function]
}

// ListBacklogFunctions returns the sorted names of the functions that have an account.
func (l *Ledger) ListBacklogFunctions() []string {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Sorted(maps.Keys(l.backlogs))
}

// ListPartitions returns the partitions of a function that have records.
func (l *Ledger) ListPartitions(function string) (partitions []Partition) {
	for _, counted := range l.GetBacklogAccount(function).GetPartitions() {
		partitions = append(partitions, Partition{function, counted.Class, counted.Epoch})
	}
	return partitions
}

// MeasureBacklog returns the size of a function's records that are not cancelled, of one class or, with class zero, of all.
func (l *Ledger) MeasureBacklog(function string, class wire.BacklogClass) (recordCount, byteCount int64) {
	account := l.GetBacklogAccount(function)
	for _, counted := range account.GetPartitions() {
		if counted.Epoch == account.Epoch && (class == wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED || class == counted.Class) {
			recordCount, byteCount = recordCount+counted.RecordCount, byteCount+counted.ByteCount
		}
	}
	return recordCount, byteCount
}

// CountBacklogBytes returns the size of all records of the backlog, the cancelled ones included.
func (l *Ledger) CountBacklogBytes() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.backlogBytes
}

// AddBacklogBytes adds each function's part of CountBacklogBytes to byteCounts.
func (l *Ledger) AddBacklogBytes(byteCounts map[string]int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for function, account := range l.backlogs {
		if byteCount := sumAccountBytes(account); byteCount > 0 {
			byteCounts[function] += byteCount
		}
	}
}

func sumAccountBytes(account *wire.BacklogAccount) (byteCount int64) {
	for _, counted := range account.GetPartitions() {
		byteCount += counted.ByteCount
	}
	return byteCount
}

// setBacklogAccount requires mu, unless the ledger is not shared yet.
func (l *Ledger) setBacklogAccount(function string, account *wire.BacklogAccount) {
	l.backlogBytes += sumAccountBytes(account) - sumAccountBytes(l.backlogs[function])
	l.backlogs[function] = account
}

// recordOverheadBytes stands for the fixed fields of a record, and for its keys.
const recordOverheadBytes = 256

// countBacklogBytes returns what a record counts against the quota. It is part of the stored format.
func countBacklogBytes(record *wire.LedgerRecord, eventBytes int) int64 {
	return int64(recordOverheadBytes + eventBytes + len(record.InvocationId) + len(record.ClientContext) + len(record.TraceId))
}

// FitsQuota is true for the first record, which may be larger than one shard's share of the quota.
func (l *Ledger) FitsQuota(record *wire.LedgerRecord, eventBytes int, quotaBytes int64) bool {
	_, byteCount := l.MeasureBacklog(record.Function, wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED)
	return byteCount == 0 || l.MeasureBacklogWith(record, eventBytes) <= quotaBytes
}

// MeasureBacklogWith returns the size that the backlog of record's function would have with record.
func (l *Ledger) MeasureBacklogWith(record *wire.LedgerRecord, eventBytes int) int64 {
	_, byteCount := l.MeasureBacklog(record.Function, wire.BacklogClass_BACKLOG_CLASS_UNSPECIFIED)
	return byteCount + countBacklogBytes(record, eventBytes)
}

// FindBacklogRecord returns nil unless the invocation is in the backlog. It reads nothing for a function without a backlog.
// It panics on a value that does not decode, because treating that as absent would accept the ID again.
func (l *Ledger) FindBacklogRecord(state kv.Getter, key Key) *wire.LedgerRecord {
	if len(l.GetBacklogAccount(key.Function).GetPartitions()) == 0 {
		return nil
	}
	value, found := state.Get(encodeBacklogKey(backlogRecords, key))
	if !found {
		return nil
	}
	record := &wire.LedgerRecord{}
	if err := proto.Unmarshal(value, record); err != nil {
		panic(fmt.Sprintf("ledger: decode the queued record of %+v: %v", key, err))
	}
	return record
}

func (l *Ledger) updateBacklogAccount(state kv.ReadWriter, function string, update func(*wire.BacklogAccount)) {
	account := cmp.Or(proto.CloneOf(l.backlogs[function]), &wire.BacklogAccount{})
	update(account)
	state.Set(encodeFunctionKey(tableBacklogs, function), encodeMessage(account))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.setBacklogAccount(function, account)
}

// countBacklogRecord takes a sign of 1 or -1.
func (l *Ledger) countBacklogRecord(state kv.ReadWriter, record *wire.LedgerRecord, sign int64) {
	l.updateBacklogAccount(state, record.Function, func(account *wire.BacklogAccount) {
		position := record.BacklogPosition
		index := slices.IndexFunc(account.Partitions, func(counted *wire.BacklogAccount_Partition) bool {
			return counted.Class == position.Class && counted.Epoch == position.Epoch
		})
		if index < 0 {
			index, account.Partitions = len(account.Partitions), append(account.Partitions, &wire.BacklogAccount_Partition{Class: position.Class, Epoch: position.Epoch})
		}
		counted := account.Partitions[index]
		counted.ByteCount += sign * countBacklogBytes(record, int(record.EventBytes))
		if counted.RecordCount += sign; counted.RecordCount == 0 {
			account.Partitions = slices.Delete(account.Partitions, index, index+1)
		}
	})
}

// applyEnqueue records nothing if the function is unknown, does not serve the caller, or has no room.
func (l *Ledger) applyEnqueue(state kv.ReadWriter, enqueue *wire.LedgerCommand_Enqueue) Outcome {
	record := enqueue.Record
	key, position := GetRecordKey(record), record.BacklogPosition
	eventBytes := len(enqueue.Event) + int(record.EventPayload.GetByteCount())
	isAdmitted := l.selectStoredVersion(record, enqueue.CallerKind) != nil && l.FitsQuota(record, eventBytes, enqueue.QuotaBytes)
	if enqueue.Schedule != "" {
		isAdmitted = l.advanceScheduleCursor(state, key.Function, enqueue.Schedule, position.GetDueUnixNs())
	}
	if known := l.findInvocation(state, key); known.isKnown() || !isAdmitted {
		return known
	}
	record.State, record.EventBytes = wire.RecordState_RECORD_STATE_IN_BACKLOG, uint32(eventBytes)
	position.Epoch, position.DueUnixNs = l.backlogs[key.Function].GetEpoch(), max(0, position.DueUnixNs)
	keepEventPayload(state, record)
	l.saveInBacklog(state, record, enqueue.Event)
	return Outcome{Record: record}
}

func (l *Ledger) saveInBacklog(state kv.ReadWriter, record *wire.LedgerRecord, event []byte) {
	state.Set(encodeBacklogKey(backlogEvents, GetRecordKey(record)), event)
	state.Set(encodeBacklogKey(backlogRecords, GetRecordKey(record)), encodeMessage(record))
	state.Set(encodeIndexKey(LocateRecord(record)), binary.BigEndian.AppendUint64(nil, uint64(record.ArrivalUnixNs)))
	l.countBacklogRecord(state, record, 1)
}

// applyPromote leaves the record in the backlog if it is cancelled, paused or without a version for its caller, or if the leader took no permit for the present cap.
func (l *Ledger) applyPromote(state kv.ReadWriter, promote *wire.LedgerCommand_Promote) Outcome {
	key := GetRunKey(promote.Run)
	current := l.findInvocation(state, key)
	if !IsInBacklog(current.Record) {
		return current
	}
	record, version := current.Record, l.selectStoredVersion(current.Record, current.Record.CallerKind)
	if version == nil || record.BacklogPosition.Epoch != l.backlogs[key.Function].Epoch || l.IsPaused(key.Function) || !l.isWithinCap(key.Function, promote.MaxConcurrency) {
		return current
	}
	if record.DemotionCount == 0 {
		record.Assignment = 0
	}
	record.Version, record.Assignment, record.Attempt = version, record.Assignment+1, 1
	record.State, record.Slot, record.PromotionUnixNs = wire.RecordState_RECORD_STATE_ASSIGNED, promote.Slot, promote.NowUnixNs
	event, _ := state.Get(encodeBacklogKey(backlogEvents, key)) // Every record has one.
	state.Set(encodeInvocationKey(tableEvents, key), event)
	l.saveRecord(state, key, record)
	l.deleteFromBacklog(state, record)
	if len(event) > wire.SmallPayloadBytes {
		event = nil
	}
	return Outcome{Record: record, Event: event}
}

// applyDemote keeps the record's epoch, so a cancellation of the backlog since its promotion covers it. Its assignment goes on
// counting, so that no late command names a later one.
func (l *Ledger) applyDemote(state kv.ReadWriter, demote *wire.LedgerCommand_Demote) Outcome {
	key := GetRunKey(demote.Run)
	current := l.findInvocation(state, key)
	if current.Record.GetSlot() == nil || current.Record.BacklogPosition == nil || current.Record.Assignment != demote.Run.Assignment {
		return current
	}
	record := proto.CloneOf(current.Record)
	record.Version, record.Assignment, record.Attempt, record.DemotionCount = nil, record.Assignment+1, 0, record.DemotionCount+1
	record.State, record.Slot, record.PromotionUnixNs = wire.RecordState_RECORD_STATE_IN_BACKLOG, nil, 0
	event, _ := ReadEvent(state, key) // Every record has one.
	l.saveInBacklog(state, record, event)
	l.deleteRecord(state, key)
	return Outcome{Record: record}
}

// deleteFromBacklog must follow the write of the record or the result, so that a concurrent reader finds one of them.
func (l *Ledger) deleteFromBacklog(state kv.ReadWriter, record *wire.LedgerRecord) {
	state.Delete(encodeBacklogKey(backlogRecords, GetRecordKey(record)))
	state.Delete(encodeBacklogKey(backlogEvents, GetRecordKey(record)))
	state.Delete(encodeIndexKey(LocateRecord(record)))
	l.countBacklogRecord(state, record, -1)
}
