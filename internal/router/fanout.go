package router

import (
	"math/rand/v2"
	"time"
)

// fanOutSpacing is the mean time between the copies of a message that a store sends to every host.
// Sent together, 2,000 copies and their acknowledgements delay the store's Raft messages beyond the
// decision deadline; see journal/store-fan-out.md.
const fanOutSpacing = 200 * time.Microsecond

// DrawFanOutDelay returns how long a store holds back one copy of a message for receiverCount nodes.
func DrawFanOutDelay(receiverCount int) time.Duration {
	return rand.N(time.Duration(max(receiverCount, 1)) * fanOutSpacing)
}
