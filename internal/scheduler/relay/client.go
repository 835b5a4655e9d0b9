// Package relay carries releases and results between a shard leader and a host when the network
// between just those two has failed.
//
// Such a host keeps its lease, so its invocations may not be run elsewhere. A call that has no direct
// answer is therefore also sent through the schedulers of the host's cell, which renew that lease and
// place work there. Both calls are idempotent and carry their own fencing (host epoch, Raft term and
// assignment), so the path and the number of copies affect no outcome.
package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// hedgeDelay exceeds a shard's failover, and the second for which a host may hold back its answer to
	// a release.
	hedgeDelay = 1200 * time.Millisecond
	// relayTimeout bounds one try through the schedulers.
	relayTimeout = 3 * time.Second
	// relayedPathLifetime is how long a path counts as failed without further evidence.
	relayedPathLifetime = 10 * time.Minute
)

// Config configures a Client or a Server.
type Config struct {
	Endpoint *transport.Endpoint
	Router   *router.Router
	Members  *membership.Watcher
}

// Client sends releases and results, directly whenever it can. It is safe for concurrent use.
type Client struct {
	config Config

	mu sync.Mutex
	// relayedAt holds the paths whose last answer came through a relay. Their calls are hedged at once.
	relayedAt map[path]time.Time
}

// path names the receiver of a call: a host for a release, a shard for a result.
type path struct {
	hostEpoch uint64
	shard     uint32
}

// NewClient returns a client that expects every direct path to work.
func NewClient(config Config) *Client {
	return &Client{config: config, relayedAt: map[path]time.Time{}}
}

// Release sends request to the host at the other end of conn.
func (c *Client) Release(ctx context.Context, conn grpc.ClientConnInterface, request *wire.ReleaseRequest) (*wire.ReleaseResponse, error) {
	return callHedged(ctx, c, path{hostEpoch: request.HostEpoch}, request, wire.RunRelayClient.Release,
		func(ctx context.Context) (*wire.ReleaseResponse, error) {
			return wire.NewHostClient(conn).Release(ctx, request)
		})
}

// Complete sends request to the leader of its shard. It returns nil once the outcome is committed or
// the run is superseded.
func (c *Client) Complete(ctx context.Context, request *wire.CompleteRequest) error {
	_, err := callHedged(ctx, c, path{shard: request.Run.Shard}, request, wire.RunRelayClient.Complete,
		func(ctx context.Context) (*wire.Empty, error) {
			return completeAtLeader(ctx, c.config.Router, request)
		})
	return err
}

func completeAtLeader(ctx context.Context, routes *router.Router, request *wire.CompleteRequest) (*wire.Empty, error) {
	return router.CallMethod(ctx, routes, request.Run.Shard, wire.NewLedgerClient, wire.LedgerClient.Complete, request)
}

type runRequest interface{ GetHostEpoch() uint64 }

type relayMethod[Request runRequest, Response any] func(wire.RunRelayClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// callHedged returns the first answer of callDirectly and of the relays. The relays are tried when
// callDirectly has failed, and every hedgeDelay while it is pending. A call that is answered in time
// starts no goroutine.
func callHedged[Request runRequest, Response any](
	ctx context.Context, c *Client, target path, request Request,
	method relayMethod[Request, Response], callDirectly func(context.Context) (Response, error),
) (Response, error) {
	directCtx, endDirectCall := context.WithCancel(ctx)
	defer endDirectCall()
	relayCtx, endRelayCall := context.WithCancel(ctx)
	defer endRelayCall()

	var relayed Response
	relayErrs := make(chan error, 1)
	hedge := time.AfterFunc(c.getHedgeDelay(target), func() {
		defer endDirectCall()
		for {
			var err error
			relayed, err = callRelays(relayCtx, c.config, request, method)
			if err == nil || !membership.SleepWithJitter(directCtx, hedgeDelay) {
				relayErrs <- err
				return
			}
		}
	})
	response, directErr := callDirectly(directCtx)
	endDirectCall()
	isHedgeUnstarted := hedge.Stop()
	if directErr == nil {
		c.recordDirectAnswer(target)
		return response, nil
	}
	if isHedgeUnstarted {
		hedge.Reset(0)
	}
	if err := <-relayErrs; err != nil {
		return response, errors.Join(directErr, err)
	}
	c.recordRelayedAnswer(target)
	return relayed, nil
}

// callRelays returns the first answer through the schedulers of the host's cell. It asks them together,
// because either may share a machine, and so the partition, with the shard's leader.
func callRelays[Request runRequest, Response any](
	ctx context.Context, config Config, request Request, method relayMethod[Request, Response],
) (response Response, err error) {
	view := config.Members.View()
	host := view.MemberByEpoch(request.GetHostEpoch())
	if host == nil || len(view.Schedulers()) == 0 {
		return response, fmt.Errorf("no scheduler is known for host epoch %d", request.GetHostEpoch())
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	type answer struct {
		response Response
		err      error
	}
	schedulers := view.SchedulersFor(host.Cell)
	answers := make(chan answer, len(schedulers))
	for _, scheduler := range schedulers {
		go func() {
			response, err := method(wire.NewRunRelayClient(config.Endpoint.Conn(scheduler.Address, transport.ClassControl)), ctx, request)
			if err != nil {
				err = fmt.Errorf("relay through %s: %w", scheduler.Name, err)
			}
			answers <- answer{response, err}
		}()
	}
	for range schedulers {
		next := <-answers
		if next.err == nil {
			return next.response, nil
		}
		err = errors.Join(err, next.err)
	}
	return response, err
}

func (c *Client) getHedgeDelay(target path) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if relayedAt, found := c.relayedAt[target]; found && time.Since(relayedAt) < relayedPathLifetime {
		return 0
	}
	return hedgeDelay
}

func (c *Client) recordDirectAnswer(target path) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.relayedAt, target)
}

func (c *Client) recordRelayedAnswer(target path) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, found := c.relayedAt[target]; !found {
		maps.DeleteFunc(c.relayedAt, func(_ path, relayedAt time.Time) bool { return time.Since(relayedAt) >= relayedPathLifetime })
	}
	c.relayedAt[target] = time.Now()
}
