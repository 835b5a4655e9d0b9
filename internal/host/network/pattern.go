package network

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// maxResolvedNames bounds the names that one sandbox looks up through wildcards.
const maxResolvedNames = 4096

// patternNameRange holds the addresses of the names that a pattern matches. No network routes it. It is not on loopback, where the
// kernel would refuse a connection before the host listens for it. See journal/egress-patterns.md.
var patternNameRange = netip.MustParsePrefix("240.0.0.0/5")

var errNameLimit = fmt.Errorf("the sandbox has looked up %d names through wildcards, which is the limit", maxResolvedNames)

// pattern is an entry with a wildcard, a network or a range of ports. It allows only TCP.
type pattern struct {
	// name is a host name, "*.SUFFIX" or "*". If it is empty, network applies.
	name                string
	network             netip.Prefix
	firstPort, lastPort uint16
}

func (p pattern) matchesName(name string) bool {
	suffix, isWildcard := strings.CutPrefix(p.name, "*")
	return name == p.name || isWildcard && strings.HasSuffix(name, suffix)
}

// addPattern takes a host in lower case. Loopback and IPv6 addresses cannot be opened on demand, so each of their ports becomes a rule.
func (l *Allowlist) addPattern(host string, firstPort, lastPort uint16) error {
	added := pattern{name: strings.TrimSuffix(host, "."), firstPort: firstPort, lastPort: lastPort}
	if added.name == "localhost" {
		host = localhost.String()
	}
	network, err := netip.ParsePrefix(host)
	if address, addressErr := netip.ParseAddr(host); addressErr == nil && address.Zone() == "" {
		network, err = address.Unmap().Prefix(address.Unmap().BitLen())
	}
	switch {
	case err != nil && added.name != "*" && !hostNamePattern.MatchString(strings.TrimPrefix(added.name, "*.")):
		return fmt.Errorf("%q is neither an IP address, a network such as 10.0.0.0/24, an ASCII host name nor a wildcard such as *.example.com", host)
	case err != nil:
		if !strings.HasPrefix(added.name, "*") {
			l.names[added.name] = l.findPatternAddress(added.name)
		}
	case network != network.Masked():
		return fmt.Errorf("%v has bits beyond its prefix; the network is %v", network, network.Masked())
	case network.Addr().Is6() || network.Addr().IsLoopback():
		return l.expandPattern(network, firstPort, lastPort)
	default:
		if network.Bits() >= linkLocalPrefixBits {
			if err := checkAddress(network.Addr()); err != nil {
				return err
			}
		}
		added.name, added.network = "", network
	}
	l.patterns = append(l.patterns, added)
	return nil
}

// linkLocalPrefixBits is the length of 169.254.0.0/16. A larger network is valid, and its forbidden addresses are denied one by one.
const linkLocalPrefixBits = 16

func (l *Allowlist) expandPattern(network netip.Prefix, firstPort, lastPort uint16) error {
	for address := network.Addr(); network.Contains(address); address = address.Next() {
		if err := checkAddress(address); err != nil {
			return err
		}
		for port := int(firstPort); port <= int(lastPort); port++ {
			target := netip.AddrPortFrom(address, uint16(port))
			if l.addRule(rule{listenAddress: target, destination: target.String(), isFromPattern: true}); len(l.rules) > MaxEgressRules {
				return errors.New("each port of each loopback or IPv6 address counts as one entry, and the limit is " + strconv.Itoa(MaxEgressRules))
			}
		}
	}
	return nil
}

// findPatternAddress depends on other names only after a collision, so an address that one copy has
// stored for another means the same name there, or none.
func (l Allowlist) findPatternAddress(name string) netip.Addr {
	if address, isKnown := l.names[name]; isKnown {
		return address
	}
	for hash := xxhash.Sum64String(name); ; hash++ {
		address := netip.AddrFrom4([4]byte{patternNameRange.Addr().As4()[0] | byte(hash>>24&7), byte(hash >> 16), byte(hash >> 8), byte(hash)})
		if l.findName(address) == "" {
			return address
		}
	}
}

func (l Allowlist) findName(address netip.Addr) string {
	for name, other := range l.names {
		if other == address {
			return name
		}
	}
	return ""
}

func (l Allowlist) hasPatternFor(name string) bool {
	return slices.ContainsFunc(l.patterns, func(p pattern) bool { return p.matchesName(name) })
}

// isOnDemand reports an address that must not be local in the sandbox's namespace, because a pattern may allow any of its ports.
func (l Allowlist) isOnDemand(address netip.Addr) bool {
	return len(l.patterns) > 0 && !address.IsLoopback() &&
		(patternNameRange.Contains(address) || slices.ContainsFunc(l.patterns, func(p pattern) bool { return p.network.Contains(address) }))
}

// findPatternRule returns the rule that a pattern makes for an address of the sandbox.
func (l Allowlist) findPatternRule(target netip.AddrPort) (_ rule, isAllowed bool) {
	name := l.findName(target.Addr())
	isAllowed = l.isOnDemand(target.Addr()) && slices.ContainsFunc(l.patterns, func(p pattern) bool {
		matchesHost := name != "" && p.matchesName(name) || p.network.Contains(target.Addr()) && checkAddress(target.Addr()) == nil
		return matchesHost && target.Port() >= p.firstPort && target.Port() <= p.lastPort
	})
	if name == "" {
		return rule{target, target.String(), true}, isAllowed
	}
	return rule{target, net.JoinHostPort(name, strconv.Itoa(int(target.Port()))), true}, isAllowed
}

// WithNames returns the list with the result of Network.ListResolvedNames, so that a copy can use the addresses that its snapshot holds.
func (l Allowlist) WithNames(resolved map[string]netip.Addr) Allowlist {
	names := map[string]netip.Addr{}
	maps.Copy(names, l.names)
	maps.Copy(names, resolved)
	l.names = names
	return l
}

// ListResolvedNames returns the names that patterns match and that the sandbox may have looked up.
func (n *Network) ListResolvedNames() map[string]netip.Addr {
	names := maps.Clone(n.currentAllowlist.Load().names)
	maps.DeleteFunc(names, func(_ string, address netip.Addr) bool { return !patternNameRange.Contains(address) })
	return names
}

// resolveName gives a name that a wildcard matches its address at the first lookup. Calls must not overlap.
func (n *Network) resolveName(name string) (address netip.Addr, isAllowed bool, err error) {
	list := n.currentAllowlist.Load()
	if name == "localhost" {
		return localhost, true, nil
	} else if address, isAllowed = list.names[name]; isAllowed || !hostNamePattern.MatchString(name) || !list.hasPatternFor(name) {
		return address, isAllowed, nil
	} else if len(list.names) >= maxResolvedNames {
		return address, false, errNameLimit
	}
	address = list.findPatternAddress(name)
	n.currentAllowlist.Store(new(list.WithNames(map[string]netip.Addr{name: address})))
	return address, true, nil
}
