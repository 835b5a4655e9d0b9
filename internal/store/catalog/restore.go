package catalog

import "github.com/burst-runtime/burst/internal/store/kv"

// RepeatPropagation changes a catalog restored from a backup so that its first leader writes every
// function into the shards again.
func RepeatPropagation(store kv.ReadWriter) error {
	s := newState()
	if err := s.Load(store); err != nil {
		return err
	}
	for name, function := range s.functions.rows {
		function.PropagatedSequence = 0
		s.functions.set(store, name, function)
	}
	return nil
}
