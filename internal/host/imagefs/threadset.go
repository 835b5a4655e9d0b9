package imagefs

import "sync"

// threadSet holds thread IDs as FUSE requests have them. The zero value is empty, and concurrent use is safe.
type threadSet struct{ ids sync.Map }

func (s *threadSet) add(tid int) (remove func()) {
	s.ids.Store(uint32(tid), nil)
	return func() { s.ids.Delete(uint32(tid)) }
}

func (s *threadSet) contains(tid uint32) bool {
	_, found := s.ids.Load(tid)
	return found
}
