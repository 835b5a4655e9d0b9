package host

import (
	"context"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
)

const (
	// leaveTimeout outlasts an election, and is short enough for the stop of a whole cluster.
	leaveTimeout = 3 * time.Second
	// leaveIdleTime outlasts the credits that stores took for this host before they learned of its drain.
	leaveIdleTime     = 500 * time.Millisecond
	leavePollInterval = 20 * time.Millisecond
)

// Leave drains the host's epoch, and returns once the host has no run and no unsaved result, or when ctx ends. It returns at once
// if the catalog does not answer, and when the lease lapses, because no run can then finish.
func (h *Host) Leave(ctx context.Context) {
	callCtx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	epoch, err := h.lease.Leave(callCtx)
	if err != nil {
		h.config.Logger.Warn("stopping without a drain; interrupted invocations will run again", "error", err)
		return
	}
	h.config.Logger.Info("finishing runs; a second signal stops the node at once", "work", h.DescribeWork())
	for idleSince := time.Now(); time.Since(idleSince) < leaveIdleTime && clock.Sleep(ctx, leavePollInterval); {
		if state := h.lease.State(); !state.Valid || state.Epoch != epoch {
			return
		} else if h.DescribeWork() != "" {
			idleSince = time.Now()
		}
	}
}
