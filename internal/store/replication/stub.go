// Package replication runs the store's Raft groups.
package replication

import "context"

// Node is one store.
type Node struct{}

// New registers the store's services on the endpoint.
func New(Config) (*Node, error) { return &Node{}, nil }

// Run blocks until ctx ends.
func (*Node) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Group is one leadership of a group: its methods fail once that term has ended.
type Group struct{}

// Proposal is a submitted command.
type Proposal struct{}

// Submit queues a command without blocking. Commands are applied in the order of the calls.
func (*Group) Submit([]byte) *Proposal { return &Proposal{} }

// Wait returns the result of Apply.
func (*Proposal) Wait(context.Context) (any, error) { return nil, ErrOverloaded }

// Propose is Submit followed by Wait.
func (g *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return g.Submit(command).Wait(ctx)
}

// ConfirmLeader returns once a quorum has confirmed the leadership and all earlier commits are applied.
func (*Group) ConfirmLeader(context.Context) error { return ErrOverloaded }

// Read runs read on the applied state. After an error, discard what was read.
func (*Group) Read(func(Reader)) error { return ErrOverloaded }
