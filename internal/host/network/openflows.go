package network

import "slices"

// HasSentDatagrams reports whether the sandbox has sent a datagram from localPort to an allowed address.
func (n *Network) HasSentDatagrams(localPort uint16) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.datagrams != nil && slices.ContainsFunc(n.datagrams.flows.Keys(), func(key flowKey) bool { return key.client.Port() == localPort })
}
