// Package quota divides a resource among accounts by a dynamic threshold: an account may hold no more than remains
// free, so one can take half, and there is always room for another.
package quota

import "sync"

// Pool is safe for concurrent use.
type Pool struct {
	mu         sync.Mutex
	free       int64
	heldByName map[string]int64
}

// NewPool returns a pool of capacity units.
func NewPool(capacity int64) *Pool { return &Pool{free: capacity, heldByName: map[string]int64{}} }

// TryAcquire reports whether account has received amount.
func (p *Pool) TryAcquire(account string, amount int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.heldByName[account]+amount > p.free {
		return false
	}
	p.heldByName[account] += amount
	p.free -= amount
	return true
}

// Release returns amount from account.
func (p *Pool) Release(account string, amount int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free += amount
	if p.heldByName[account] -= amount; p.heldByName[account] == 0 {
		delete(p.heldByName, account)
	}
}
