package network

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// DescribePeers returns the addresses that a sandbox is connected to as HOST:PORT, sorted, with the
// allowlist's names and without the Runtime API.
func (l Allowlist) DescribePeers(peers []netip.AddrPort) (descriptions []string) {
	for _, peer := range peers {
		if peer != runtimeAPIAddress {
			descriptions = append(descriptions, l.describeAddress(peer))
		}
	}
	slices.Sort(descriptions)
	return descriptions
}

// describeAddress returns an address of the sandbox as HOST:PORT, with the allowlist's name if it has one.
func (l Allowlist) describeAddress(peer netip.AddrPort) string {
	host := cmp.Or(l.findName(peer.Addr()), peer.Addr().String())
	return net.JoinHostPort(host, strconv.Itoa(int(peer.Port())))
}
