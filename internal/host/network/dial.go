package network

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"
)

const (
	// dialTimeout ends the attempt on one address. The sandbox's next SYN starts another.
	dialTimeout = 10 * time.Second
	// attemptDelay separates the attempts on a name's addresses. It is the minimum that RFC 8305 recommends.
	attemptDelay = 100 * time.Millisecond
	// An address that a later one has overtaken is tried last for demotionTime.
	demotionTime        = 30 * time.Second
	maxDemotedAddresses = 1024
	// maxPortAttempts bounds the search for a local port whose previous connection is in TIME_WAIT.
	maxPortAttempts = 32
)

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// dialer connects the host to the destinations of allowlists.
type dialer struct {
	resolver    *resolver
	dialAddress dialFunc
	demotedAt   *lru.Cache[string, time.Time] // by IP:PORT
}

func newDialer() *dialer {
	demotedAt, _ := lru.New[string, time.Time](maxDemotedAddresses) // the size is valid
	return &dialer{resolver: newResolver(), dialAddress: dialAddress, demotedAt: demotedAt}
}

// dial connects to destination, which is HOST:PORT, over "tcp" or "udp".
func (d *dialer) dial(ctx context.Context, network, destination string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(destination)
	if err != nil {
		return nil, err
	}
	addresses, err := d.resolver.lookUp(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	var preferred, demoted []string
	for _, address := range addresses {
		target := net.JoinHostPort(address.String(), port)
		if d.isDemoted(network, address, target) {
			demoted = append(demoted, target)
		} else {
			preferred = append(preferred, target)
		}
	}
	targets := slices.Concat(preferred, demoted)
	if len(targets) == 1 {
		return d.dialAddress(ctx, network, targets[0])
	}
	return d.dialFastest(ctx, network, targets)
}

func (d *dialer) isDemoted(network string, address netip.Addr, target string) bool {
	if network == "udp" { // No handshake shows which address has a server, so IPv4 comes first.
		return address.Is6()
	}
	demotedAt, _ := d.demotedAt.Peek(target)
	return d.resolver.getTime().Sub(demotedAt) < demotionTime
}

// dialFastest starts an attempt on the next of targets after each failure or attemptDelay, and returns the first connection.
func (d *dialer) dialFastest(ctx context.Context, network string, targets []string) (net.Conn, error) {
	type outcome struct {
		index int
		conn  net.Conn
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, errs := make(chan outcome), make([]error, len(targets))
	runAttempt := func(index int) {
		conn, err := d.dialAddress(ctx, network, targets[index])
		select {
		case outcomes <- outcome{index, conn, err}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	for startedCount, failedCount := 0, 0; failedCount < len(targets); {
		var delayEnded <-chan time.Time
		if startedCount < len(targets) {
			go runAttempt(startedCount)
			startedCount, delayEnded = startedCount+1, time.After(attemptDelay)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-delayEnded:
		case next := <-outcomes:
			if next.err == nil {
				for index, target := range targets[:next.index] {
					if errs[index] == nil {
						d.demotedAt.Add(target, d.resolver.getTime())
					}
				}
				return next.conn, nil
			}
			errs[next.index], failedCount = next.err, failedCount+1
		}
	}
	// An address that the host could not try might have answered.
	return nil, errs[max(0, slices.IndexFunc(errs, isExhaustion))]
}

// allowPortReuse lets a later socket bind to the port while this one's connection is in TIME_WAIT.
var allowPortReuse = controlSocket(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) })

// dialAddress connects to target, which is IP:PORT. All sandboxes share the host's ephemeral ports, and each closed connection keeps one
// in TIME_WAIT for a minute. The kernel chooses no such port by itself, but connects from one that is named, if the server uses TCP timestamps.
func dialAddress(ctx context.Context, network, target string) (net.Conn, error) {
	config := net.Dialer{Timeout: dialTimeout, KeepAliveConfig: defaultKeepAlive}
	if network == "udp" {
		return config.DialContext(ctx, network, target)
	}
	config.Control = allowPortReuse
	conn, err := config.DialContext(ctx, network, target)
	if !errors.Is(err, unix.EADDRNOTAVAIL) {
		return conn, err
	}
	ports, rangeErr := readEphemeralPorts()
	if rangeErr != nil {
		return nil, errors.Join(err, rangeErr)
	}
	// A host without an IPv6 address gives the same error. For UDP it has no other cause.
	if probe, probeErr := config.DialContext(ctx, "udp", target); probeErr == nil {
		probe.Close()
	} else if errors.Is(probeErr, unix.EADDRNOTAVAIL) {
		return nil, &net.OpError{Op: "dial", Net: network, Err: unix.ENETUNREACH}
	}
	for range maxPortAttempts {
		config.LocalAddr = &net.TCPAddr{Port: int(ports.Start) + rand.IntN(int(ports.End-ports.Start)+1)}
		if conn, reuseErr := config.DialContext(ctx, network, target); !errors.Is(reuseErr, unix.EADDRNOTAVAIL) && !errors.Is(reuseErr, unix.EADDRINUSE) {
			return conn, reuseErr
		}
	}
	return nil, errNoFreePort
}
