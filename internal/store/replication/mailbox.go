package replication

import (
	"context"
	"sync"
)

// mailbox is a queue with one consumer, which takes all items at once. It never blocks a producer;
// each use states what bounds it.
type mailbox[T any] struct {
	signal chan struct{}

	mutex sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] { return &mailbox[T]{signal: make(chan struct{}, 1)} }

func (m *mailbox[T]) put(items ...T) {
	m.putWithoutSignal(items...)
	notify(m.signal)
}

// putWithoutSignal adds items without waking the consumer.
func (m *mailbox[T]) putWithoutSignal(items ...T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items = append(m.items, items...)
}

func (m *mailbox[T]) drain() []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items
	m.items = nil
	return items
}

// take waits for items. It returns nil when ctx ends.
func (m *mailbox[T]) take(ctx context.Context) []T {
	for waitForSignal(ctx, m.signal) {
		if items := m.drain(); items != nil {
			return items
		}
	}
	return nil
}

// waitForSignal returns false if ctx ends first.
func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
		return false
	}
}

// notify leaves a signal in a channel of capacity one.
func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
