package sandbox

import (
	"context"
	"fmt"
	"os"

	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// waitForSnapshotPoint is waitInitialized for a snapshot, which must not interrupt the requests of other threads.
func (s *Sandbox) waitForSnapshotPoint(ctx context.Context, spec Spec, waiter *network.RequestWaiter) (runtimeapi.Poll, error) {
	poll, err := s.waitInitialized(ctx, spec)
	// A bootstrap waits before its report, because no copy would renew a generator that is created afterwards.
	if err != nil || s.session.HasReportedEntropy() {
		return poll, err
	}
	s.waitForThreadRequests(ctx, waiter)
	return s.waitInitialized(ctx, spec) // the process may have exited, or replaced its poll
}

// waitForThreadRequests requires that one thread is waiting for the Runtime API.
func (s *Sandbox) waitForThreadRequests(ctx context.Context, waiter *network.RequestWaiter) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", s.process.PID)) // fails after the process's exit
	if len(threads) > 1 {
		waiter.WaitForRequests(ctx)
	}
}
