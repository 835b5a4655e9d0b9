package invoker

import (
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// An offer submits an event's hash, and the event follows once the leader holds a slot for it. That
// adds a round trip to an acceptance, and keeps refused events off the links to the stores, where
// every other request would queue behind them. A large event is always offered, and one between small
// and large for offerInterval after a refusal of its function.
const offerInterval = 2 * time.Second

// choosePayload returns either the event or its hash.
func (i *Invoker) choosePayload(request Request) (data, offeredHash []byte) {
	event := request.Event
	if len(event.data) > largeEventBytes || len(event.data) > smallEventBytes && i.wasRefusedRecently(request.Function) {
		if event.requestHash != nil {
			return nil, event.requestHash
		}
		return nil, event.hasher.Sum(nil)
	}
	return event.data, nil
}

func (i *Invoker) wasRefusedRecently(function string) bool {
	refusedAt, found := i.refusalTimes.Load(function)
	return found && time.Since(refusedAt.(time.Time)) <= offerInterval
}

// noteDecision keeps at most one entry for each deployed function, since no other can be refused.
func (i *Invoker) noteDecision(request Request, status wire.InvocationStatus) {
	if status == wire.InvocationStatus_INVOCATION_STATUS_REFUSED && len(request.Event.data) > smallEventBytes {
		i.refusalTimes.Store(request.Function, time.Now())
	}
}
