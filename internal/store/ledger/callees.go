package ledger

import (
	"bytes"
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// ListCallees returns the functions that a chain of calls from function can reach through current versions.
func (l *Ledger) ListCallees(function string) []string {
	return listReachable(function, func(caller string) []string { return l.getStoredVersion(caller).GetConfig().GetAllowInvoke() })
}

// IsRecursive reports whether a chain of calls can lead back to function, also through canaries and aliases.
func (l *Ledger) IsRecursive(function string) bool {
	return slices.Contains(listReachable(function, l.listRoutedCallees), function)
}

func listReachable(function string, listDirectCallees func(caller string) []string) []string {
	callees := slices.Clone(listDirectCallees(function))
	for index := 0; index < len(callees); index++ {
		for _, callee := range listDirectCallees(callees[index]) {
			if !slices.Contains(callees, callee) {
				callees = append(callees, callee)
			}
		}
	}
	return callees
}

// listRoutedCallees returns the functions that the current version, the canary or an alias of function may call.
func (l *Ledger) listRoutedCallees(function string) []string {
	l.mu.RLock()
	entry := l.functions[function]
	l.mu.RUnlock()
	if entry.GetDeleted() {
		return nil
	}
	callees := slices.Clip(entry.GetVersion().GetConfig().GetAllowInvoke())
	for _, version := range entry.GetRouting().GetVersions() {
		for _, callee := range version.GetConfig().GetAllowInvoke() {
			if !slices.Contains(callees, callee) && isRouted(entry.Routing, version) {
				callees = append(callees, callee)
			}
		}
	}
	return callees
}

func isRouted(routing *wire.FunctionRouting, version *wire.Version) bool {
	for _, manifest := range routing.Aliases {
		if bytes.Equal(manifest, version.Manifest) {
			return true
		}
	}
	return bytes.Equal(routing.Canary.GetManifest(), version.Manifest)
}
