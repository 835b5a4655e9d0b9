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
	// AskPeers starts fetching a sample of version's faults from the hosts at addresses.
	AskPeers(version *wire.Version, addresses []string)
	UpdatePlan(update *wire.PlanUpdate)
	// Prewarm restores unused idle sandboxes of version, up to sandboxCount, and keeps them for hold.
	// readyCount is valid with an error too.
	Prewarm(ctx context.Context, version *wire.Version, sandboxCount int, hold time.Duration) (readyCount int, err error)
	// GetLoad returns a load that includes every Reserve that has returned.
	GetLoad() *wire.HostLoad
	GetVersionReport(manifest chunk.Hash) *wire.VersionReport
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
