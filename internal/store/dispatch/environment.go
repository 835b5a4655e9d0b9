package dispatch

import (
	"context"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/dispatch/bytebudget"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file and runs.go implement coordinator.Environment. Its methods are called on the loop.

const (
	acquireTimeout   = time.Second
	recallTimeout    = 250 * time.Millisecond
	checkCallTimeout = time.Second
)

func (l *leader) Now() time.Time { return l.service.loop.now }

func (*leader) DrawRandom() uint64 { return rand.Uint64() }

func (l *leader) IsEpochEnded(epoch uint64) bool {
	return l.service.config.Members.View().IsEpochEnded(epoch)
}

func (l *leader) StartTimer(delay time.Duration, expire func()) func() bool {
	return l.service.loop.startTimer(delay, func() {
		if l.isCurrent() {
			expire()
		}
	}).stop
}

func (l *leader) Propose(command *wire.LedgerCommand, done func(ledger.Outcome)) {
	command.Version = l.service.config.Endpoint.GetClusterVersion()
	if !l.proposeIfLarge(command, done) {
		l.proposals = append(l.proposals, proposal{command, done})
	}
}

func (l *leader) ConfirmLeader(done func()) { l.confirmations = append(l.confirmations, done) }

func (l *leader) FindResult(key ledger.Key, done func(*wire.LedgerResult)) {
	var result *wire.LedgerResult
	if l.readState(func(state kv.Reader) { result = l.ledger.FindResult(state, key) }) {
		l.service.loop.runSoon(func() { done(result) })
	}
}

func (l *leader) ReserveBytes(function string, eventBytes int, isNested bool) func(isCommitted bool) {
	s := l.service
	if s.hasResultBacklog(function) {
		return nil
	}
	reservation := s.budget.Reserve(l.Now(), function, eventBytes, isNested)
	if reservation == nil {
		return nil
	}
	return l.holdReservation(reservation)
}

// holdReservation returns the function that releases reservation. The end of the term does so too.
func (l *leader) holdReservation(reservation *bytebudget.Reservation) func(isCommitted bool) {
	l.reservations[reservation] = struct{}{}
	return func(isCommitted bool) {
		delete(l.reservations, reservation)
		l.service.budget.Release(reservation, isCommitted)
	}
}

func (l *leader) Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse)) {
	startTime := l.Now()
	l.service.config.Placer.Place(request, func(response *wire.PlaceResponse) {
		l.service.loop.post(func() {
			l.service.stages.place.Observe(l.Now().Sub(startTime).Seconds())
			if l.isCurrent() {
				done(response)
			} else if credit := response.GetCredit(); credit != nil {
				l.CancelReservation(credit)
			}
		})
	})
}

func (l *leader) CancelReservation(credit *wire.Credit) {
	l.service.config.Placer.Cancel(credit)
}

func (l *leader) CountFreeSlots(version *wire.Version) int {
	return l.service.config.Placer.CountFreeSlots(version) / l.group.GetShardCount()
}

// A pool of permits has one call in flight, however many invocations wait, so these calls have a goroutine each.

func (l *leader) AcquirePermits(request *wire.AcquirePermitsRequest, done func(*wire.PermitGrant)) {
	go func() {
		startTime := time.Now()
		var grant *wire.PermitGrant
		if l.service.config.Router.WaitReady(l.ctx) == nil {
			request.OwnerShard = l.service.config.Router.ShardFor(request.Function, "")
			grant = callShard(l, request.OwnerShard, acquireTimeout, wire.LedgerClient.AcquireTokens, request)
		}
		l.service.stages.acquirePermits.Observe(time.Since(startTime).Seconds())
		l.post(func() { done(grant) })
	}()
}

func (l *leader) RecallPermits(request *wire.RecallPermitsRequest, done func(*wire.PermitHolding)) {
	go func() {
		statement := callShard(l, request.Shard, recallTimeout, wire.LedgerClient.RecallTokens, request)
		l.post(func() { done(statement) })
	}()
}

func (l *leader) CheckCall(request *wire.CheckCallRequest, done func(*wire.CallStatus)) {
	go func() {
		var status *wire.CallStatus
		if l.service.config.Router.WaitReady(l.ctx) == nil {
			if request.Shard == 0 {
				request.Shard = l.service.config.Router.ShardFor(request.Call.Function, request.Call.InvocationId)
			}
			status = callShard(l, request.Shard, checkCallTimeout, wire.LedgerClient.CheckCall, request)
		}
		l.post(func() { done(status) })
	}()
}

// callShard calls the leader of a shard, and returns nil on failure.
func callShard[Request, Response any](
	l *leader, groupID uint32, timeout time.Duration,
	method func(wire.LedgerClient, context.Context, *Request, ...grpc.CallOption) (*Response, error), request *Request,
) *Response {
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	response, err := router.CallMethod(ctx, l.service.config.Router, groupID, wire.NewLedgerClient, method, request)
	if err != nil {
		l.service.config.Logger.Debug("call to another shard failed", "shard", l.groupID, "target", groupID, "error", err)
		return nil
	}
	return response
}
