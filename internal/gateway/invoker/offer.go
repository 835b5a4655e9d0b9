package invoker

import (
	"crypto/sha256"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

// For offerInterval after a refusal, a function's large events are offered by hash first. That adds
// a round trip to those that are accepted, and keeps the refused ones off the links to the stores,
// where every other function's requests would queue behind them.
const offerInterval = 2 * time.Second

// choosePayload returns either the event or its hash.
func (i *Invoker) choosePayload(request Request) (data, offeredHash []byte) {
	data = request.Event.data
	if len(data) <= smallEventBytes {
		return data, nil
	}
	if refusedAt, found := i.refusalTimes.Load(request.Function); !found || time.Since(refusedAt.(time.Time)) > offerInterval {
		return data, nil
	}
	hash := sha256.Sum256(data)
	return nil, hash[:]
}

// noteDecision keeps at most one entry for each deployed function, since no other can be refused.
func (i *Invoker) noteDecision(request Request, status wire.InvocationStatus) {
	if status == wire.InvocationStatus_INVOCATION_STATUS_REFUSED && len(request.Event.data) > smallEventBytes {
		i.refusalTimes.Store(request.Function, time.Now())
	}
}
