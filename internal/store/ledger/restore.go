package ledger

import (
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// AmendRestored changes a shard restored from a backup.
//
// The shards of a backup were copied at different times, so their unfinished invocations together can
// exceed a concurrency cap, and the permit accounts match none of them. The accounts are therefore emptied,
// and each capped invocation has to acquire a permit before it gets a slot again.
//
// A function loses its URL unless keepsURL is true for it. The catalog's copy would arrive only after
// the shard has begun to serve.
func AmendRestored(restored kv.Reader, state kv.ReadWriter, keepsURL func(function string) bool) error {
	l := New()
	if err := l.Load(restored); err != nil {
		return err
	}
	if l.metadata.SyncedLossTerm != 0 { // The restored shard's terms begin again.
		l.setSyncedLossTerm(state, 0)
	}
	for function := range l.accounts {
		state.Delete(encodeFunctionKey(tableAccounts, function))
	}
	for key, record := range l.records {
		if !HoldsPermit(record) || l.GetCap(record) == 0 && record.Version.GetConfig().GetMaxConcurrency() == 0 {
			continue
		}
		if record.Slot != nil {
			record.Slot = nil
			record.Assignment++
			record.Attempt++
		}
		record.State = wire.RecordState_RECORD_STATE_QUEUED
		l.saveRecord(state, key, record)
	}
	for function, entry := range l.functions {
		if entry.Version.GetConfig().GetUrl() != nil && !keepsURL(function) {
			entry.Version.Config.Url = nil
			state.Set(encodeFunctionKey(tableFunctions, function), encodeMessage(entry))
		}
	}
	return nil
}
