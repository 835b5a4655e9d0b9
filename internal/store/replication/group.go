package replication

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// maxUncommittedBytes bounds the commands of one group that are submitted but not applied.
	maxUncommittedBytes = 64 << 20
	// MaxSubmitBytes bounds the commands of one call, with a length prefix for each.
	MaxSubmitBytes = maxUncommittedBytes / 2
	// maxBatchBytes is the size at which an entry takes no further command.
	maxBatchBytes = 256 << 10
)

// Group is one leadership of a group: its methods fail once that term has ended. It is safe for
// concurrent use.
//
// Callbacks run on the store's own goroutines, so they must not block. They may call the methods of the Group
// that take no context.
type Group struct {
	replica *replica
	term    uint64
	records *recordCache
	cancel  context.CancelFunc

	mutex   sync.Mutex
	isEnded bool
	// queued holds the batches that are not in the log yet. Only the last takes commands.
	queued           []*commandBatch
	uncommittedBytes int
	// holdCount is the number of backups that keep queued out of the log.
	holdCount int
	// nextConfirmation holds the callbacks that the next ReadIndex will serve.
	nextConfirmation confirmation
}

// confirmation is the callbacks that share one ReadIndex.
type confirmation []func(error)

func (c confirmation) resolve(err error) {
	for _, done := range c {
		done(err)
	}
}

// commandBatch is the commands of one log entry, each prefixed with its length.
type commandBatch struct {
	group        *Group
	data         []byte
	commandCount int
	submissions  []submission
	// startTime is that of the first command, and proposalTime is when the batch entered the log.
	startTime, proposalTime time.Time
	// index is set once the batch is committed.
	index   uint64
	results []any
}

// submission is one call of SubmitBatch.
type submission struct {
	commandCount int
	done         func(results []any, err error)
}

func (b *commandBatch) finish(err error) {
	g := b.group
	g.mutex.Lock()
	g.uncommittedBytes -= len(b.data)
	g.mutex.Unlock()
	if err == nil {
		g.replica.engine.metrics.commands.Add(float64(b.commandCount))
		g.replica.engine.metrics.commitDuration.Observe(time.Since(b.startTime).Seconds())
	}
	for _, s := range b.submissions {
		var results []any
		if err == nil {
			results, b.results = b.results[:s.commandCount:s.commandCount], b.results[s.commandCount:]
		}
		s.done(results, err)
	}
}

// SubmitBatch queues copies of commands without blocking. They share a log entry, so all are applied or none,
// and in the order of the calls.
//
// Unless SubmitBatch returns an error, done is called once: with the result of Apply for each command, once its
// writes are visible to Read, or with the error that ended the leadership. Results arrive in the order of the calls.
func (g *Group) SubmitBatch(commands [][]byte, done func(results []any, err error)) error {
	byteCount := 0
	for _, command := range commands {
		byteCount += protowire.SizeBytes(len(command))
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.isEnded:
		return g.makeNotLeaderError()
	case byteCount == 0 || byteCount > MaxSubmitBytes:
		return status.Errorf(codes.InvalidArgument, "%d commands have %d bytes, expected 1 to %d", len(commands), byteCount, MaxSubmitBytes)
	case g.uncommittedBytes+byteCount > maxUncommittedBytes:
		g.replica.engine.metrics.overloads.Inc()
		return ErrOverloaded
	}
	if len(g.queued) == 0 || len(g.queued[len(g.queued)-1].data)+byteCount > maxBatchBytes {
		g.queued = append(g.queued, &commandBatch{group: g, startTime: time.Now()})
		g.replica.engine.requestRound()
	}
	batch := g.queued[len(g.queued)-1]
	batch.data = slices.Grow(batch.data, byteCount)
	for _, command := range commands {
		batch.data = protowire.AppendBytes(batch.data, command)
	}
	batch.commandCount += len(commands)
	batch.submissions = append(batch.submissions, submission{len(commands), done})
	g.uncommittedBytes += byteCount
	return nil
}

