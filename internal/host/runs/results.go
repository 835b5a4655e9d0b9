package runs

import (
	"context"

	"github.com/burst-runtime/burst/internal/host/slots"
	"github.com/burst-runtime/burst/internal/wire"
)

// maxSlotlessResultBytes bounds the large results that wait for their commit without a slot. Any further one keeps its
// slot, so a host starts no runs while the stores cannot take its results.
const maxSlotlessResultBytes = 64 << 20

// chargeResult returns nil if the slot of r may be freed. Otherwise that must wait for the end of the returned context.
func (t *Table[S]) chargeResult(r *run, byteCount int) (uncommitted context.Context) {
	if byteCount <= wire.SmallPayloadBytes {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.active[r.key] != r {
		return nil
	}
	uncommitted, r.onAcknowledged = context.WithCancel(t.ctx)
	if !t.slotlessResultBytes.TryAcquire(int64(byteCount)) {
		return uncommitted
	}
	context.AfterFunc(uncommitted, func() { t.slotlessResultBytes.Release(int64(byteCount)) })
	return nil
}

// freeSlot calls closeOutput once the sandbox has finished, which may be after its result. It does not wait.
func (t *Table[S]) freeSlot(r *run, slot *slots.Claim[S], result handlerResult, isReusable bool, closeOutput func()) {
	uncommitted, becameIdle := t.chargeResult(r, len(result.Body)), result.BecameIdle
	if uncommitted == nil && becameIdle == nil {
		slot.Free(isReusable)
		return
	}
	t.goroutines.Go(func() {
		if becameIdle != nil {
			isReusable = <-becameIdle && isReusable
			closeOutput()
		}
		if uncommitted != nil {
			if sandbox, _, err := slot.WaitRestored(uncommitted); err == nil && isReusable {
				sandbox.Freeze()
			} else if err == nil {
				sandbox.Kill()
			}
			<-uncommitted.Done()
		}
		slot.Free(isReusable)
	})
}
