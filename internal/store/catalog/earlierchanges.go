package catalog

import (
	"context"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// In cluster versions 2 and 3, all change IDs share one limit, and only those of scoped tokens have an owner. One replica may have applied
// a command of that time before an upgrade and another may apply it after, so it must write the same bytes as it did then.

func (s *state) beginChange(store kv.ReadWriter, tokenID uint64) outcome {
	s.counters.LastChangeId++
	expiredID := s.getLastExpiredChangeID()
	if saved := s.changes.rows[expiredID]; saved != nil {
		for _, subject := range saved.FencedSubjects {
			if s.fences[subject] == expiredID {
				delete(s.fences, subject)
			}
		}
		s.changes.delete(store, expiredID)
	}
	if s.changeOwners.rows[expiredID] != nil {
		s.changeOwners.delete(store, expiredID)
	}
	if tokenID != 0 {
		s.changeOwners.set(store, s.counters.LastChangeId, &wire.Change{TokenId: tokenID})
	}
	return outcome{changeID: s.counters.LastChangeId}
}

func (s *state) getLastExpiredChangeID() uint64 {
	return s.counters.LastChangeId - min(s.counters.LastChangeId, retainedChangeCount)
}

// adoptEarlierChanges gives every ID that has not expired an owner, so that it stays valid under the present rules.
func (s *state) adoptEarlierChanges(store kv.ReadWriter) {
	for id := s.getLastExpiredChangeID() + 1; id <= s.counters.LastChangeId; id++ {
		if s.changeOwners.rows[id] == nil {
			s.changeOwners.set(store, id, &wire.Change{})
		}
	}
	s.counters.HasIssuedChange = true
	s.indexChanges()
}

// endEarlierRules precedes a try with an ID from before the upgrade, which would otherwise escape checkCallees.
func (s *Service) endEarlierRules(ctx context.Context) (err error) {
	s.state.mu.RLock()
	hasIssuedChange := s.state.counters.HasIssuedChange
	s.state.mu.RUnlock()
	if !hasIssuedChange {
		_, err = s.issueChangeID(ctx, &wire.Change{})
	}
	return err
}
