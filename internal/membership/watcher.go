package membership

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// retryDelay is the mean pause before a failed call to the catalog is repeated.
const retryDelay = 100 * time.Millisecond

// Config configures a Watcher or a Relay.
type Config struct {
	Endpoint *transport.Endpoint
	Router   router.GroupCaller
	Logger   *slog.Logger
}

// Watcher holds the newest view that the catalog has sent. It is safe for concurrent use.
type Watcher struct {
	config    Config
	current   atomic.Pointer[publishedView]
	ready     chan struct{}
	readyOnce sync.Once
}

type publishedView struct {
	view     *View
	replaced chan struct{}
}

func newPublishedView(view *View) *publishedView {
	return &publishedView{view: view, replaced: make(chan struct{})}
}

// NewWatcher returns a watcher whose view is empty until Run has received the first update.
func NewWatcher(config Config) *Watcher {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	w := &Watcher{config: config, ready: make(chan struct{})}
	w.current.Store(newPublishedView(NewView(nil)))
	return w
}

// NewStaticWatcher returns a watcher that needs no catalog and no Run. SetView changes its view.
func NewStaticWatcher(members []*wire.Member) *Watcher {
	w := NewWatcher(Config{})
	w.SetView(NewView(members))
	return w
}

// View returns the current view.
func (w *Watcher) View() *View { return w.current.Load().view }

// Changed returns a channel that is closed at the next change. Call it before View to miss none.
func (w *Watcher) Changed() <-chan struct{} { return w.current.Load().replaced }

// SetView replaces the view.
func (w *Watcher) SetView(view *View) { w.announceReplacement(w.current.Swap(newPublishedView(view))) }

func (w *Watcher) announceReplacement(previous *publishedView) {
	close(previous.replaced)
	w.readyOnce.Do(func() { close(w.ready) })
}

// WaitReady blocks until the first view has arrived.
func (w *Watcher) WaitReady(ctx context.Context) error {
	select {
	case <-w.ready:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Follow calls visit with the current view and after each change, until ctx ends. Views that are
// replaced while visit runs are skipped.
func (w *Watcher) Follow(ctx context.Context, visit func(*View)) {
	for {
		current := w.current.Load()
		visit(current.view)
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// Run receives updates from the catalog's leader until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	for {
		err := w.config.Router.Call(ctx, router.CatalogGroup, w.receiveUpdates)
		if !SleepWithJitter(ctx, retryDelay) {
			return nil
		}
		w.config.Logger.Debug("watching members again", "error", err)
	}
}

func (w *Watcher) receiveUpdates(ctx context.Context, conn grpc.ClientConnInterface) error {
	request := &wire.WatchRequest{Revision: w.View().revision, Address: w.config.Endpoint.Address()}
	stream, err := wire.NewMembershipClient(conn).Watch(ctx, request)
	if err != nil {
		return err
	}
	for {
		update, err := stream.Recv()
		if err != nil {
			return err
		}
		w.SetView(w.View().apply(update))
	}
}

// SleepWithJitter sleeps for 0.5 to 1.5 times mean, so that nodes that failed together do not retry
// together. It returns false if ctx has ended.
func SleepWithJitter(ctx context.Context, mean time.Duration) bool {
	return clock.Sleep(ctx, mean/2+rand.N(mean)) && ctx.Err() == nil
}

// IsReady reports whether the first view has arrived.
func (w *Watcher) IsReady() bool {
	select {
	case <-w.ready:
		return true
	default:
		return false
	}
}
