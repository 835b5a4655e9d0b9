package entropy

import (
	"errors"
	"hash/fnv"
	"sync"
)

// maxComparedStateCount bounds the memory that a function can make a Comparison hold.
const maxComparedStateCount = 1 << 20

// ErrUnclassifiedStates ends a first initialization that has left generators whose seeds may be constant.
var ErrUnclassifiedStates = errors.New("a second initialization must classify the generators' seeds")

// Comparison classifies the generators whose seeds have an unknown origin. A seed is constant if two initializations
// leave the generator in the same state. The zero value is ready for the first one. See journal/unrecognized-seeds.md.
type Comparison struct {
	mu          sync.Mutex
	firstStates map[uint64]bool // by digest
	isSecond    bool
}

// IsVariable reports whether state is that of a generator in the second initialization and of none in the first.
// It returns false during the first initialization, and for a nil Comparison.
func (c *Comparison) IsVariable(state []byte) bool {
	if c == nil {
		return false
	}
	digest := fnv.New64a()
	_, _ = digest.Write(state) // never fails
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isSecond {
		return !c.firstStates[digest.Sum64()]
	}
	if c.firstStates == nil {
		c.firstStates = map[uint64]bool{}
	}
	if len(c.firstStates) < maxComparedStateCount {
		c.firstStates[digest.Sum64()] = true
	}
	return false
}

// EndInitialization returns ErrUnclassifiedStates at the end of a first initialization in which IsVariable was called.
func (c *Comparison) EndInitialization() error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isSecond || len(c.firstStates) == 0 {
		return nil
	}
	c.isSecond = true
	return ErrUnclassifiedStates
}
