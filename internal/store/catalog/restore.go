package catalog

import "github.com/burst-runtime/burst/internal/store/kv"

// AmendRestored changes a catalog restored from a backup so that its first leader writes every function
// into the shards again. It also ends the intents, whose chunks the backup lacks.
func AmendRestored(store kv.ReadWriter) error {
	s := newState()
	if err := s.Load(store); err != nil {
		return err
	}
	for name, function := range s.functions.rows {
		function.PropagatedSequence = 0
		s.functions.set(store, name, function)
	}
	for id := range s.intents.rows {
		s.intents.delete(store, id)
	}
	return nil
}
