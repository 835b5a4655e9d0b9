package dispatch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/store/kv"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/placer"
	"github.com/burst-runtime/burst/internal/wire"
)

// This file implements coordinator.Environment. Its methods are called with leader.mu held.

const (
	// releaseTimeout covers the host's wait for the handler, and the largest events on a busy link.
	// The rerun after a host's failure does not wait for it.
	releaseTimeout = 10 * time.Second
	acquireTimeout = time.Second
	recallTimeout  = 250 * time.Millisecond
)

func (*leader) Now() time.Time { return time.Now() }

func (*leader) DrawRandom() uint64 { return rand.Uint64() }

func (l *leader) IsEpochEnded(epoch uint64) bool {
	return l.service.config.Members.View().IsEpochEnded(epoch)
}

func (l *leader) StartTimer(delay time.Duration, expire func()) func() bool {
	return time.AfterFunc(delay, func() { l.runEffects(func() func() { return expire }) }).Stop
}

func (l *leader) Propose(command *wire.LedgerCommand, done func(ledger.Outcome)) {
	l.effects = append(l.effects, func() func() {
		defer observeSince(l.service.stages.selectCommitStage(command), time.Now())
		if byteCount := len(command.GetComplete().GetResult().GetBody()); byteCount > coordinator.SmallPayloadBytes {
			weight := min(int64(byteCount), maxCommittingResultBytes)
			if l.service.committingResultBytes.Acquire(l.ctx, weight) != nil {
				return nil
			}
			defer l.service.committingResultBytes.Release(weight)
			if !l.service.waitForResultSpace(l.ctx) {
				return nil
			}
		}
		if complete := command.GetComplete(); complete != nil {
			complete.UseParts = l.isVersion2()
		}
		outcome, err := l.commitCommand(command)
		if errors.Is(err, errTermEnded) {
			return nil
		}
		if err != nil {
			// Every string in a command was validated when gRPC decoded it.
			panic(err)
		}
		if outcome.IsNewResult {
			l.service.activity.Record(command.GetComplete().Run.Function, outcome.Result.State.Result, l.service.config.Clock.Now())
		}
		return func() { done(outcome) }
	})
}

func (l *leader) ConfirmLeader(done func()) {
	l.effects = append(l.effects, func() func() {
		defer observeSince(l.service.stages.confirm, time.Now())
		if !l.retryInTerm(func() error { return l.group.ConfirmLeader(l.ctx) }) {
			return nil
		}
		return done
	})
}

func (l *leader) FindResult(key ledger.Key, done func(*wire.LedgerResult)) {
	l.effects = append(l.effects, func() func() {
		var result *wire.LedgerResult
		if !l.readState(func(state kv.Reader) { result = l.ledger.FindResult(state, key) }) {
			return nil
		}
		return func() { done(result) }
	})
}

// readState returns false if the term has ended.
func (l *leader) readState(read func(kv.Reader)) bool {
	return l.retryInTerm(func() error { return l.group.Read(read) })
}

func (l *leader) GetSpaceShortage() string { return l.service.getSpaceVerdict().shortage }

func (l *leader) ReserveBytes(function string, eventBytes, resultBytes int) func(isUsed bool) {
	release := l.service.byteBudget.Reserve(time.Now(), function, eventBytes, resultBytes)
	if release == nil {
		return nil
	}
	stop := context.AfterFunc(l.ctx, func() { release(true) })
	return func(isUsed bool) {
		if stop() {
			release(isUsed)
		}
	}
}

func (l *leader) Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse)) {
	l.effects = append(l.effects, func() func() {
		defer observeSince(l.service.stages.place, time.Now())
		placement, err := l.service.config.Placer.Place(l.ctx, request)
		var response *wire.PlaceResponse
		if refusal, isRefused := errors.AsType[*placer.RefusedError](err); isRefused {
			response = &wire.PlaceResponse{RetryAfterMs: uint32(refusal.RetryAfter.Milliseconds()), RefusalReason: refusal.Reason}
		} else if err == nil {
			response = &wire.PlaceResponse{Placement: placement}
		}
		return func() { done(response) }
	})
}

func (l *leader) CancelReservation(placement *wire.Placement, reservationID uint64) {
	l.service.config.Placer.Cancel(placement, reservationID)
}

func (l *leader) Release(address string, request *wire.ReleaseRequest, storedEventBytes int, done func(*wire.ReleaseResponse)) {
	l.effects = append(l.effects, func() func() {
		defer observeSince(l.service.stages.release, time.Now())
		response, err := l.sendRelease(address, request, storedEventBytes)
		if err != nil {
			l.service.config.Logger.Debug("release failed", "shard", l.groupID, "address", address, "error", err)
		}
		return func() { done(response) }
	})
}

func (l *leader) sendRelease(address string, request *wire.ReleaseRequest, storedEventBytes int) (*wire.ReleaseResponse, error) {
	if storedEventBytes > 0 {
		weight := min(int64(storedEventBytes), maxStoredEventBytes)
		if err := l.service.storedEventBytes.Acquire(l.ctx, weight); err != nil {
			return nil, err
		}
		defer l.service.storedEventBytes.Release(weight)
		key, found := ledger.GetRunKey(request.Run), false
		if !l.readState(func(state kv.Reader) { request.Event, found = ledger.ReadEvent(state, key) }) || !found {
			return nil, fmt.Errorf("read event of %+v: the invocation or the term has ended", key)
		}
	}
	ctx, cancel := context.WithTimeout(l.ctx, releaseTimeout)
	defer cancel()
	return l.service.relay.Release(ctx, l.service.hosts.Connect(address), request)
}

func (l *leader) AcquireTokens(request *wire.AcquireTokensRequest, done func(grantedCount uint32)) {
	l.effects = append(l.effects, func() func() {
		defer observeSince(l.service.stages.acquireTokens, time.Now())
		var grant *wire.TokenGrant
		if l.service.config.Router.WaitReady(l.ctx) == nil {
			request.OwnerShard = l.service.config.Router.ShardFor(request.Function, "")
			grant = callShard(l, request.OwnerShard, acquireTimeout, wire.LedgerClient.AcquireTokens, request)
		}
		return func() { done(grant.GetCount()) }
	})
}

func (l *leader) RecallTokens(request *wire.RecallTokensRequest, done func(*wire.TokenHolding)) {
	l.effects = append(l.effects, func() func() {
		statement := callShard(l, request.Shard, recallTimeout, wire.LedgerClient.RecallTokens, request)
		return func() { done(statement) }
	})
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
