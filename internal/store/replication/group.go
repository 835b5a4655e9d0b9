package replication

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/store/kv"
)

const (
	// maxUncommittedBytes bounds the commands of one group that are submitted but not applied.
	maxUncommittedBytes = 64 << 20
	// maxBatchBytes is the size at which an entry takes no further command.
	maxBatchBytes = 256 << 10
)

// Group is one leadership of a group: its methods fail once that term has ended. It is safe for
// concurrent use.
type Group struct {
	replica    *replica
	term       uint64
	generation uint64
	cancel     context.CancelFunc

	mutex   sync.Mutex
	isEnded bool
	// queue holds the batches that are not in the log yet. Only the last one takes commands.
	queue            []*commandBatch
	uncommittedBytes int
	// nextConfirmation is shared by the ConfirmLeader calls that the next ReadIndex will serve.
	nextConfirmation *future
}

// future is an outcome that many goroutines wait for.
type future struct {
	done chan struct{}
	err  error
}

func newFuture() *future { return &future{done: make(chan struct{})} }

func (f *future) resolve(err error) {
	f.err = err
	close(f.done)
}

func (f *future) wait(ctx context.Context) error {
	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// commandBatch is the commands of one log entry, each prefixed with its length.
type commandBatch struct {
	*future
	group        *Group
	data         []byte
	commandCount int
	startTime    time.Time
	results      []any
}

func (b *commandBatch) finish(err error) {
	b.group.mutex.Lock()
	b.group.uncommittedBytes -= len(b.data)
	b.group.mutex.Unlock()
	b.data = nil
	b.resolve(err)
	if err == nil {
		metrics := b.group.replica.engine.metrics
		metrics.commands.Add(float64(b.commandCount))
		metrics.commitDuration.Observe(time.Since(b.startTime).Seconds())
	}
}

// Proposal is a submitted command.
type Proposal struct {
	batch *commandBatch
	index int
	// err is set when the command was rejected at once.
	err error
}

// Wait returns the result of Apply, once its writes are visible to Read. If ctx ends first, the
// command may still be applied.
func (p *Proposal) Wait(ctx context.Context) (any, error) {
	if p.err != nil {
		return nil, p.err
	}
	if err := p.batch.wait(ctx); err != nil {
		return nil, err
	}
	return p.batch.results[p.index], nil
}

// Submit queues a copy of command without blocking. Commands are applied in the order of the calls.
func (g *Group) Submit(command []byte) *Proposal {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.isEnded:
		return &Proposal{err: g.makeNotLeaderError()}
	case len(command) > maxUncommittedBytes/2:
		return &Proposal{err: status.Errorf(codes.InvalidArgument, "command of %d bytes exceeds the limit of %d", len(command), maxUncommittedBytes/2)}
	case g.uncommittedBytes+len(command) > maxUncommittedBytes:
		g.replica.engine.metrics.overloads.Inc()
		return &Proposal{err: ErrOverloaded}
	}
	if len(g.queue) == 0 || len(g.queue[len(g.queue)-1].data)+len(command) > maxBatchBytes {
		g.queue = append(g.queue, &commandBatch{future: newFuture(), group: g, startTime: time.Now()})
		g.replica.wake()
	}
	batch := g.queue[len(g.queue)-1]
	batch.data = protowire.AppendBytes(batch.data, command)
	batch.commandCount++
	g.uncommittedBytes += protowire.SizeBytes(len(command))
	return &Proposal{batch: batch, index: batch.commandCount - 1}
}

// Propose is Submit followed by Wait.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return g.Submit(command).Wait(ctx)
}

// ConfirmLeader returns once a quorum has confirmed this leadership, after the call began, and
// everything committed before the call is applied. Concurrent calls share one round trip.
func (g *Group) ConfirmLeader(ctx context.Context) error {
	g.mutex.Lock()
	if g.isEnded {
		g.mutex.Unlock()
		return g.makeNotLeaderError()
	}
	if g.nextConfirmation == nil {
		g.nextConfirmation = newFuture()
		g.replica.wake()
	}
	confirmation := g.nextConfirmation
	g.mutex.Unlock()
	return confirmation.wait(ctx)
}

// Read runs read on the applied state, concurrently with Apply: each Get and each Scan sees the state
// between two entries. It does not check leadership. It fails when the store has stopped or the state
// was replaced; the caller must then discard what it read.
func (g *Group) Read(read func(kv.Reader)) error {
	applier := g.replica.applier
	return applier.db.runWhileOpen(func() error {
		read(&recordReader{source: applier.db, prefix: makeRecordPrefix(applier.groupID, g.generation)})
		if applier.state.Load().Generation != g.generation {
			return fmt.Errorf("state was replaced during a read: %w", g.makeNotLeaderError())
		}
		return nil
	})
}

func (g *Group) makeNotLeaderError() error { return router.NotLeaderError(g.replica.groupID) }

// takeBatch removes and returns the oldest queued batch, or nil.
func (g *Group) takeBatch() *commandBatch {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.queue) == 0 {
		return nil
	}
	batch := g.queue[0]
	g.queue[0], g.queue = nil, g.queue[1:]
	return batch
}

// takeConfirmation removes and returns the waiting confirmation, or nil.
func (g *Group) takeConfirmation() *future {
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
	if confirmation := g.takeConfirmation(); confirmation != nil {
		confirmation.resolve(g.makeNotLeaderError())
	}
}
