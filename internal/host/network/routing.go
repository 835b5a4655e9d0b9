package network

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A datagram to a local port without a socket is dropped, and its send succeeds. To fail such a send,
// routing rules make UDP unreachable except for ephemeral ports, the name server, the allowlist and the ports that the
// sandbox has bound.
const (
	allowPriority = 1 + iota
	denyPriority
	localPriority
)

const (
	portRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
	// ephemeralPorts avoids Linux's default range, in which a server on the host may have its port.
	ephemeralPorts = "61000 65534"
	// maxBoundPorts bounds a namespace's rules. Beyond it every local port is allowed.
	maxBoundPorts = 64
)

var addressFamilies = []int{unix.AF_INET, unix.AF_INET6}

// denyDatagrams adds the rules that a namespace keeps for life. It must be called inside run.
func (n *namespace) denyDatagrams() error {
	if n.deniesDatagrams {
		return nil
	}
	writeIPv4Setting("ip_local_port_range", ephemeralPorts)
	ephemeral, err := readEphemeralPorts()
	for _, family := range addressFamilies {
		deny := newRoutingRule(family, denyPriority)
		deny.IPProto, deny.Table, deny.Type = unix.IPPROTO_UDP, unix.RT_TABLE_UNSPEC, unix.FR_ACT_UNREACHABLE
		familyErr := errors.Join(netlink.RuleAdd(newRoutingRule(family, localPriority)), netlink.RuleDel(newRoutingRule(family, 0)),
			netlink.RuleAdd(deny), netlink.RuleAdd(newPortRule(family, ephemeral)))
		err = errors.Join(err, ignoreMissingFamily(familyErr))
	}
	nameServer := newPortRule(unix.AF_INET, netlink.RulePortRange{Start: nameServerAddress.Port(), End: nameServerAddress.Port()})
	nameServer.Dst = convertAddress(nameServerAddress.Addr()).IPNet
	err = errors.Join(err, netlink.RuleAdd(nameServer))
	n.deniesDatagrams = err == nil
	return err
}

// readEphemeralPorts returns the range of the calling thread's namespace.
func readEphemeralPorts() (ports netlink.RulePortRange, err error) {
	text, err := os.ReadFile(portRangePath)
	if err == nil {
		_, err = fmt.Sscan(string(text), &ports.Start, &ports.End)
	}
	return ports, err
}

// allowDatagrams allows UDP to ports at address, or at any address if that is the zero value, until
// removeSandboxState. isLocal is false for an address that only the default route reaches. It must be called inside run.
func (n *namespace) allowDatagrams(address netip.Addr, ports netlink.RulePortRange, isLocal bool) error {
	for _, family := range addressFamilies {
		added := newPortRule(family, ports)
		if !isLocal {
			added.Table = unix.RT_TABLE_MAIN
		}
		if address.IsValid() {
			if address.Is4() != (family == unix.AF_INET) {
				continue
			}
			added.Dst = convertAddress(address).IPNet
		}
		if err := netlink.RuleAdd(added); err == nil {
			n.routingRules = append(n.routingRules, added)
		} else if ignoreMissingFamily(err) != nil && !errors.Is(err, unix.EEXIST) {
			return fmt.Errorf("allow UDP to ports %d to %d: %w", ports.Start, ports.End, err)
		}
	}
	return nil
}

func newRoutingRule(family, priority int) *netlink.Rule {
	created := netlink.NewRule()
	created.Family, created.Priority, created.Table = family, priority, unix.RT_TABLE_LOCAL
	return created
}

func newPortRule(family int, ports netlink.RulePortRange) *netlink.Rule {
	const lastPort = 65534 // that a rule can name
	created := newRoutingRule(family, allowPriority)
	created.Dport = netlink.NewRulePortRange(min(ports.Start, lastPort), min(ports.End, lastPort))
	return created
}

// ignoreMissingFamily allows for a kernel without IPv6.
func ignoreMissingFamily(err error) error {
	if errors.Is(err, unix.EAFNOSUPPORT) {
		return nil
	}
	return err
}
