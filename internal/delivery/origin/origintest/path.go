package origintest

import (
	"context"
	"io"
	"net"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/link"
	"github.com/burst-runtime/burst/internal/wire"
)

// Path is an origin.StoreLister whose addresses are proxies for the stores, so that a test can cut one
// node off from the stores alone.
type Path struct {
	// Requests and Replies each hold the bytes of one direction while closed.
	Requests, Replies link.Gate

	stores []*wire.Store
}

// NewPath returns an open path to the current stores.
func (c *Cluster) NewPath() *Path {
	path := &Path{}
	for _, store := range c.Stores() {
		listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = listener.Close() })
		path.stores = append(path.stores, &wire.Store{Name: store.Name, Address: listener.Addr().String()})
		go path.forwardConnections(c.t.Context(), listener, store.Address)
	}
	return path
}

// Stores implements origin.StoreLister.
func (p *Path) Stores() []*wire.Store { return p.stores }

func (p *Path) forwardConnections(ctx context.Context, listener net.Listener, address string) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		store, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			_ = client.Close()
			continue
		}
		go forwardBytes(ctx, store, client, &p.Requests)
		go forwardBytes(ctx, client, store, &p.Replies)
	}
}

func forwardBytes(ctx context.Context, destination io.WriteCloser, source io.Reader, gate *link.Gate) {
	defer destination.Close()
	buffer := make([]byte, link.SegmentSize)
	for {
		byteCount, err := source.Read(buffer)
		if gate.Wait(ctx) != nil || err != nil {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil {
			return
		}
	}
}
