// Package expiring provides a map that forgets its entries in whole generations.
package expiring

// Map keeps an entry until the second Rotate after it was set. It also rotates when a generation
// reaches Limit entries. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	Limit             int
	current, previous map[K]V
}

// Get returns the value of key, if the map still has it.
func (m *Map[K, V]) Get(key K) (V, bool) {
	if value, found := m.current[key]; found {
		return value, true
	}
	value, found := m.previous[key]
	return value, found
}

// Set stores value in the current generation.
func (m *Map[K, V]) Set(key K, value V) {
	if len(m.current) >= m.Limit {
		m.Rotate()
	}
	if m.current == nil {
		m.current = map[K]V{}
	}
	m.current[key] = value
}

// Rotate discards the previous generation and starts a new one.
func (m *Map[K, V]) Rotate() {
	m.previous, m.current = m.current, nil
}
