package placer

import (
	"context"
	"errors"

	"github.com/burst-runtime/burst/internal/wire"
)

// Async implements dispatch.Placer.
type Async struct{ *Placer }

// Place does not block.
func (a Async) Place(request *wire.PlaceRequest, done func(*wire.PlaceResponse)) {
	go func() {
		placement, err := a.Placer.Place(context.Background(), request)
		var response *wire.PlaceResponse
		if refusal, isRefused := errors.AsType[*RefusedError](err); isRefused {
			response = &wire.PlaceResponse{RetryAfterMs: uint32(refusal.RetryAfter.Milliseconds()), RefusalReason: refusal.Reason}
		} else if err == nil {
			response = &wire.PlaceResponse{Placement: placement}
		}
		done(response)
	}()
}
