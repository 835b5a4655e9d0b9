package runs

import (
	"context"
	"errors"

	"github.com/burst-runtime/burst/internal/wire"
)

var errCancelled = errors.New("the invocation was cancelled")

// newContext returns a context that ends with r.cancel, and with epochCtx until detach is called. detach does not end it,
// because a sandbox may go on working after its result.
func (r *run) newContext(epochCtx context.Context) (ctx context.Context, detach func() bool) {
	ctx, r.cancel = context.WithCancelCause(context.WithoutCancel(epochCtx))
	return ctx, context.AfterFunc(epochCtx, func() { r.cancel(context.Cause(epochCtx)) })
}

// cancelRunLocked ends an assignment, or rejects it in advance if its event has not arrived.
func (t *Table[S]) cancelRunLocked(request *wire.ReleaseRequest) {
	key := getRunKey(request)
	if r := t.active[key]; r == nil {
		t.tombstones.Set(key, tombstone{status: wire.ReleaseStatus_RELEASE_STATUS_REJECTED})
		t.config.Slots.Cancel(request.ReservationId)
	} else if r.outcome == nil {
		r.cancel(errCancelled)
	}
}
