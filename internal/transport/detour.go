package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A detour is a connection that a third node relays. The client names the target in a frame, and the relay
// answers once it is connected. Both then leave TLS and use the bare socket, on which the client and the
// target make their own handshake. The client speaks first there, so no byte is left in a buffer.
const (
	detourService   = "detour"
	detourSeparator = "/"
)

// FormatDetour returns an address that reaches targetAddress through the node at relayAddress.
func FormatDetour(relayAddress, targetAddress string) string {
	return relayAddress + detourSeparator + targetAddress
}

// ServeDetours relays connections to the addresses that isAllowed accepts. It must precede Serve. Each
// role of a node may call it.
func (e *Endpoint) ServeDetours(isAllowed func(targetAddress string) bool) {
	if other := e.isDetourAllowed; other != nil {
		e.isDetourAllowed = func(targetAddress string) bool { return other(targetAddress) || isAllowed(targetAddress) }
		return
	}
	e.isDetourAllowed = isAllowed
	e.RegisterFrames(detourService, func(client *FrameConn) {
		var targetAddress wrapperspb.StringValue
		if _, err := client.Receive(&targetAddress); err != nil || !e.isDetourAllowed(targetAddress.Value) {
			return
		}
		ctx, cancel := context.WithTimeout(e.lifetime, unacknowledgedTimeout)
		defer cancel()
		target, err := e.dial(ctx, targetAddress.Value)
		if err != nil {
			return
		}
		defer target.Close()
		if client.Send(&emptypb.Empty{}) != nil {
			return
		}
		// An error in either direction closes both connections, which is how their ends learn of it.
		go func() {
			defer target.Close()
			_, _ = io.Copy(target, client.socket)
		}()
		_, _ = io.Copy(client.socket, target)
	})
}

func (e *Endpoint) dialDetour(ctx context.Context, relayAddress, targetAddress string) (net.Conn, error) {
	raw, err := e.dial(ctx, relayAddress)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
	relay, err := e.openFrames(raw, detourService, e.newClientTLSConfig(framePrefix))
	if err == nil {
		defer relay.stopWatching()
		if err = relay.Send(wrapperspb.String(targetAddress)); err == nil {
			_, err = relay.Receive(&emptypb.Empty{})
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("connect to %s through %s: %w", targetAddress, relayAddress, err), raw.Close())
	}
	return raw, nil
}
