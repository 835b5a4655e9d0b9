package dispatch

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/fence"
	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/store/dispatch/bytebudget"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/replication"
	"github.com/burst-runtime/burst/internal/wire"
)

// leader drives a shard's coordinator for one term.
type leader struct {
	*shard
	// ctx ends with the term.
	ctx   context.Context
	group *replication.Group
	term  uint64
	fence *fence.Shard

	// The fields below belong to the loop.
	coordinator *coordinator.Coordinator
	// proposals and confirmations have not been handed to the group yet.
	proposals     []proposal
	confirmations []func()
	reservations  map[*bytebudget.Reservation]struct{}
}

type proposal struct {
	command *wire.LedgerCommand
	done    func(ledger.Outcome)
}

func (l *leader) isCurrent() bool { return l.ctx.Err() == nil }

// post runs task on the loop, unless the term ends first.
func (l *leader) post(task func()) {
	l.service.loop.post(func() {
		if l.isCurrent() {
			task()
		}
	})
}

// flushToGroup submits the round's proposals as one entry, and its confirmations as one request.
func (l *leader) flushToGroup() {
	for len(l.proposals) > 0 && l.submitProposals() {
	}
	if len(l.confirmations) == 0 {
		return
	}
	confirmations, startTime := l.confirmations, l.service.loop.now
	l.confirmations = nil
	_ = l.group.RequestConfirmation(func(err error) { // Every error means that the term has ended.
		if err != nil {
			return
		}
		l.post(func() {
			l.service.stages.confirm.Observe(l.Now().Sub(startTime).Seconds())
			for _, done := range confirmations {
				done()
			}
		})
	})
}

// submitProposals reports whether the group took some. If it is overloaded, a later commit starts another round.
func (l *leader) submitProposals() bool {
	var commands [][]byte
	var buffer []byte
	for _, next := range l.proposals {
		start := len(buffer)
		var err error
		if buffer, err = (proto.MarshalOptions{}).MarshalAppend(buffer, next.command); err != nil {
			panic(fmt.Sprintf("encode a command of shard %d, whose strings were validated on arrival: %v", l.groupID, err))
		}
		if commands = append(commands, buffer[start:]); len(buffer) > replication.MaxSubmitBytes/2 {
			break
		}
	}
	batch, byteCount, startTime := l.proposals[:len(commands)], len(buffer), l.service.loop.now
	err := l.group.SubmitBatch(commands, func(results []any, err error) {
		if err == nil {
			l.post(func() { l.finishProposals(batch, results, byteCount, l.Now().Sub(startTime)) })
		}
	})
	if err != nil {
		return false
	}
	if l.proposals = l.proposals[len(batch):]; len(l.proposals) == 0 {
		l.proposals = nil
	}
	return true
}

func (l *leader) finishProposals(batch []proposal, results []any, byteCount int, delay time.Duration) {
	s := l.service
	s.budget.ObserveCommit(l.Now(), delay, byteCount)
	clusterTime := s.config.Clock.Now()
	for index, committed := range batch {
		outcome := results[index].(ledger.Outcome)
		s.stages.selectCommitStage(committed.command).Observe(delay.Seconds())
		if outcome.IsNewResult {
			s.activity.Record(committed.command.GetComplete().Run.Function, outcome.Result.State, clusterTime)
		}
		for _, cancelled := range outcome.CancelledRecords {
			s.activity.Record(cancelled.Record.Function, cancelled.Result.State, clusterTime)
		}
		committed.done(outcome)
	}
}

// commitCommand blocks, so the loop must not call it. It fails if the term ends.
func (l *leader) commitCommand(ctx context.Context, command *wire.LedgerCommand) error {
	_, err := askLeader(ctx, l, func(reply func(ledger.Outcome)) { l.Propose(command, reply) })
	return err
}

// readState returns false if the term has ended.
func (l *leader) readState(read func(kv.Reader)) bool { return l.group.Read(read) == nil }

// endTerm frees what the coordinator holds outside itself.
func (l *leader) endTerm() {
	for reservation := range l.reservations {
		l.service.budget.Release(reservation, false)
	}
	l.service.dropLargeResults(func(result *largeResult) bool { return result.leader == l })
	for gateway := range l.service.gateways {
		for _, c := range gateway.calls {
			if c.leader == l {
				c.sendState(stateTermEnded)
			}
		}
	}
}
