package ledger

import (
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/settinglimits"
	"github.com/burst-runtime/burst/internal/wire"
)

// The function table is the shard's copy of the catalog's functions. Each entry is a function's whole state, so a
// shard that gets only the last of several changes has the effect of all.

// GetVersion returns a function's current version, or nil if it is unknown or deleted.
func (l *Ledger) GetVersion(function string) *wire.Version {
	return settinglimits.ShortenVersion(l.getStoredVersion(function))
}

func (l *Ledger) getStoredVersion(function string) *wire.Version {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if entry := l.functions[function]; !entry.GetDeleted() {
		return entry.GetVersion()
	}
	return nil
}

// applySetFunction keeps a deletion as an entry, so that a delayed older version stays superseded.
func (l *Ledger) applySetFunction(state kv.ReadWriter, commandVersion uint32, entry *wire.SetFunctionRequest) Outcome {
	function := entry.GetVersion().GetFunction()
	if current := l.functions[function]; current != nil && !isNewer(entry, current) {
		return Outcome{}
	}
	if len(l.functions) == 0 {
		l.saveMetadata(state, l.metadata)
	}
	cancelled := l.applyCancellations(state, commandVersion, entry)
	l.applyScheduleChange(state, entry)
	state.Set(encodeFunctionKey(tableFunctions, function), encodeMessage(entry))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.functions[function] = entry
	return Outcome{CancelledRecords: cancelled}
}

func isNewer(entry, current *wire.SetFunctionRequest) bool {
	if entry.Version.GetGeneration() != current.Version.GetGeneration() {
		return entry.Version.GetGeneration() > current.Version.GetGeneration()
	}
	if entry.Routing.GetSequence() != current.Routing.GetSequence() {
		return entry.Routing.GetSequence() > current.Routing.GetSequence()
	}
	return !current.Deleted && len(entry.Version.GetWorkingSets()) >= len(current.Version.GetWorkingSets())
}

// ListFunctionSequences returns the catalog's sequence of each function that is not deleted.
func (l *Ledger) ListFunctionSequences() map[string]uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	sequences := make(map[string]uint64, len(l.functions))
	for function, entry := range l.functions {
		if !entry.Deleted {
			sequences[function] = entry.Routing.GetSequence()
		}
	}
	return sequences
}

// GetSyncedLossTerm returns the first term of the last accepted loss after which the table was made equal to the catalog's.
func (l *Ledger) GetSyncedLossTerm() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.metadata.SyncedLossTerm
}

func (l *Ledger) setSyncedLossTerm(state kv.ReadWriter, lossTerm uint64) {
	metadata := proto.CloneOf(l.metadata)
	metadata.SyncedLossTerm = lossTerm
	l.saveMetadata(state, metadata)
}
