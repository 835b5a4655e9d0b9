package sandbox

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/host/cgroup"
	"github.com/burst-runtime/burst/internal/host/sandbox/launcher"
	"github.com/burst-runtime/burst/internal/host/sandbox/seccomp"
)

const (
	// spareCount covers the starts that queue while a cold host fetches its first versions.
	spareCount = 16
	// A launcher is added for each queued start, up to one for every coresPerLauncher.
	coresPerLauncher   = 4
	minLauncherLimit   = 2
	maxLauncherLimit   = 8
	spawnRetryInterval = time.Second
)

// spare is a sandbox that has been prepared for any function.
type spare struct {
	process *launcher.Process
	cgroup  *cgroup.Group // nil if cgroups are off
}

func (s spare) discard() {
	s.process.Discard()
	s.cgroup.Release()
}

// unpooledRequest asks for a spare with a given process ID.
type unpooledRequest struct {
	innerPID int
	reply    chan<- preparation
}

type preparation struct {
	spare
	err error
}

// sparePool keeps the creation of namespaces and cgroups off the start path.
type sparePool struct {
	manager  *Manager
	ready    chan spare
	requests chan struct{} // one for each spare that is neither ready nor being prepared
	unpooled chan unpooledRequest
	failures chan error
	closed   chan struct{}
	workers  sync.WaitGroup

	mu            sync.Mutex
	launcherCount int
	launcherLimit int
	waiterCount   int
}

func newSparePool(manager *Manager) *sparePool {
	p := &sparePool{
		manager: manager, ready: make(chan spare, spareCount), requests: make(chan struct{}, spareCount),
		unpooled: make(chan unpooledRequest), failures: make(chan error), closed: make(chan struct{}), launcherCount: 1,
		launcherLimit: min(max(runtime.GOMAXPROCS(0)/coresPerLauncher, minLauncherLimit), maxLauncherLimit),
	}
	for range spareCount {
		p.requests <- struct{}{}
	}
	p.workers.Go(p.runLauncher)
	return p
}

// take returns a spare whose process ID suits a copy of image, or a boot if image is nil.
func (p *sparePool) take(ctx context.Context, image *Image) (spare, error) {
	if image == nil {
		return p.takeUnpooled(ctx, launcher.BootProcessID)
	}
	if image.process.KeepsProcessID() {
		return p.takeUnpooled(ctx, image.process.Threads[0].ID)
	}
	for {
		prepared, err := p.takePooled(ctx)
		if err != nil || !image.process.UsesID(prepared.process.InnerPID) {
			return prepared, err
		}
		prepared.discard()
	}
}

func (p *sparePool) takeUnpooled(ctx context.Context, innerPID int) (spare, error) {
	reply := make(chan preparation, 1)
	select {
	case p.unpooled <- unpooledRequest{innerPID, reply}:
		result := <-reply
		return result.spare, result.err
	case err := <-p.failures:
		return spare{}, err
	case <-p.closed:
		return spare{}, ErrClosed
	case <-ctx.Done():
		return spare{}, context.Cause(ctx)
	}
}

func (p *sparePool) takePooled(ctx context.Context) (spare, error) {
	select {
	case prepared := <-p.ready:
		p.requests <- struct{}{}
		return prepared, nil
	default:
	}
	p.manager.metrics.spareMisses.Inc()
	p.addWaiters(1)
	defer p.addWaiters(-1)
	select {
	case prepared := <-p.ready:
		p.requests <- struct{}{}
		return prepared, nil
	case err := <-p.failures:
		return spare{}, err
	case <-p.closed:
		return spare{}, ErrClosed
	case <-ctx.Done():
		return spare{}, context.Cause(ctx)
	}
}

func (p *sparePool) addWaiters(count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiterCount += count
	if p.waiterCount > p.launcherCount && p.launcherCount < p.launcherLimit {
		p.launcherCount++
		p.workers.Go(p.runLauncher)
	}
}

func (p *sparePool) close() {
	p.mu.Lock()
	p.launcherLimit = 0
	p.mu.Unlock()
	close(p.closed)
	p.workers.Wait()
	for {
		select {
		case prepared := <-p.ready:
			prepared.discard()
		default:
			return
		}
	}
}

// runLauncher fills the pool, and replaces its launcher after a failure.
func (p *sparePool) runLauncher() {
	for {
		err := p.fillUntilFailure()
		if err == nil {
			return
		}
		p.manager.logger.Warn("cannot prepare a sandbox", "error", err)
		select {
		case p.failures <- err:
		case <-time.After(spawnRetryInterval):
		case <-p.closed:
			return
		}
	}
}

func (p *sparePool) fillUntilFailure() error {
	l, listener, err := launcher.Start(p.manager.shared)
	if err != nil {
		return err
	}
	defer l.Close()
	go seccomp.Serve(listener, p.manager.handleNotification)
	if err := p.manager.cgroups.AddLauncher(l.GetProcessID()); err != nil {
		return err
	}
	for {
		select {
		case <-p.requests:
			prepared, err := p.prepare(l, p.manager.shared.NextProcessID())
			if err != nil {
				p.requests <- struct{}{}
				return err
			}
			p.ready <- prepared
		case request := <-p.unpooled:
			prepared, err := p.prepare(l, request.innerPID)
			request.reply <- preparation{prepared, err}
			if err != nil {
				return err
			}
		case <-p.closed:
			return nil
		}
	}
}

func (p *sparePool) prepare(l *launcher.Launcher, innerPID int) (prepared spare, err error) {
	if prepared.cgroup, err = p.manager.cgroups.Acquire(); err != nil {
		return spare{}, err
	}
	if prepared.process, err = l.Spawn(innerPID, prepared.cgroup.GetAttachment()); err != nil {
		prepared.cgroup.Release()
	}
	return prepared, err
}