// RequestConfirmation does not block. Unless it returns an error, done is called once: with nil when a quorum has
// confirmed this leadership, after the call began, and everything committed before the call is applied.
// Concurrent calls share one round trip.
func (g *Group) RequestConfirmation(done func(error)) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isEnded {
		return g.makeNotLeaderError()
	}
	if g.nextConfirmation = append(g.nextConfirmation, done); len(g.nextConfirmation) == 1 {
		g.replica.engine.requestRound()
	}
	return nil
}

// Proposal is the outcome of one command, for a caller that blocks.
type Proposal struct {
	done   chan struct{}
	result any
	err    error
}

func (p *Proposal) resolve(err error) {
	p.err = err
	close(p.done)
}

func (p *Proposal) resolveBatch(results []any, err error) {
	if err == nil {
		p.result = results[0]
	}
	p.resolve(err)
}

// Wait returns the result of Apply. If ctx ends first, the command may still be applied.
func (p *Proposal) Wait(ctx context.Context) (any, error) {
	select {
	case <-p.done:
		return p.result, p.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Submit is SubmitBatch for one command.
func (g *Group) Submit(command []byte) *Proposal {
	p := &Proposal{done: make(chan struct{})}
	if err := g.SubmitBatch([][]byte{command}, p.resolveBatch); err != nil {
		p.resolve(err)
	}
	return p
}

// Propose is Submit followed by Wait.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return g.Submit(command).Wait(ctx)
}

// ConfirmLeader is the blocking form of RequestConfirmation.
func (g *Group) ConfirmLeader(ctx context.Context) error {
	p := &Proposal{done: make(chan struct{})}
	if err := g.RequestConfirmation(p.resolve); err != nil {
		return err
	}
	_, err := p.Wait(ctx)
	return err
}

// Read runs read on the applied state, concurrently with Apply, whose writes a Get sees one by one. It does not
// check leadership. It fails when the store has stopped or the state was replaced; the caller must then discard
// what it read.
func (g *Group) Read(read func(kv.Reader)) error {
	applier := g.replica.applier
	return applier.db.runWhileOpen(func() error {
		read(stateReader{g.records, applier})
		if applier.records.Load() != g.records {
			return fmt.Errorf("state was replaced during a read: %w", g.makeNotLeaderError())
		}
		return nil
	})
}

// stateReader saves the state before a scan, which then needs only Pebble.
type stateReader struct {
	*recordCache
	applier *applier
}

func (r stateReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	r.applier.save()
	r.stored.Scan(start, end, visit)
}

// GetShardCount is known before the router has heard of any leader.
func (g *Group) GetShardCount() int {
	return int(g.replica.engine.published.Load().Identity.ShardCount)
}

// IsStore reports whether this store knows of a store with the given name that has not been removed, live or not.
func (g *Group) IsStore(name string) bool {
	return isExpected(findEntry(g.replica.engine.published.Load(), getStoreID(name)))
}

// IsRemovedStore reports whether the store directory lists name as removed.
func (g *Group) IsRemovedStore(name string) bool {
	return findEntry(g.replica.engine.published.Load(), getStoreID(name)).GetState() == wire.StoreState_STORE_STATE_REMOVED
}

func (g *Group) makeNotLeaderError() error { return router.NotLeaderError(g.replica.groupID) }

func (g *Group) hasBatchLocked() bool { return len(g.queued) > 0 && (g.holdCount == 0 || g.isEnded) }

// takeBatch removes and returns the oldest queued batch, or nil.
func (g *Group) takeBatch() *commandBatch {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.hasBatchLocked() {
		return nil
	}
	batch := g.queued[0]
	g.queued = slices.Delete(g.queued, 0, 1)
	return batch
}

// takeConfirmation removes and returns the waiting confirmation, or nil.
func (g *Group) takeConfirmation() confirmation {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	confirmation := g.nextConfirmation
	g.nextConfirmation = nil
	return confirmation
}

// end rejects the queued work and all later work.
func (g *Group) end() {
	g.mutex.Lock()
	g.isEnded = true
	g.mutex.Unlock()
	g.cancel()
	for batch := g.takeBatch(); batch != nil; batch = g.takeBatch() {
		batch.finish(g.makeNotLeaderError())
	}
	g.takeConfirmation().resolve(g.makeNotLeaderError())
}
