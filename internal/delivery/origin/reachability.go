package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	reachabilityInterval = time.Second
	// maxFailedCheckCount lets work continue through an outage of all stores of up to about 10 s.
	maxFailedCheckCount = 4
)

// ErrUnreachable reports that no store answered a call that does no work.
var ErrUnreachable = errors.New("no store is reachable")

// RunWhileReachable calls run, for work that ends in an upload. It fails with ErrUnreachable, without the
// call if no store answers at the start, or by cancelling the call if all stop answering.
func RunWhileReachable(ctx context.Context, endpoint *transport.Endpoint, router StoreLister, run func(context.Context) error) error {
	if err := checkReachable(ctx, endpoint, router); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(waitUntilUnreachable(ctx, endpoint, router)) }()
	err := run(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// checkReachable returns nil as soon as any store answers. The call does not queue behind reads or uploads.
func checkReachable(ctx context.Context, endpoint *transport.Endpoint, router StoreLister) error {
	if err := askUntilAnswered(ctx, router.Stores(), statusTimeout, func(ctx context.Context, store *wire.Store) error {
		_, err := newControlClient(endpoint, store).GetReplicationStatus(ctx, &wire.Empty{}, grpc.WaitForReady(true))
		return err
	}); err != nil {
		return fmt.Errorf("%w within %s: %w", ErrUnreachable, statusTimeout, err)
	}
	return nil
}

// askUntilAnswered asks all stores at once, and returns nil after the first success or else the last error.
func askUntilAnswered(ctx context.Context, stores []*wire.Store, timeout time.Duration, ask func(context.Context, *wire.Store) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan error, len(stores))
	for _, store := range stores {
		go func() { results <- ask(ctx, store) }()
	}
	err := errNoStores
	for range stores {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// waitUntilUnreachable returns the error of checkReachable once it has failed maxFailedCheckCount times in
// a row, or that of ctx.
func waitUntilUnreachable(ctx context.Context, endpoint *transport.Endpoint, router StoreLister) error {
	for failedCount := 0; membership.SleepWithJitter(ctx, reachabilityInterval); {
		if err := checkReachable(ctx, endpoint, router); err == nil {
			failedCount = 0
		} else if failedCount++; failedCount == maxFailedCheckCount {
			return err
		}
	}
	return ctx.Err()
}

// CheckReadable returns nil as soon as a store returns a chunk, and chunk.ErrNotFound once every store that may hold it has
// reported that it does not. Any other error is an outage of the origin, which says nothing about the chunk.
func CheckReadable(ctx context.Context, endpoint *transport.Endpoint, router StoreLister, hash chunk.Hash) error {
	stores := slices.Concat(router.Stores(), ListRemovedStores(router))
	var missCount atomic.Int64
	err := askUntilAnswered(ctx, stores, bucketTimeout+statusTimeout, func(ctx context.Context, store *wire.Store) error {
		_, err := newControlClient(endpoint, store).ReadReplica(ctx, &wire.HashList{Hashes: hash[:]})
		if status.Code(err) == codes.NotFound {
			missCount.Add(1)
		}
		return err
	})
	if err != nil && len(stores) > 0 && missCount.Load() == int64(len(stores)) {
		return fmt.Errorf("no store has chunk %s: %w", hash, chunk.ErrNotFound)
	}
	return err
}
