package ledger

import (
	"bytes"
	"encoding/hex"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/store/settinglimits"
	"github.com/burst-runtime/burst/internal/wire"
)

// SelectVersion returns the version that record would get now, or nil if its function has none for its qualifier and caller.
func (l *Ledger) SelectVersion(record *wire.LedgerRecord, kind wire.CallerKind) *wire.Version {
	return settinglimits.ShortenVersion(l.selectStoredVersion(record, kind))
}

func (l *Ledger) selectStoredVersion(record *wire.LedgerRecord, kind wire.CallerKind) *wire.Version {
	l.mu.RLock()
	entry := l.functions[record.Function]
	l.mu.RUnlock()
	if entry.GetDeleted() || !AdmitsCaller(entry.GetVersion(), kind) {
		return nil
	}
	if record.Qualifier == "" {
		if canary := entry.Routing.GetCanary(); canary != nil && isInCanary(canary, record.InvocationId) {
			return findVersion(entry, canary.Manifest)
		}
		return entry.Version
	}
	manifest, isAlias := entry.Routing.GetAliases()[record.Qualifier]
	// Every response names its version, so anybody could otherwise go on running code that a deploy has replaced.
	if !isAlias && kind != wire.CallerKind_CALLER_KIND_ANONYMOUS_URL {
		manifest, _ = hex.DecodeString(record.Qualifier) // What does not decode matches no version.
	}
	if version := findVersion(entry, manifest); AdmitsCaller(version, kind) {
		return version
	}
	return nil
}

// isInCanary keeps an ID in the canary when its share grows. The hash is part of the meaning of a command.
func isInCanary(canary *wire.Canary, invocationID string) bool {
	return xxhash.Sum64String(string(canary.Manifest)+invocationID)%api.TotalBasisPoints < uint64(canary.BasisPoints)
}

func findVersion(entry *wire.SetFunctionRequest, manifest []byte) *wire.Version {
	if bytes.Equal(entry.Version.Manifest, manifest) {
		return entry.Version
	}
	versions := entry.Routing.GetVersions()
	if index := slices.IndexFunc(versions, func(version *wire.Version) bool { return bytes.Equal(version.Manifest, manifest) }); index >= 0 {
		return versions[index]
	}
	return nil
}

// IsPaused reports whether the function's records may get no slot.
func (l *Ledger) IsPaused(function string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.functions[function].GetRouting().GetIsPaused()
}

// isWithinCap reports whether an invocation that was admitted under admittedCap has the permit that it needs now.
func (l *Ledger) isWithinCap(function string, admittedCap uint32) bool {
	limit := l.getStoredVersion(function).GetConfig().GetMaxConcurrency()
	return limit == 0 || limit == admittedCap
}
