// Package schedulerclient is the host's half of its sessions with the two schedulers of its cell.
//
// The client executes the schedulers' commands through the Host interface and reports the host's
// state as deltas. The host only marks a version as changed; the client reads the state when it
// sends. It calls no Host method from MarkChanged or SetLease, so both may be called under any lock.
package schedulerclient

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// Load is a host's use of its slots.
type Load struct {
	// BusyCount counts reserved and running slots. Idle sandboxes can be evicted and do not count.
	BusyCount int
	// RestoringCount counts restores that are queued or in progress.
	RestoringCount int
	// Exhausted is set while the host lacks the memory or restore capacity for another reservation.
	Exhausted bool
	// StartCapacity is the number of further reservations that the host has the CPU for, or zero for any.
	StartCapacity int
	// PeerBytes is the total of chunk bytes received from other hosts. A change needs no report.
	PeerBytes uint64
	CoreCount int
	// ResidencyBytes is the memory that the host offers for the pages of filled versions.
	ResidencyBytes uint64
	// EvictedOwnedBytes is the total size of the chunks that the host owned and had to evict.
	EvictedOwnedBytes uint64
	// CacheBytes is the capacity of the chunk cache.
	CacheBytes uint64
	// Fault says why the host cannot start any sandbox.
	Fault string
}

// VersionState is what a host holds of one version. The zero value means nothing.
type VersionState struct {
	// BusyCount counts the version's reserved and running slots.
	BusyCount int
	// IdleCount counts sandboxes that a reservation can take without a restore.
	IdleCount int
	// Cached is set when the working set is on the host, in memory or on disk.
	Cached bool
	// Loading is set while the working set is arriving.
	Loading bool
	// StoredPermille and InstalledPermille are the thousandths of a filled version, weighted by expected use,
	// that are on disk and in the page cache.
	StoredPermille, InstalledPermille int
}

// Advice is work on a version's chunks that no command waits for; see wire.Prefetch.
type Advice struct {
	Fill, Retain bool
	Peers        []string
}

// Host is the part of a host that schedulers control. Only Prefetch and Prewarm may block.
type Host interface {
	// Reserve takes a slot for version and starts its restore, or returns false. A repeated
	// reservationID returns true and takes no slot, even after its release or cancellation, because
	// a hedged request reaches the host through two schedulers. An unreleased reservation must expire.
	Reserve(reservationID uint64, version *wire.Version) bool
	// CancelReservation frees a reservation that has not been released. Unknown IDs are ignored.
	CancelReservation(reservationID uint64)
	// Prefetch returns when version's working set is cached.
	Prefetch(ctx context.Context, version *wire.Version) error
	// Advise starts the work of advice that is not done or in progress.
	Advise(version *wire.Version, advice Advice)
	// Prewarm restores unused idle sandboxes of version, up to sandboxCount, and keeps them for hold.
	// readyCount is valid with an error too.
	Prewarm(ctx context.Context, version *wire.Version, sandboxCount int, hold time.Duration) (readyCount int, err error)
	// GetLoad returns a load that includes every Reserve that has returned.
	GetLoad() Load
	GetVersionState(manifest chunk.Hash) VersionState
	// ListVersions returns the manifests whose state is not zero.
	ListVersions() []chunk.Hash
}

// Config configures a Client.
type Config struct {
	Endpoint *transport.Endpoint
	Members  *membership.Watcher
	Host     Host
	Logger   *slog.Logger
}

// Client keeps a host's sessions. It is safe for concurrent use.
type Client struct {
	config       Config
	leaseChanged chan struct{}

	mu       sync.Mutex
	lease    membership.State
	sessions map[*schedulerStream]struct{}
}

// New returns a client that opens its sessions once SetLease has named an epoch.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Client{config: config, leaseChanged: make(chan struct{}, 1), sessions: make(map[*schedulerStream]struct{})}
}

// SetLease passes on each state of the host's lease. Without a valid lease the host is reported as
// exhausted.
func (c *Client) SetLease(state membership.State) {
	c.mu.Lock()
	c.lease = state
	c.mu.Unlock()
	c.MarkLoadChanged()
	select {
	case c.leaseChanged <- struct{}{}:
	default:
	}
}

// MarkChanged schedules a report of the load and of one version's state. Call it after either has
// changed, other than inside Reserve. When a run ends, call it before sending the result.
func (c *Client) MarkChanged(manifest chunk.Hash) { c.markChangedExcept(nil, manifest) }

func (c *Client) markChangedExcept(excluded *schedulerStream, manifest chunk.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for session := range c.sessions {
		if session != excluded {
			session.markChanged(manifest)
		}
	}
}

// MarkLoadChanged schedules a report of the load alone.
func (c *Client) MarkLoadChanged() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for session := range c.sessions {
		session.markLoadChanged()
	}
}

func (c *Client) getLease() membership.State {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lease
}

// sessionKey identifies a session by the epochs of its two ends.
type sessionKey struct {
	hostEpoch, schedulerEpoch uint64
}

// Run keeps one session to each scheduler of the host's cell until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var workers membership.Workers[sessionKey]
	defer workers.Stop()
	for {
		viewChanged := c.config.Members.Changed()
		view := c.config.Members.View()
		expected := make(map[sessionKey]func(context.Context))
		if self := view.MemberByEpoch(c.getLease().Epoch); self != nil {
			for _, scheduler := range view.SchedulersFor(self.Cell) {
				expected[sessionKey{self.Epoch, scheduler.Epoch}] = func(ctx context.Context) {
					c.keepSession(ctx, self, scheduler)
				}
			}
		}
		workers.Reconcile(ctx, expected)
		select {
		case <-viewChanged:
		case <-c.leaseChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

// keepSession opens a session to scheduler again whenever it breaks, until ctx ends.
func (c *Client) keepSession(ctx context.Context, self, scheduler *wire.Member) {
	for {
		session := newSchedulerStream(c, self, scheduler)
		c.mu.Lock()
		c.sessions[session] = struct{}{}
		c.mu.Unlock()

		err := session.run(ctx)

		c.mu.Lock()
		delete(c.sessions, session)
		c.mu.Unlock()
		if !membership.SleepWithJitter(ctx, reconnectDelay) {
			return
		}
		c.config.Logger.Debug("reopening scheduler session", "scheduler", scheduler.Name, "error", err)
	}
}
