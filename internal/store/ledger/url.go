package ledger

import "github.com/burst-runtime/burst/internal/wire"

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
