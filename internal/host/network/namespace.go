package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const (
	routePollInterval = 100 * time.Microsecond
	routeTimeout      = 30 * time.Second
)

// loopback has index 1 in every namespace.
var loopback = &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo", Index: 1}}

// getHostNamespace opens the process's own namespace once and keeps it open.
var getHostNamespace = sync.OnceValues(netns.Get)

// namespace is a network namespace that no process is in.
type namespace struct {
	handle          netns.NsHandle
	addresses       []netip.Addr    // added to the loopback interface
	routingRules    []*netlink.Rule // added by allowDatagrams
	deniesDatagrams bool
	hasOpenWindow   bool  // of openLoopbackWindow
	bufferBytes     int64 // of setBufferSize
	// statistics is /proc/net/netstat, or nil before Network.CountAborts.
	statistics *os.File
}

func createNamespace() (*namespace, error) {
	created := &namespace{handle: netns.None()}
	unshare := func() (err error) {
		created.handle, err = netns.New()
		return err
	}
	err := runOnThread(unshare, func() error {
		// Without TIME_WAIT, the next sandbox finds every port free.
		writeIPv4Setting("tcp_max_tw_buckets", "0")
		writeIPv4Setting("ip_unprivileged_port_start", "0") // as in a container, a server may listen on port 80
		writeIPv4Setting("tcp_fastopen", "3")               // for servers too; see configureGateListener
		// The default route leads only to the denialMonitor.
		anywhere := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
		return errors.Join(netlink.LinkSetUp(loopback), netlink.RouteAdd(&netlink.Route{LinkIndex: loopback.Index, Dst: anywhere, Src: localhost.AsSlice()}))
	})
	if err != nil {
		created.close()
		return nil, fmt.Errorf("create network namespace: %w", err)
	}
	return created, nil
}

func (n *namespace) close() {
	_ = n.handle.Close()
	_ = n.statistics.Close() // fails if it is nil
}

// run calls work with the calling thread inside the namespace.
func (n *namespace) run(work func() error) error {
	return runOnThread(func() error { return netns.Set(n.handle) }, work)
}

func runOnThread(enter, work func() error) error {
	hostNamespace, err := getHostNamespace()
	if err != nil {
		return fmt.Errorf("open the host's network namespace: %w", err)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err = enter(); errors.Is(err, unix.EPERM) {
		return fmt.Errorf("the host needs CAP_SYS_ADMIN: %w", err)
	} else if err == nil {
		err = work()
	}
	if returnErr := netns.Set(hostNamespace); returnErr != nil {
		// The host's own sockets would be created in a sandbox's network.
		panic(fmt.Sprintf("return to the host's network namespace: %v", returnErr))
	}
	return err
}

// addAddress makes address local. It must be called inside run.
func (n *namespace) addAddress(address netip.Addr) error {
	if address.IsLoopback() || slices.Contains(n.addresses, address) {
		return nil
	}
	if err := netlink.AddrAdd(loopback, convertAddress(address)); err != nil {
		return fmt.Errorf("add address %v: %w", address, err)
	}
	n.addresses = append(n.addresses, address)
	// The kernel adds the route of an IPv6 address later, from a work queue.
	for deadline := time.Now().Add(routeTimeout); address.Is6(); time.Sleep(routePollInterval) {
		if routes, _ := netlink.RouteGet(address.AsSlice()); len(routes) > 0 && routes[0].Type == unix.RTN_LOCAL {
			break
		} else if time.Now().After(deadline) {
			return fmt.Errorf("address %v has no local route after %s", address, routeTimeout)
		}
	}
	return nil
}

// removeSandboxState undoes addAddress and allowDatagrams.
func (n *namespace) removeSandboxState() error {
	if len(n.addresses)+len(n.routingRules) == 0 {
		return nil
	}
	return n.run(func() error {
		var errs []error
		for _, address := range n.addresses {
			errs = append(errs, netlink.AddrDel(loopback, convertAddress(address)))
		}
		for _, added := range n.routingRules {
			errs = append(errs, netlink.RuleDel(added))
		}
		n.addresses, n.routingRules = nil, nil
		return errors.Join(errs...)
	})
}

func convertAddress(address netip.Addr) *netlink.Addr {
	mask := net.CIDRMask(address.BitLen(), address.BitLen())
	return &netlink.Addr{IPNet: &net.IPNet{IP: address.AsSlice(), Mask: mask}, Flags: unix.IFA_F_NODAD}
}
