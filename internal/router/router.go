// Package router sends calls to the leaders of the store's Raft groups.
//
// A Router keeps one stream open to every store. Each store announces the member list and the
// groups that it leads, with their terms; the claim with the highest term wins. A store that dies
// silently is therefore superseded as soon as its successor announces itself, and the router needs
// no failure detector of its own. A route is only a hint: the store that receives a call checks its
// own leadership. A store whose stream has ended is also tried through the other stores, so one failed
// link interrupts calls only until it is noticed.
package router

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/retry"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

const (
	// CatalogGroup is the group of the catalog. Groups 1 to ShardCount are ledger shards.
	CatalogGroup = 0
	// DirectoryGroup is the group in which the stores record their own membership.
	DirectoryGroup = math.MaxUint32

	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
)

// Config configures a Router.
type Config struct {
	Endpoint *transport.Endpoint
	// Seeds are addresses of stores. One reachable seed is enough.
	Seeds []string
	// ListsSeveralStores shows that the cluster has more than one store.
	ListsSeveralStores bool
	// HasOwnStore leaves it to a store in this process to bind Endpoint to a cluster.
	HasOwnStore bool
	// FormerClusterID is the cluster to which this node belonged in an earlier run, or zero.
	FormerClusterID uint64
	// IsDeferrable lets stores announce a new leader to other nodes first. Hosts set it.
	IsDeferrable bool
	Logger       *slog.Logger
}

// Router tracks the stores and their leaders. It is safe for concurrent use.
type Router struct {
	config Config
	table  atomic.Pointer[table]
	// hasRefusedCluster is set by the first ErrReplacedCluster.
	hasRefusedCluster atomic.Bool

	mutex sync.Mutex
	// announcements holds the last message of each open stream, by address. Guarded by mutex.
	announcements map[string]*wire.LeaderAnnouncement
	// clusterID is that of the announcements in the table. Guarded by mutex.
	clusterID  uint64
	foreignLog rate.Sometimes
	// hasDetours is set by EnableDetours. Guarded by mutex.
	hasDetours bool
}

// New returns a Router, which knows no store until Run is called.
func New(config Config) (*Router, error) {
	if len(config.Seeds) == 0 {
		return nil, errors.New("create router: Seeds is empty; it needs the address of at least one store")
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	r := &Router{config: config, announcements: map[string]*wire.LeaderAnnouncement{}}
	r.foreignLog.Interval = 10 * time.Second
	r.table.Store(&table{replaced: make(chan struct{})})
	return r, nil
}

// WaitReady blocks until a store has announced the member list and the shard count.
func (r *Router) WaitReady(ctx context.Context) error {
	for {
		current := r.table.Load()
		if current.shardCount > 0 {
			return nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return fmt.Errorf("wait for an answer from a store at %v: %w", r.config.Seeds, ctx.Err())
		}
	}
}

// Seeds returns Config.Seeds.
func (r *Router) Seeds() []string { return r.config.Seeds }

// Changed returns a channel that is closed at the next change of a leader or of the store list.
func (r *Router) Changed() <-chan struct{} { return r.table.Load().replaced }

// ShardCount returns the number of ledger shards, or zero before the router is ready.
func (r *Router) ShardCount() int { return int(r.table.Load().shardCount) }

// Stores returns the current stores sorted by name, reachable or not. The caller must not modify them.
func (r *Router) Stores() []*wire.Store { return r.table.Load().stores }

// ListRemovedStores returns the stores that have left Stores and may hold chunks that those lack, reachable or not.
// The caller must not modify them.
func (r *Router) ListRemovedStores() []*wire.Store { return r.table.Load().removedStores }

// GetRoute returns the announced leader of a group, if there is one.
func (r *Router) GetRoute(groupID uint32) (_ Route, isKnown bool) {
	return r.table.Load().getRoute(groupID)
}

// ShardFor returns the group of an invocation, from 1 to ShardCount. The router must be ready.
// Saved results depend on this mapping, so it must never change.
func (r *Router) ShardFor(function, invocationID string) uint32 {
	return SelectShard(function, invocationID, r.ShardCount())
}

// SelectShard is ShardFor for a caller that knows shardCount.
func SelectShard(function, invocationID string, shardCount int) uint32 {
	hash := fnv.New64a()
	hash.Write([]byte(function))
	hash.Write([]byte{0})
	hash.Write([]byte(invocationID))
	// The low bits of FNV depend only on the low bits of each byte, so fold in the high half.
	sum := hash.Sum64()
	return 1 + uint32(sum^sum>>32)%uint32(shardCount)
}

// Call runs call on a connection to the leader of a group. It repeats call after a not-leader or
// Unavailable error, and cancels and repeats it when another leader is announced, so call must be
// idempotent. Streams that call opens end when it returns. When ctx ends between tries, the error
// wraps ctx.Err() and has the matching gRPC code.
func (r *Router) Call(ctx context.Context, groupID uint32, call func(ctx context.Context, conn grpc.ClientConnInterface) error) error {
	return r.callOnClass(ctx, groupID, transport.ClassControl, call)
}

// CallBulk is Call on the bulk connection, for a payload that the caller passes on. It returns once the
// link has had time for the byteCount that call reports, so that such payloads leave room for control traffic.
func (r *Router) CallBulk(ctx context.Context, groupID uint32, call func(context.Context, grpc.ClientConnInterface) (byteCount int, err error)) error {
	var byteCount int
	err := r.callOnClass(ctx, groupID, transport.ClassBulk, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		byteCount, err = call(ctx, conn)
		return err
	})
	if err != nil {
		return err
	}
	return r.config.Endpoint.WaitToSend(ctx, transport.ClassBulk, byteCount)
}

func (r *Router) callOnClass(ctx context.Context, groupID uint32, class transport.Class, call func(context.Context, grpc.ClientConnInterface) error) error {
	lastErr := errNoLeader
	for delays := retry.NewBackoff(minRetryDelay, maxRetryDelay); ; {
		current := r.table.Load()
		var retryDue <-chan time.Time
		if leader, isKnown := current.getRoute(groupID); isKnown {
			var isFinal bool
			if isFinal, lastErr = r.callLeader(ctx, leader, class, call); isFinal {
				return lastErr
			}
			retryDue = time.After(delays.NextBackOff())
		}
		select {
		case <-current.replaced:
		case <-retryDue:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return &expiredError{groupID: groupID, contextErr: ctx.Err(), lastErr: lastErr}
		}
	}
}

func (r *Router) callLeader(ctx context.Context, leader Route, class transport.Class, call func(context.Context, grpc.ClientConnInterface) error) (isFinal bool, err error) {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(leader.Current, cancel)()
	if leader.HasSeveralStores {
		callContext = transport.WithSeveralStores(callContext)
	}
	err = call(callContext, r.config.Endpoint.Conn(leader.Address, class))
	if err == nil {
		return true, nil
	}
	code := status.Code(err)
	// The cancellation comes from a newer leader or from a closed connection, unless ctx has ended.
	isInterrupted := (code == codes.Canceled || errors.Is(err, context.Canceled)) && ctx.Err() == nil
	return code != codes.Unavailable && !isInterrupted, err
}
