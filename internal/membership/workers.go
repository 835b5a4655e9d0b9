package membership

import (
	"context"
	"sync"
)

// Workers runs one goroutine for each key of a changing set, typically one for each member that a
// node keeps a stream to. The zero value is ready. It is not safe for concurrent use.
type Workers[K comparable] struct {
	cancels map[K]context.CancelFunc
	running sync.WaitGroup
}

// Reconcile starts the functions of expected whose keys are new, and cancels the workers whose keys
// are absent from it.
func (w *Workers[K]) Reconcile(ctx context.Context, expected map[K]func(context.Context)) {
	for key, cancel := range w.cancels {
		if expected[key] == nil {
			cancel()
			delete(w.cancels, key)
		}
	}
	if w.cancels == nil {
		w.cancels = make(map[K]context.CancelFunc)
	}
	for key, work := range expected {
		if w.cancels[key] == nil {
			workerCtx, cancel := context.WithCancel(ctx)
			w.cancels[key] = cancel
			w.running.Go(func() { work(workerCtx) })
		}
	}
}

// Stop cancels every worker and waits for all to return.
func (w *Workers[K]) Stop() {
	for _, cancel := range w.cancels {
		cancel()
	}
	clear(w.cancels)
	w.running.Wait()
}
