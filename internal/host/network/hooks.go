package network

import "sync/atomic"

// hooks holds the callbacks that may change while a sandbox runs.
type hooks struct {
	beforeWrite atomic.Pointer[func() error]
}

// SetBeforeWrite makes the network call hook before it forwards each TCP chunk or UDP datagram of the sandbox's egress. hook may
// block, and may run concurrently. If it fails, the bytes are dropped and their connection is reset. A nil hook removes it.
func (n *Network) SetBeforeWrite(hook func() error) { n.hooks.beforeWrite.Store(&hook) }

func (h *hooks) callBeforeWrite() error {
	if hook := h.beforeWrite.Load(); hook != nil && *hook != nil {
		return (*hook)()
	}
	return nil
}
