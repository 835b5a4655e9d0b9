package network

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/burst-runtime/burst/api"
)

// MaxEgressRules bounds the listeners that a sandbox holds in the host.
const MaxEgressRules = 64

var (
	// reservedRange holds the Runtime API and the addresses that stand for names.
	reservedRange = netip.PrefixFrom(runtimeAPIAddress.Addr(), 24).Masked()
	localhost     = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	// hostNamePattern needs a letter in the last label, so that a malformed IP
	// address is not taken for a name.
	hostNamePattern = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)*[0-9_-]*[a-z][a-z0-9_-]{0,62}$`)
)

// Allowlist is the set of destinations that a function may reach over TCP and UDP.
// The zero value allows none.
//
// Inside the sandbox an IP address stands for itself, and a name resolves,
// through /etc/hosts, to a loopback address that depends only on the list. A
// copy can therefore keep what its snapshot resolved. The host resolves the
// name for each connection and forwards bytes, so TLS is end to end.
type Allowlist struct {
	rules    []rule
	patterns []pattern
	names    map[string]netip.Addr
}

type rule struct {
	listenAddress netip.AddrPort // in the sandbox
	destination   string         // dialed by the host
	isFromPattern bool
}

// ParseAllowlist parses HOST:PORT entries and patterns. Their order does not matter.
func ParseAllowlist(entries []string) (Allowlist, error) {
	if len(entries) > MaxEgressRules {
		return Allowlist{}, fmt.Errorf("the egress allowlist has %d entries; the limit is %d", len(entries), MaxEgressRules)
	}
	list := Allowlist{names: map[string]netip.Addr{}}
	// A name's address depends on the patterns, so those come first.
	for _, takesPatterns := range []bool{true, false} {
		for _, entry := range slices.Sorted(slices.Values(entries)) {
			if err := list.addEntry(entry, takesPatterns); err != nil {
				return Allowlist{}, fmt.Errorf("egress address %q: %w", entry, err)
			}
		}
	}
	return list, nil
}

// addEntry ignores an entry of the other kind.
func (l *Allowlist) addEntry(entry string, takesPatterns bool) error {
	host, firstPort, lastPort, err := api.SplitEgressAddress(strings.TrimSpace(entry))
	if isPattern := firstPort != lastPort || strings.ContainsAny(host, "*/"); err != nil || isPattern != takesPatterns {
		return err
	} else if isPattern {
		return l.addPattern(strings.ToLower(host), firstPort, lastPort)
	}
	address, err := l.assignAddress(strings.ToLower(host))
	if err == nil {
		l.addRule(rule{listenAddress: netip.AddrPortFrom(address, firstPort), destination: net.JoinHostPort(host, strconv.Itoa(int(firstPort)))})
	}
	return err
}

// addRule lets an exact entry replace a port of a pattern.
func (l *Allowlist) addRule(added rule) {
	if index := l.findRule(added.listenAddress); index < 0 {
		l.rules = append(l.rules, added)
	} else if l.rules[index].isFromPattern {
		l.rules[index] = added
	}
}

// findRule returns an index, or -1.
func (l Allowlist) findRule(listenAddress netip.AddrPort) int {
	return slices.IndexFunc(l.rules, func(allowed rule) bool { return allowed.listenAddress == listenAddress })
}

func isRoutable(address netip.Addr) bool {
	return address.Zone() == "" && (address.IsGlobalUnicast() || address.IsLoopback())
}

func checkAddress(address netip.Addr) error {
	if !isRoutable(address) || reservedRange.Contains(address) || patternNameRange.Contains(address) {
		return fmt.Errorf("%v is link-local, multicast, unspecified or in the reserved range %v or %v", address, reservedRange, patternNameRange)
	}
	return nil
}

// assignAddress returns the address that host has in the sandbox.
func (l *Allowlist) assignAddress(host string) (netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap(), checkAddress(address.Unmap())
	}
	name := strings.TrimSuffix(host, ".")
	if name == "localhost" {
		return localhost, nil
	}
	if !hostNamePattern.MatchString(name) {
		return netip.Addr{}, fmt.Errorf("%q is neither an IP address nor an ASCII host name", host)
	}
	if l.hasPatternFor(name) {
		l.names[name] = l.findPatternAddress(name)
	} else if _, ok := l.names[name]; !ok {
		octets := runtimeAPIAddress.Addr().As4()
		octets[3] += byte(1 + len(l.names))
		l.names[name] = netip.AddrFrom4(octets)
	}
	return l.names[name], nil
}

// WriteHostsFile replaces etc/hosts in a sandbox's root file system. No link in
// the root can redirect the write.
func (l Allowlist) WriteHostsFile(rootDirectory string) error {
	content := fmt.Appendf(nil, "%v localhost\n", localhost)
	for _, name := range slices.Sorted(maps.Keys(l.names)) {
		content = fmt.Appendf(content, "%v %s %s.\n", l.names[name], name, name)
	}
	root, err := os.OpenRoot(rootDirectory)
	if err != nil {
		return fmt.Errorf("write /etc/hosts: %w", err)
	}
	defer root.Close()
	if err := root.WriteFile("etc/hosts", content, 0o644); err != nil {
		return fmt.Errorf("write /etc/hosts: %w", err)
	}
	return nil
}
