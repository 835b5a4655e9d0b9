package sandbox

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/network"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
)

// A hook may leave connecting to the threads of a pool, which get reconnectTimeout for it.
const reconnectTimeout, reconnectPollInterval = time.Second, 10 * time.Millisecond

// checkConnections adds to info a barrier for each connection that neither its client nor a hook is known to replace.
func (m *Manager) checkConnections(ctx context.Context, directory string, spec Spec, connections []checkpoint.Connection, resolvedNames map[string]netip.Addr,
	report barrier.Report, info *SnapshotInfo,
) error {
	allowlist, err := network.ParseAllowlist(spec.AllowEgress)
	if err != nil {
		return err
	}
	allowlist = allowlist.WithNames(resolvedNames)
	connections = slices.DeleteFunc(connections, func(connection checkpoint.Connection) bool { return describeSocket(connection, report).Reconnects })
	var peers []netip.AddrPort
	for _, connection := range connections {
		if connection.Peer.IsValid() && !connection.IsUDP {
			peers = append(peers, connection.Peer)
		}
	}
	info.ClosedConnections = allowlist.DescribePeers(peers)
	// A connection that the bootstrap reopens would pass for the work of a hook.
	isAmbiguous := slices.ContainsFunc(peers, func(peer netip.AddrPort) bool { return slices.Contains(report.ReopenedPorts, peer.Port()) })
	if len(peers) > 0 && len(peers) == len(connections) && report.HasAfterRestoreHooks && !isAmbiguous && spec.Mode == barrier.Full {
		if isReplaced, err := m.tryReconnectingHooks(ctx, directory, spec, connections); isReplaced || err != nil {
			return err
		}
	}
	for _, connection := range connections {
		description := "an open connection to " + strings.Join(allowlist.DescribePeers([]netip.AddrPort{connection.Peer}), "")
		if connection.IsUDP {
			description = "an open UDP socket that has sent a datagram"
		} else if !connection.Peer.IsValid() {
			description = "a socket that is connecting or has lost its connection"
		}
		info.Barriers = append(info.Barriers, barrier.Barrier{
			Kind: barrier.Connection, Location: describeSocket(connection, report).Location, Description: description,
		})
	}
	return nil
}

// describeSocket combines the entries that report has for connection.
func describeSocket(connection checkpoint.Connection, report barrier.Report) (combined barrier.Socket) {
	for _, socket := range report.Sockets {
		if slices.ContainsFunc(connection.Descriptors, func(descriptor checkpoint.Descriptor) bool { return descriptor.Number == socket.Descriptor }) {
			combined.Location, combined.Reconnects = max(combined.Location, socket.Location), combined.Reconnects || socket.Reconnects
		}
	}
	return combined
}

// tryReconnectingHooks restores a copy, and reports whether its after-restore hooks replace the connections.
func (m *Manager) tryReconnectingHooks(ctx context.Context, directory string, spec Spec, connections []checkpoint.Connection) (bool, error) {
	image, err := m.OpenImage(directory, os.DirFS(directory))
	if err != nil {
		return false, err
	}
	defer image.Close()
	s, err := image.Restore(ctx)
	if err != nil {
		return false, err
	}
	defer func() { s.Kill(); <-s.done }()
	err = s.WaitIdle(ctx, spec.Timeout, nil)
	if _, isInitError := errors.AsType[*InitError](err); isInitError || errors.Is(err, runtimeapi.ErrRestorePollTimeout) {
		return false, nil // a closed connection may be the cause
	} else if err != nil {
		return false, err
	}
	for deadline := time.Now().Add(reconnectTimeout); time.Now().Before(deadline) && clock.Sleep(ctx, reconnectPollInterval); {
		peers, err := checkpoint.ReadSocketPeers(s.process.PID) // fails once the copy has exited
		if err == nil && len(peers) > 0 && areReplaced(connections, peers, len(image.process.Threads) == 1) {
			return true, nil
		}
	}
	return false, ctx.Err()
}

// areReplaced reports whether a copy, whose sockets have peers, has as many connections to each server as its snapshot had.
// Closing them is enough if hasOneThread, because only a hook can then have done it. A reader would also close one as it fails.
func areReplaced(connections []checkpoint.Connection, peers map[uint64]netip.AddrPort, hasOneThread bool) bool {
	missingCounts := map[netip.AddrPort]int{}
	for _, connection := range connections {
		missingCounts[connection.Peer]++
	}
	for _, peer := range peers {
		missingCounts[peer]--
	}
	return !slices.ContainsFunc(connections, func(connection checkpoint.Connection) bool {
		peer, isOpen := peers[connection.Descriptors[0].Number]
		return missingCounts[connection.Peer] > 0 && (!hasOneThread || isOpen && !peer.IsValid())
	})
}
