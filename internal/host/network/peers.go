package network

import (
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// DescribePeers returns the addresses that a sandbox is connected to as HOST:PORT, sorted, with the
// allowlist's names and without the Runtime API.
func (l Allowlist) DescribePeers(peers []netip.AddrPort) (descriptions []string) {
	for _, peer := range peers {
		host := peer.Addr().String()
		for name, address := range l.names {
			if address == peer.Addr() {
				host = name
			}
		}
		if peer != runtimeAPIAddress {
			descriptions = append(descriptions, net.JoinHostPort(host, strconv.Itoa(int(peer.Port()))))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}
