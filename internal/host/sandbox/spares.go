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
	// spareCount sandboxes wait in the pool, and one more with each launcher.
	spareCount         = 3
	maxLaunchers       = 8
	coresPerLauncher   = 4
	spawnRetryInterval = time.Second
)

// spare is a sandbox that has been prepared for any function.
type spare struct {
	process *launcher.Process
	cgroup  *cgroup.Group // may be nil
}

// sparePool keeps the creation of namespaces and cgroups off the start path. It
// starts with one launcher, and adds more while starts are queuing.
type sparePool struct {
	manager  *Manager
	ready    chan spare
	failures chan error
	closed   chan struct{}
	workers  sync.WaitGroup

	mu            sync.Mutex
	launcherCount int
	waiterCount   int
}

func newSparePool(manager *Manager) *sparePool {
	p := &sparePool{
		manager: manager, ready: make(chan spare, spareCount), failures: make(chan error), closed: make(chan struct{}), launcherCount: 1,
	}
	p.workers.Go(p.runLauncher)
	return p
}

func (p *sparePool) take(ctx context.Context) (spare, error) {
	select {
	case prepared := <-p.ready:
		return prepared, nil
	default:
	}
	p.manager.metrics.spareMisses.Inc()
	p.addWaiters(1)
	defer p.addWaiters(-1)
	select {
	case prepared := <-p.ready:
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
	if p.waiterCount > p.launcherCount && p.launcherCount < min(maxLaunchers, runtime.GOMAXPROCS(0)/coresPerLauncher) {
		p.launcherCount++
		p.workers.Go(p.runLauncher)
	}
}

func (p *sparePool) close() {
	p.mu.Lock()
	p.launcherCount = maxLaunchers // no more may start
	p.mu.Unlock()
	close(p.closed)
	p.manager.Resume() // a suspended spare would never finish its preparation
	p.workers.Wait()
	for {
		select {
		case prepared := <-p.ready:
			p.discard(prepared)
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
	go func() {
		if err := seccomp.Serve(listener, p.manager.handleNotification); err != nil {
			p.manager.logger.Error("cannot serve the sandboxes' system calls", "error", err)
		}
	}()
	for {
		prepared, err := p.prepare(l)
		if err != nil {
			return err
		}
		select {
		case p.ready <- prepared:
		case <-p.closed:
			p.discard(prepared)
			return nil
		}
	}
}

func (p *sparePool) prepare(l *launcher.Launcher) (prepared spare, err error) {
	if prepared.cgroup, err = p.manager.memory.acquire(); err != nil {
		return spare{}, err
	}
	var cgroupPaths []string
	if prepared.cgroup != nil {
		cgroupPaths = []string{prepared.cgroup.AttachPath()}
	}
	if prepared.process, err = l.Spawn(cgroupPaths); err != nil {
		p.manager.memory.release(prepared.cgroup)
	}
	return prepared, err
}

func (p *sparePool) discard(prepared spare) {
	prepared.process.Discard()
	p.manager.memory.release(prepared.cgroup)
}
