package dispatch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// storeRetryDelay separates tries of a local operation that failed while the term goes on.
const storeRetryDelay = 2 * time.Millisecond

// effect performs blocking I/O without the leader's mutex. It returns the coordinator's callback,
// or nil if the term has ended.
type effect func() (callback func())

// leader drives a shard's coordinator for one term.
//
// The coordinator's requests are queued as effects while mu is held. The goroutine that ran a
// callback continues with one of the effects that it queued, so one goroutine normally carries an
// invocation through lookup, placement, commit and release, with no handoff between them.
type leader struct {
	*shard
	// ctx ends with the term.
	ctx   context.Context
	group *replication.Group

	mu          sync.Mutex // guards the fields below
	coordinator *coordinator.Coordinator
	effects     []effect
}

// startStep runs step, which may use the coordinator, and starts its effects without waiting for them.
func (l *leader) startStep(step func()) {
	if next := l.runStep(step); next != nil {
		go l.runEffects(next)
	}
}

// runStep returns one of step's effects and starts the others.
func (l *leader) runStep(step func()) (next effect) {
	l.mu.Lock()
	defer l.mu.Unlock()
	step()
	for _, queued := range l.effects {
		if next != nil {
			go l.runEffects(next)
		}
		next = queued
	}
	clear(l.effects)
	l.effects = l.effects[:0]
	return next
}

func (l *leader) runEffects(next effect) {
	for next != nil {
		callback := next()
		if callback == nil || l.ctx.Err() != nil {
			return
		}
		next = l.runStep(callback)
	}
}

// commitCommand returns an error only if the term has ended or command holds invalid UTF-8.
func (l *leader) commitCommand(command *wire.LedgerCommand) (ledger.Outcome, error) {
	encoded, err := proto.Marshal(command)
	if err != nil {
		return ledger.Outcome{}, fmt.Errorf("encode command for shard %d: %w", l.groupID, err)
	}
	for {
		outcome, err := l.group.Propose(l.ctx, encoded)
		if err == nil {
			return outcome.(ledger.Outcome), nil
		}
		// Any other failure leaves the outcome unknown, which only the next term resolves.
		if !errors.Is(err, replication.ErrOverloaded) || !clock.Sleep(l.ctx, storeRetryDelay) {
			return ledger.Outcome{}, errTermEnded
		}
	}
}

// retryInTerm repeats operation until it succeeds. It returns false if the term ends first.
func (l *leader) retryInTerm(operation func() error) bool {
	for operation() != nil {
		if !clock.Sleep(l.ctx, storeRetryDelay) {
			return false
		}
	}
	return true
}
