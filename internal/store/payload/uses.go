package payload

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"github.com/burst-runtime/burst/internal/kv"
)

// uses is what keeps a file from a collector that has found no reference to it. Store.mutex guards it.
//
// A collection calls BeginCollection, then reads the log and the state, and calls RemoveUnused for the other files. A reference
// that it has missed was added after BeginCollection, and so after a call of IsDurable or Ensure that protects the file.
type uses struct {
	// recent holds the payloads that were found durable since the last BeginCollection, and earlier those of the period before.
	recent, earlier map[kv.Payload]bool
	// locks holds the payloads that are being written, verified or removed. Each channel is closed at the end.
	locks map[kv.Payload]chan struct{}
	// pinned holds the parts of the payloads whose commands are being proposed.
	pinned map[kv.Payload][][]byte
	// viewCount is the number of open views of the state. newer holds the payloads that were created after the last one was opened.
	viewCount, openingCount int
	newer                   map[kv.Payload]bool
}

func newUses() uses {
	return uses{recent: map[kv.Payload]bool{}, locks: map[kv.Payload]chan struct{}{}, pinned: map[kv.Payload][][]byte{}}
}

// IsDurable reports whether the payload is known to be synced, without I/O. If so, it outlasts the next collection.
func (s *Store) IsDurable(payload kv.Payload) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.earlier[payload] {
		s.recent[payload] = true
	}
	return s.recent[payload]
}

// tryLockLocked returns either the function that unlocks the payload, or a channel that is closed when its holder has.
func (s *Store) tryLockLocked(payload kv.Payload) (unlock func(), unlocked <-chan struct{}) {
	if done := s.locks[payload]; done != nil {
		return nil, done
	}
	done := make(chan struct{})
	s.locks[payload] = done
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.locks, payload)
		close(done)
	}, nil
}

func (s *Store) lock(ctx context.Context, payload kv.Payload) (func(), error) {
	for {
		s.mutex.Lock()
		unlock, unlocked := s.tryLockLocked(payload)
		s.mutex.Unlock()
		if unlock != nil {
			return unlock, nil
		}
		select {
		case <-unlocked:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Ensure makes the payload durable, from the parts that fetch returns unless its file is intact. The file then outlasts the next collection.
func (s *Store) Ensure(ctx context.Context, payload kv.Payload, fetch func() ([][]byte, error)) error {
	unlock, err := s.lock(ctx, payload)
	if err != nil {
		return err
	}
	defer unlock()
	if s.IsDurable(payload) {
		return nil
	}
	if err := s.syncIfIntact(payload); err != nil {
		parts, err := fetch()
		if err != nil {
			return err
		}
		if err := s.writeFile(payload, parts); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent[payload] = true
	return nil
}

// MarkSuspect makes the next Ensure verify the file.
func (s *Store) MarkSuspect(payload kv.Payload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.recent, payload)
	delete(s.earlier, payload)
}

// MarkNew tells that no open view of the state refers to the payload.
func (s *Store) MarkNew(payload kv.Payload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.viewCount > 0 && s.openingCount == 0 {
		s.newer[payload] = true
	}
}

// Pin keeps the payload's file, and serves its reads from parts, until unpin is called.
func (s *Store) Pin(payload kv.Payload, parts [][]byte) (unpin func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinned[payload] = parts
	return func() {
		s.IsDurable(payload)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.pinned, payload)
	}
}

func (s *Store) getPinnedParts(payload kv.Payload) [][]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pinned[payload]
}

// KeepForView keeps every file that a view of the state may refer to, until release is called. openView opens that view.
func (s *Store) KeepForView(openView func()) (release func()) {
	count := func(viewCount, openingCount int) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.viewCount, s.openingCount = s.viewCount+viewCount, s.openingCount+openingCount; viewCount > 0 || s.viewCount == 0 {
			s.newer = map[kv.Payload]bool{}
		}
	}
	count(1, 1)
	openView()
	count(0, -1)
	return sync.OnceFunc(func() { count(-1, 0) })
}

// BeginCollection must precede the collector's reads. Collections must not overlap.
func (s *Store) BeginCollection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.earlier, s.recent = s.recent, map[kv.Payload]bool{}
	for payload := range s.pinned {
		if s.earlier[payload] {
			s.recent[payload] = true
		}
	}
}

// RemoveUnused deletes the file of a payload to which the collector has found no reference, unless it is in use.
func (s *Store) RemoveUnused(payload kv.Payload) error {
	var unlock func()
	s.mutex.Lock()
	if !s.recent[payload] && !s.earlier[payload] && s.pinned[payload] == nil && (s.viewCount == 0 || s.newer[payload]) {
		unlock, _ = s.tryLockLocked(payload)
		delete(s.newer, payload)
	}
	s.mutex.Unlock()
	if unlock == nil {
		return nil
	}
	defer unlock()
	if err := s.fileSystem.Remove(s.getPath(payload)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
