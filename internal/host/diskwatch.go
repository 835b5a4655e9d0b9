package host

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	diskProbeInterval = time.Second
	// diskStallIntervalCount is the number of diskProbeIntervals after which a probe counts as stalled. They are counted one by
	// one, so that a pause of the process is not taken for one of the disk.
	diskStallIntervalCount = 30
)

var errDiskStalled = fmt.Errorf("the disk of the data directory has not answered for %s", diskStallIntervalCount*diskProbeInterval)

// diskWatch detects a disk that has stopped answering. System calls on it cannot be cancelled, and the host keeps its lease.
type diskWatch struct {
	probe     func()
	isStalled atomic.Bool
}

func newDiskWatch(directory string) *diskWatch {
	// A probe that fails has been answered. The disk's users report such errors.
	return &diskWatch{probe: func() { _ = os.WriteFile(filepath.Join(directory, "disk-probe"), nil, 0o600) }}
}

func (w *diskWatch) getFault() error {
	if w.isStalled.Load() {
		return errDiskStalled
	}
	return nil
}

func (w *diskWatch) run(ctx context.Context) error {
	for clock.Sleep(ctx, diskProbeInterval) {
		intervalCount := 0
		_ = runUntilFault(ctx, func() error {
			intervalCount++
			w.isStalled.Store(intervalCount > diskStallIntervalCount)
			return ctx.Err()
		}, func(context.Context) error {
			w.probe()
			return nil
		})
		w.isStalled.Store(false)
	}
	return nil
}

// runUntilFault returns the result of run, or without waiting for it the first error of getFault, which it polls.
func runUntilFault(ctx context.Context, getFault func() error, run func(context.Context) error) error {
	if err := getFault(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(diskProbeInterval):
			if err := getFault(); err != nil {
				return err
			}
		}
	}
}
