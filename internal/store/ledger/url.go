package ledger

import (
	"slices"

	"github.com/burst-runtime/burst/internal/wire"
)

// AdmitsCaller reports whether version, which may be nil, serves a caller of the given kind.
func AdmitsCaller(version *wire.Version, kind wire.CallerKind) bool {
	url := version.GetConfig().GetUrl()
	switch kind {
	case wire.CallerKind_CALLER_KIND_ANONYMOUS_URL:
		return url.GetIsPublic()
	case wire.CallerKind_CALLER_KIND_AUTHENTICATED_URL:
		return url != nil
	default:
		return version != nil
	}
}

// ListPublicFunctions returns the sorted names of the functions that have a public URL.
func (l *Ledger) ListPublicFunctions() (functions []string) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for function, entry := range l.functions {
		if !entry.Deleted && AdmitsCaller(entry.Version, wire.CallerKind_CALLER_KIND_ANONYMOUS_URL) {
			functions = append(functions, function)
		}
	}
	slices.Sort(functions)
	return functions
}
