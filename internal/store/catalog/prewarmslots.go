package catalog

import (
	"cmp"
	"time"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// prewarmNotice is how long before its time a scheduled request asks for slots. It lets an autoscaler start machines.
const prewarmNotice = 30 * time.Minute

// holdPrewarm remembers a request that has run, so that its slots are still asked for when the sale opens.
func (s *state) holdPrewarm(store kv.ReadWriter, command *wire.CatalogCommand, request *wire.PrewarmRequest) {
	if command.Version != 0 {
		s.heldPrewarms.set(store, request.Function,
			&wire.PrewarmRequest{Concurrency: request.Concurrency, AtUnixMs: max(request.AtUnixMs, command.UnixMs), HoldMs: request.HoldMs})
	}
}

// listPrewarmSlotsLocked returns, by function, the sandboxes that are held or will be within prewarmNotice.
func (s *state) listPrewarmSlotsLocked(now time.Time) map[string]uint32 {
	slots := map[string]uint32{}
	for _, rows := range []map[string]*wire.PrewarmRequest{s.prewarms.rows, s.heldPrewarms.rows} {
		for function, request := range rows {
			version, err := s.getVersionLocked(&wire.VersionKey{Function: function})
			if at := time.UnixMilli(request.AtUnixMs); err == nil && at.Sub(now) <= prewarmNotice && now.Sub(at) < time.Duration(request.HoldMs)*time.Millisecond {
				slots[function] = max(slots[function], min(request.Concurrency, cmp.Or(version.GetConfig().GetMaxConcurrency(), request.Concurrency)))
			}
		}
	}
	return slots
}
