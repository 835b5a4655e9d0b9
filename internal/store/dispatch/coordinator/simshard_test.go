package coordinator

import (
	"cmp"
	"hash/crc32"
	"maps"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/burst-runtime/burst/internal/store/dispatch/bytebudget"
	"github.com/burst-runtime/burst/internal/store/ledger"
	"github.com/burst-runtime/burst/internal/store/ledger/ledgertest"
	"github.com/burst-runtime/burst/internal/wire"
)

const simCallTimeout = 150 * time.Millisecond

// replica is a ledger with its storage.
type replica struct {
	ledger *ledger.Ledger
	state  ledgertest.State
}

func (r replica) applyCommand(command *wire.LedgerCommand) ledger.Outcome {
	return r.ledger.Apply(r.state, proto.CloneOf(command))
}

// simShard models a Raft group by what it guarantees.
type simShard struct {
	world *world
	id    uint32
	// committed applies each entry at the instant of its commit.
	committed replica
	// leaders holds the leader of each term. A deposed one may still run, unaware of its successor.
	leaders []*simLeader
	// lossTerm is the first term after the last accepted loss.
	lossTerm uint64
}

func (w *world) newShard(id uint32) *simShard {
	shard := &simShard{world: w, id: id, committed: replica{ledger.New(), ledgertest.State{}}}
	shard.electLeader()
	return shard
}

func (w *world) findShard(key ledger.Key) *simShard {
	return w.shards[int(crc32.ChecksumIEEE([]byte(key.Function+"/"+key.InvocationID)))%len(w.shards)]
}

func (s *simShard) getCurrentLeader() *simLeader { return s.leaders[len(s.leaders)-1] }

// electLeader starts a term on a replica that has only the stored state.
func (s *simShard) electLeader() {
	l := &simLeader{
		world:   s.world,
		shard:   s,
		replica: replica{ledger.New(), maps.Clone(s.committed.state)},
		viewLag: s.world.drawDelay(20 * time.Millisecond),
	}
	require.NoError(s.world.t, l.ledger.Load(l.state))
	s.leaders = append(s.leaders, l)
	if s.world.handlers != nil {
		for _, record := range l.ledger.ListRecords() {
			s.world.checker.noteAwaitedCalls(record)
		}
	}
	l.coordinator = New(Config{
		Shard:       s.id,
		Term:        uint64(len(s.leaders)),
		Ledger:      l.ledger,
		Environment: l,
		Metrics:     s.world.metrics,
		MaxAttempts: s.world.config.maxAttempts,
	})
	l.coordinator.headLength = cmp.Or(s.world.config.headLength, headLength)
	l.coordinator.reruns.maxActiveCount = cmp.Or(s.world.config.maxActiveRerunCount, maxActiveRerunCount)
	l.coordinator.maxQueueLength = cmp.Or(s.world.config.maxQueueLength, maxQueueLength)
}

// replaceLeader commits a random prefix of the proposals in flight and elects a successor. The
// deposed leader runs on for survivalTime.
func (s *simShard) replaceLeader(survivalTime time.Duration) {
	deposed := s.getCurrentLeader()
	for range s.world.random.IntN(len(deposed.uncommitted) + 1) {
		deposed.commitNext()
	}
	deposed.uncommitted = nil
	s.world.schedule(survivalTime, func() { deposed.isStopped = true })
	s.electLeader()
}

// routeRequest picks a leader as a stale route would.
func (s *simShard) routeRequest(serve func(*simLeader)) {
	for _, l := range s.leaders {
		if !l.isStopped && (l.isCurrent() || s.world.drawChance(0.5)) {
			serve(l)
			return
		}
	}
}

func (s *simShard) commitWithRetries(entry *wire.SetFunctionRequest, done func()) {
	callRemote(s.world, simCallTimeout, func(reply func(*wire.Empty)) {
		s.routeRequest(func(l *simLeader) { l.coordinator.SetFunction(entry, func() { reply(&wire.Empty{}) }) })
	}, func(response *wire.Empty) {
		if response == nil {
			s.commitWithRetries(entry, done)
			return
		}
		done()
	})
}

