package network

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
)

var errForbiddenTarget = errors.New("a wildcard, network or port range never allows a node's port or a link-local address")

// ListNodeHostsFunc returns the host names or IP addresses of the cluster's nodes that listen on port.
type ListNodeHostsFunc func(ctx context.Context, port uint16) []string

// SetNodeLister names the ports that no pattern allows. It must precede NewNetwork.
func (p *Pool) SetNodeLister(listNodeHosts ListNodeHostsFunc) {
	p.patternDialer.listNodeHosts = listNodeHosts
}

// patternDialer checks each address after the lookup, because the owner of a name chooses its addresses.
type patternDialer struct {
	dialer
	listNodeHosts ListNodeHostsFunc
	dialAllowed   dialFunc
}

func newPatternDialer(shared *dialer) *patternDialer {
	d := &patternDialer{dialer: *shared, listNodeHosts: func(context.Context, uint16) []string { return nil }, dialAllowed: shared.dialAddress}
	d.dialAddress = d.dialUnlessForbidden
	return d
}

func (d *patternDialer) dialUnlessForbidden(ctx context.Context, network, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	} else if !isRoutable(target.Addr()) {
		return nil, errForbiddenTarget
	}
	for _, host := range d.listNodeHosts(ctx, target.Port()) {
		nodeAddresses, err := d.resolver.lookUp(ctx, host)
		if lookup, isLookup := errors.AsType[*net.DNSError](err); err != nil && (!isLookup || !lookup.IsNotFound) {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		// A node may listen on every address of its machine.
		if slices.Contains(nodeAddresses, target.Addr()) || isOwnAddress(target.Addr()) && slices.ContainsFunc(nodeAddresses, isOwnAddress) {
			return nil, errForbiddenTarget
		}
	}
	return d.dialAllowed(ctx, network, address)
}

// isOwnAddress reports an address of this machine, or that the machine's addresses are unknown.
func isOwnAddress(address netip.Addr) bool {
	if address.IsLoopback() || address.IsUnspecified() {
		return true
	}
	networks, err := net.InterfaceAddrs()
	return err != nil || slices.ContainsFunc(networks, func(network net.Addr) bool { return network.(*net.IPNet).IP.Equal(address.AsSlice()) })
}
