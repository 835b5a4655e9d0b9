package membership

import (
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

// HostConnections tracks a node's control connections to hosts, so that those to departed hosts are
// closed and do not reconnect forever. It is safe for concurrent use.
type HostConnections struct {
	endpoint *transport.Endpoint
	router   *router.Router

	mu        sync.Mutex
	addresses map[string]struct{}
}

// NewHostConnections returns an empty set.
func NewHostConnections(endpoint *transport.Endpoint, routes *router.Router) *HostConnections {
	return &HostConnections{endpoint: endpoint, router: routes, addresses: map[string]struct{}{}}
}

// Connect returns the connection to the host at address.
func (c *HostConnections) Connect(address string) *grpc.ClientConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addresses[address] = struct{}{}
	return c.endpoint.Conn(address, transport.ClassControl)
}

// DisconnectDeparted closes the connections to addresses at which view has no host. It keeps those to
// stores and schedulers, which other parts of the node use.
func (c *HostConnections) DisconnectDeparted(view *View) {
	isInUse := make(map[string]bool, len(view.Hosts()))
	for _, member := range slices.Concat(view.Hosts(), view.Schedulers()) {
		isInUse[member.Address] = true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for address := range c.addresses {
		if !isInUse[address] && !slices.ContainsFunc(c.router.Stores(), func(store *wire.Store) bool { return store.Address == address }) {
			delete(c.addresses, address)
			c.endpoint.Disconnect(address)
		}
	}
}