type proposal struct {
	command *wire.LedgerCommand
	done    func(ledger.Outcome)
}

// simLeader implements Environment.
type simLeader struct {
	replica
	world       *world
	shard       *simShard
	coordinator *Coordinator
	isStopped   bool
	viewLag     time.Duration
	// A proposal is uncommitted, then unapplied, and its callback follows after a further delay.
	uncommitted, unapplied []proposal
	byteBudget             *bytebudget.Budget
	// reservationCount is the number of unreleased reservations of bytes.
	reservationCount int
}

func (l *simLeader) isCurrent() bool { return l == l.shard.getCurrentLeader() }

func (l *simLeader) schedule(delay time.Duration, run func()) {
	l.world.schedule(delay, func() {
		if !l.isStopped {
			run()
		}
	})
}

func (l *simLeader) GetClusterVersion() uint32 { return l.world.clusterVersion }

func (l *simLeader) GetLossTerm() uint64 { return l.shard.lossTerm }

func (l *simLeader) Now() time.Time     { return l.world.getTime() }
func (l *simLeader) DrawRandom() uint64 { return l.world.random.Uint64() }

func (l *simLeader) StartTimer(delay time.Duration, expire func()) func() bool {
	isCancelled := false
	l.schedule(delay, func() {
		if !isCancelled {
			expire()
		}
	})
	return func() bool {
		isCancelled = !l.world.drawChance(l.world.faults.duplication)
		return isCancelled
	}
}

func (l *simLeader) IsEpochEnded(epoch uint64) bool {
	endTime, isEnded := l.world.epochEndTimes[epoch]
	return isEnded && endTime+l.viewLag <= l.world.now
}

func (l *simLeader) Propose(command *wire.LedgerCommand, done func(ledger.Outcome)) {
	command.Version = l.GetClusterVersion()
	next := proposal{proto.CloneOf(command), done}
	mayHavePayload := command.GetAccept() != nil || command.GetEnqueue() != nil || command.GetComplete() != nil
	if mayHavePayload && l.world.faults.latePayload > 0 && l.world.drawChance(l.world.faults.latePayload) {
		l.schedule(l.world.drawDelay(300*time.Millisecond), func() { l.appendProposal(next) })
	} else {
		l.appendProposal(next)
	}
}

func (l *simLeader) appendProposal(next proposal) {
	if l.isCurrent() {
		l.world.checker.checkFirstSlot(next.command.GetMove())
		l.uncommitted = append(l.uncommitted, next)
		l.world.commitsEnd = max(l.world.commitsEnd, l.world.now) + l.world.commitCost
		l.schedule(l.world.commitsEnd-l.world.now+l.world.commitDelay+l.world.drawLatency(), l.commitNext)
	}
}

func (l *simLeader) commitNext() {
	if len(l.uncommitted) == 0 {
		return
	}
	next := l.uncommitted[0]
	l.uncommitted = l.uncommitted[1:]
	l.world.checker.checkCommit(next.command, l.shard.committed.applyCommand(next.command))
	l.unapplied = append(l.unapplied, next)
	l.schedule(l.world.drawLatency(), l.applyNext)
}

func (l *simLeader) applyNext() {
	if len(l.unapplied) == 0 {
		return
	}
	next := l.unapplied[0]
	l.unapplied = l.unapplied[1:]
	outcome := l.applyCommand(next.command)
	l.world.checker.noteAwaitedCalls(outcome.Record)
	l.schedule(l.world.drawLatency(), func() { next.done(outcome) })
}

func (l *simLeader) ConfirmLeader(done func()) {
	l.schedule(l.world.drawLatency(), func() {
		if l.isCurrent() {
			for len(l.unapplied) > 0 {
				l.applyNext()
			}
			l.schedule(l.world.drawLatency(), done)
		}
	})
}

