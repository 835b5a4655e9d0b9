package network

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

// A handler that saw the host's lack of ports or descriptors, or a limit that Lambda lacks, would return it as its own
// error. The sandbox therefore gets no answer, and fails as a whole. See journal/egress-exhaustion.md.
const (
	// maxEgressConnections bounds the TCP connections of a sandbox, and its UDP flows. One process can open at most half as many.
	maxEgressConnections = 2048
	// egressDescriptorDivisor gives the connections of all sandboxes, which take two descriptors each, half of the host's.
	egressDescriptorDivisor = 4
	// minEvictedConnections is the least number of connections for which a sandbox is ended to make room for another's.
	minEvictedConnections = 64
)

var (
	errNoFreePort       = errors.New("the host has no free port in net.ipv4.ip_local_port_range")
	errNoFreeDescriptor = errors.New("the egress of the host's sandboxes uses half of its RLIMIT_NOFILE")
	errSandboxLimit     = fmt.Errorf("the sandbox has reached the limit of %d open connections", maxEgressConnections)

	// exhaustionErrors includes EAGAIN, with which a UDP socket finds no free port.
	exhaustionErrors = []error{errNoFreePort, errNoFreeDescriptor, errSandboxLimit, unix.EMFILE, unix.ENFILE, unix.ENOBUFS, unix.ENOMEM, unix.EAGAIN}
)

func isExhaustion(err error) bool {
	return slices.ContainsFunc(exhaustionErrors, func(cause error) bool { return errors.Is(err, cause) })
}

// SetFailureHandler makes the network call fail if the platform cannot carry the sandbox's egress. fail must end the sandbox without
// accepting a result from it, and must not block. SetFailureHandler must precede OpenSocket.
func (n *Network) SetFailureHandler(fail func(error)) { n.hooks.fail = fail }

// getMaxHostConnections returns the number of connections that a pool's sandboxes may have together.
func getMaxHostConnections() int64 {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for a bad address
	return int64(limit.Cur / egressDescriptorDivisor)
}

// dial connects to the destination of allowed for the sandbox, and reports a failure that the sandbox could not explain or must not see.
func (f *forwarder) dial(ctx context.Context, network string, allowed rule) (outer net.Conn, err error) {
	dial, destination := f.pool.dial, allowed.destination
	if allowed.isFromPattern {
		dial = f.pool.patternDialer.dial
	}
	if err = errNoFreeDescriptor; f.pool.connectionCount.Load() <= f.pool.maxConnectionCount {
		outer, err = dial(ctx, network, destination)
	}
	if lookup, isLookup := errors.AsType[*net.DNSError](err); isLookup && ctx.Err() == nil {
		f.hooks.notices.add(fmt.Sprintf("egress to %s failed: the host cannot resolve the name: %s", destination, lookup.Err))
	} else if errors.Is(err, errForbiddenTarget) {
		f.hooks.notices.add(fmt.Sprintf("egress to %s was denied: %v", destination, errForbiddenTarget))
	} else if isExhaustion(err) {
		f.reportExhaustion(destination, err)
		f.pool.evictLargestUser(len(f.slots), err)
	}
	return outer, err
}

func (f *forwarder) reportExhaustion(destination string, cause error) {
	f.hooks.reportFailure(fmt.Errorf("egress to %s failed: %w", destination, cause))
}

// evictLargestUser ends the sandbox that has the most connections, if those exceed requesterCount.
func (p *Pool) evictLargestUser(requesterCount int, cause error) {
	p.mu.Lock()
	forwarders := slices.Collect(maps.Keys(p.forwarders))
	p.mu.Unlock()
	var largest *forwarder
	largestCount := max(requesterCount, minEvictedConnections-1)
	for _, f := range forwarders {
		if count := len(f.slots); count > largestCount {
			largest, largestCount = f, count
		}
	}
	if largest != nil {
		largest.hooks.reportFailure(fmt.Errorf("the sandbox was ended because it has %d egress connections, the most on its host, and %w", largestCount, cause))
	}
}

func (p *Pool) setForwarderOpen(f *forwarder, isOpen bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isOpen {
		p.forwarders[f] = struct{}{}
	} else {
		delete(p.forwarders, f)
	}
}
