package network

import (
	"math"
	"sync/atomic"
	"time"
)

// WriteHook takes a byteCount of zero for a connection attempt. sinceInput is the time since a server has last sent anything to the sandbox.
type WriteHook = func(destination string, byteCount int, sinceInput time.Duration) error

// hooks connects a network to the owner of its sandbox.
type hooks struct {
	beforeWrite atomic.Pointer[WriteHook]
	fail        func(error) // of SetFailureHandler, or nil
	// inputCount is that of Network.CountInputs.
	inputCount atomic.Uint64
	// serverInputAt is nil until a server has sent anything.
	serverInputAt atomic.Pointer[time.Time]
	notices       noticeLog
}

func (h *hooks) reportFailure(err error) {
	h.notices.add(err.Error())
	if h.fail != nil {
		h.fail(err)
	}
}

// SetBeforeWrite makes the network call hook before it connects, and before it forwards each TCP chunk or UDP datagram of the sandbox's egress, except a TLS alert. hook may
// block, and may run concurrently. If it fails, the bytes are dropped and their connection is reset. A nil hook removes it.
func (n *Network) SetBeforeWrite(hook WriteHook) { n.hooks.beforeWrite.Store(&hook) }

func (h *hooks) callBeforeWrite(destination string, byteCount int) error {
	if hook := h.beforeWrite.Load(); hook != nil && *hook != nil {
		sinceInput := time.Duration(math.MaxInt64)
		if inputAt := h.serverInputAt.Load(); inputAt != nil {
			sinceInput = time.Since(*inputAt)
		}
		return (*hook)(destination, byteCount, sinceInput)
	}
	return nil
}

// CountInputs returns a number that grows after the host has sent anything to a socket of the sandbox, apart from the Runtime API's.
func (n *Network) CountInputs() uint64 { return n.hooks.inputCount.Load() }

func (h *hooks) recordInput() { h.inputCount.Add(1) }

func (h *hooks) recordServerInput() {
	now := time.Now()
	h.serverInputAt.Store(&now)
	h.recordInput()
}
