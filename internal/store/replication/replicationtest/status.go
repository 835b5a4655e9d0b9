package replicationtest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// GetStatus returns the state of the stores and groups. It asks all stores and takes the first answer
// in which every group has a leader, or else the best one that arrives within a second of the first.
func (c *Cluster) GetStatus(ctx context.Context) (*wire.StoreClusterStatus, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		status *wire.StoreClusterStatus
		err    error
	}
	stores := c.router.Stores()
	answers := make(chan answer, len(stores))
	for _, store := range stores {
		go func() {
			result, err := wire.NewStoreAdminClient(c.endpoint.Conn(store.Address, transport.ClassControl)).GetStatus(ctx, &wire.Empty{})
			answers <- answer{result, err}
		}()
	}
	var best *wire.StoreClusterStatus
	var errs []error
	for range stores {
		next := <-answers
		switch {
		case next.err != nil:
			errs = append(errs, next.err)
		case countLedGroups(next.status) == len(next.status.Groups):
			return next.status, nil
		case best == nil:
			best = next.status
			defer time.AfterFunc(time.Second, cancel).Stop()
		case countLedGroups(next.status) > countLedGroups(best):
			best = next.status
		}
	}
	if best == nil {
		return nil, fmt.Errorf("get store status: %w", errors.Join(errs...))
	}
	return best, nil
}

func countLedGroups(cluster *wire.StoreClusterStatus) int {
	count := 0
	for _, group := range cluster.Groups {
		if group.Leader != "" {
			count++
		}
	}
	return count
}
