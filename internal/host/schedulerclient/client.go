// Package schedulerclient is the host's end of its streams to the two schedulers of its cell.
//
// The client executes the schedulers' commands through the Host interface and reports the host's state as
// deltas. The host only marks what has changed, and the client reads the state when it sends. No exported
// method but Run calls the Host, so they may be called under any lock.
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

// Host is the part of a host that schedulers control. Only Prefetch may block.
type Host interface {
	// Reserve starts the restore for a credit, if a slot is free. An unclaimed reservation must expire.
	Reserve(*wire.Reservation)
	// CancelReservation frees a reservation that has not been claimed. Unknown IDs are ignored.
	CancelReservation(reservationID uint64)
	Evict(*wire.Eviction)
	// Prefetch returns when the version is open and its idle sandboxes are restored. readyCount is valid
	// with an error too.
	Prefetch(context.Context, *wire.Prefetch) (readyCount int, err error)
	UpdatePlan(*wire.PlanUpdate)
	// GetLoad returns a load that includes the run of every credit that has been passed to SettleCredit.
	GetLoad() *wire.HostLoad
	GetVersionReport(manifest chunk.Hash) *wire.VersionReport
	// ListVersions returns the manifests whose state is not zero.
	ListVersions() []chunk.Hash
	ListMemoryEstimates() []*wire.MemoryEstimate
}

// Config configures a Client.
type Config struct {
	Endpoint *transport.Endpoint
	Members  *membership.Watcher
	Host     Host
	Logger   *slog.Logger
}

// Client keeps a host's streams. It is safe for concurrent use.
type Client struct {
	config       Config
	leaseChanged chan struct{}

	mu      sync.Mutex
	lease   membership.State
	streams map[*schedulerStream]struct{}
	// activeEpoch is that of the cell's active scheduler.
	activeEpoch uint64
}

// New returns a client that opens its streams once SetLease has named an epoch.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	return &Client{config: config, leaseChanged: make(chan struct{}, 1), streams: make(map[*schedulerStream]struct{})}
}

func (c *Client) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// SetLease passes on each state of the host's lease. Without a valid lease the host gets no credits.
func (c *Client) SetLease(state membership.State) {
	c.update(func() { c.lease = state })
	c.ReportLoadNow()
	select {
	case c.leaseChanged <- struct{}{}:
	default:
	}
}

// addToReports calls add for each stream, and schedules its report.
func (c *Client) addToReports(add func(*schedulerStream)) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.streams {
		add(s)
		s.scheduleReportLocked(now)
	}
}

// MarkLoadChanged schedules a report of the load.
func (c *Client) MarkLoadChanged() { c.addToReports(func(*schedulerStream) {}) }

// ReportLoadNow sends a report to every scheduler at once.
func (c *Client) ReportLoadNow() {
	c.addToReports(func(s *schedulerStream) { s.stream.Flush() })
}

// MarkChanged schedules a report of the load and of one version's state.
func (c *Client) MarkChanged(manifest chunk.Hash) {
	c.addToReports(func(s *schedulerStream) { s.changed[manifest] = struct{}{} })
}

// SettleCredit schedules a report that a credit was claimed or will never be.
func (c *Client) SettleCredit(id uint64) {
	c.addToReports(func(s *schedulerStream) { s.pending.SettledCreditIds = append(s.pending.SettledCreditIds, id) })
}

// ReportMemoryEstimate reports a function's new estimate without delay.
func (c *Client) ReportMemoryEstimate(estimate *wire.MemoryEstimate) {
	c.addToReports(func(s *schedulerStream) { s.pending.MemoryEstimates = append(s.pending.MemoryEstimates, estimate) })
	c.Flush()
}

// Flush sends the scheduled report at once to the schedulers that grant credits.
func (c *Client) Flush() {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.streams {
		if s.isActiveLocked(now) {
			s.stream.Flush()
		}
	}
}

func (c *Client) setActiveEpoch(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.activeEpoch != epoch {
		c.activeEpoch = epoch
		c.requestPlanLocked()
	}
}

// requestPlanLocked follows each event after which another scheduler than the active one may have written the host's plan
// last. A scheduler sends only differences unless it is asked, or the stream is new, or it has just become active.
func (c *Client) requestPlanLocked() {
	for s := range c.streams {
		if s.schedulerEpoch == c.activeEpoch {
			s.pending.NeedsPlan = true
			s.scheduleReportLocked(time.Now())
		}
	}
}

// streamKey identifies a stream by the epochs of its two ends.
type streamKey struct {
	hostEpoch, schedulerEpoch uint64
}

// Run keeps one stream to each scheduler of the host's cell until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var workers membership.Workers[streamKey]
	defer workers.Stop()
	for {
		viewChanged := c.config.Members.Changed()
		view := c.config.Members.View()
		var self *wire.Member
		c.update(func() { self = view.MemberByEpoch(c.lease.Epoch) })
		expected := make(map[streamKey]func(context.Context))
		if self != nil {
			for index, scheduler := range view.SchedulersFor(self.Cell) {
				if index == 0 {
					c.setActiveEpoch(scheduler.Epoch)
				}
				expected[streamKey{self.Epoch, scheduler.Epoch}] = func(ctx context.Context) {
					c.config.Endpoint.KeepStream(ctx, scheduler.Address, wire.HostReportsService, transport.StreamOptions{IsLossless: true},
						func(stream *transport.Stream) { c.serveStream(stream, self, scheduler.Epoch) })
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