func (l *simLeader) FindResult(key ledger.Key, done func(*wire.LedgerResult)) {
	result := l.ledger.FindResult(l.state, key)
	l.schedule(l.world.drawLatency(), func() { done(result) })
}

func (l *simLeader) GetSpaceShortage(function string, use SpaceUse) string {
	if use == SpaceForArrival && l.world.arrivalShortage != "" {
		return l.world.arrivalShortage
	}
	return l.world.spaceShortages[function]
}

func (*simLeader) GetAnonymousShortage(string, int) string { return "" }

func (l *simLeader) ReserveBytes(function string, eventBytes int, isNested bool) func(bool) {
	if l.world.linkBitsPerSecond == 0 {
		return func(bool) {}
	}
	if l.byteBudget == nil {
		l.byteBudget = bytebudget.New(l.world.linkBitsPerSecond, 1)
	}
	reservation := l.byteBudget.Reserve(l.Now(), function, eventBytes, isNested)
	if reservation == nil {
		return nil
	}
	l.reservationCount++
	return func(isCommitted bool) {
		l.reservationCount--
		l.byteBudget.Release(reservation, isCommitted)
	}
}

// callFromLeader is callRemote for a caller that may stop.
func callFromLeader[T any](l *simLeader, serve func(reply func(*T)), done func(*T)) {
	l.world.callCount++
	callRemote(l.world, simCallTimeout, serve, func(response *T) {
		if !l.isStopped {
			done(response)
		}
	})
}

func (l *simLeader) Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse)) {
	callFromLeader(l, func(reply func(*wire.PlaceResponse)) {
		l.world.schedule(l.world.schedulerDelay, func() { reply(l.world.placeInvocation(request)) })
	}, done)
}

func (l *simLeader) findHost(address string) *simHost {
	index, err := strconv.Atoi(address)
	require.NoError(l.world.t, err)
	return l.world.hosts[index]
}

func (l *simLeader) CancelReservation(credit *wire.Credit) {
	l.world.sendMessage(func() { delete(l.findHost(credit.Address).reservations, credit.ReservationId) })
}

func (l *simLeader) Release(address string, request *wire.ReleaseRequest, storedEventBytes int, done func(*wire.ReleaseResponse)) {
	found := true
	if storedEventBytes > 0 {
		request.Event, found = ledger.ReadEvent(l.state, ledger.GetRunKey(request.Run))
	}
	callFromLeader(l, func(reply func(*wire.ReleaseResponse)) {
		if host := l.findHost(address); found && !host.isDead {
			reply(host.serveRelease(request))
		}
	}, done)
}

func (l *simLeader) CheckCall(request *wire.CheckCallRequest, done func(*wire.CallStatus)) {
	callFromLeader(l, func(reply func(*wire.CallStatus)) {
		shard := l.world.findShard(getCallKey(request.Call))
		if request.Shard != 0 {
			shard = l.world.shards[request.Shard-1]
		}
		shard.routeRequest(func(callee *simLeader) { callee.coordinator.CheckCall(request, reply) })
	}, func(status *wire.CallStatus) {
		l.world.checker.noteCallStatus(request.Call, status)
		done(proto.CloneOf(status))
	})
}

func (l *simLeader) AcquirePermits(request *wire.AcquirePermitsRequest, done func(*wire.PermitGrant)) {
	callFromLeader(l, func(reply func(*wire.PermitGrant)) {
		l.world.findShard(ledger.Key{Function: request.Function}).routeRequest(func(owner *simLeader) {
			owner.coordinator.GrantPermits(request, reply)
		})
	}, done)
}

func (l *simLeader) RecallPermits(request *wire.RecallPermitsRequest, done func(*wire.PermitHolding)) {
	callFromLeader(l, func(reply func(*wire.PermitHolding)) {
		l.world.shards[request.Shard-1].routeRequest(func(holder *simLeader) {
			reply(holder.coordinator.RecallPermits(request))
		})
	}, done)
}
