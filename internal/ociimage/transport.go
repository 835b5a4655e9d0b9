package ociimage

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// pullTransport keeps a silent registry from holding one of a host's few builds for ever.
var pullTransport = newTransport(time.Minute)

// newTransport returns the library's transport, whose connections fail once they have waited idleTimeout for data.
func newTransport(idleTimeout time.Duration) *http.Transport {
	transport := remote.DefaultTransport.(*http.Transport).Clone()
	dial := transport.DialContext
	transport.IdleConnTimeout = idleTimeout / 2 // A pooled connection is already reading.
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return idleConn{conn, idleTimeout}, nil
	}
	return transport
}

type idleConn struct {
	net.Conn
	timeout time.Duration
}

func (c idleConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(c.timeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}
