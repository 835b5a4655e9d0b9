package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"
)

// clusterProtocolPrefix begins the ALPN name in which a client states its cluster ID. No server selects that name.
const clusterProtocolPrefix = "burst-cluster/"

// clusterBinding holds the ID of the cluster to which a process belongs.
type clusterBinding struct {
	id       atomic.Uint64
	bindOnce sync.Once
	// bound is closed once id is set.
	bound chan struct{}
}

// SetClusterID binds the process to a cluster. Only the first call with a nonzero id has an effect. Two bound
// processes with different IDs open no further connection to each other.
func (e *Endpoint) SetClusterID(id uint64) {
	if id != 0 {
		e.cluster.bindOnce.Do(func() {
			e.cluster.id.Store(id)
			close(e.cluster.bound)
		})
	}
}

// GetClusterID returns the random ID of the process's cluster, or zero while that is unknown. In a process with a
// store, it is the ID in that store's database.
func (e *Endpoint) GetClusterID() uint64 { return e.cluster.id.Load() }

// WaitForClusterID blocks until GetClusterID is nonzero.
func (e *Endpoint) WaitForClusterID(ctx context.Context) (uint64, error) {
	select {
	case <-e.cluster.bound:
		return e.GetClusterID(), nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func formatClusterProtocol(id uint64) string {
	return fmt.Sprintf("%s%016x", clusterProtocolPrefix, id)
}

// newClientTLSConfig returns a configuration that states the cluster ID, if that is known.
func (e *Endpoint) newClientTLSConfig(prefix string) *tls.Config {
	config := e.newTLSConfig(prefix)
	if id := e.GetClusterID(); id != 0 {
		config.NextProtos = append(config.NextProtos, formatClusterProtocol(id))
	}
	return config
}

// newServerTLSConfig returns a configuration whose handshake fails for a client that states another cluster ID.
func (e *Endpoint) newServerTLSConfig() *tls.Config {
	config, warnings := e.baseTLSConfig.Clone(), &rate.Sometimes{Interval: 10 * time.Second}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		id := e.GetClusterID()
		for _, protocol := range hello.SupportedProtos {
			if id != 0 && strings.HasPrefix(protocol, clusterProtocolPrefix) && protocol != formatClusterProtocol(id) {
				err := fmt.Errorf("the node at %v belongs to %q, and this one to %q", hello.Conn.RemoteAddr(), protocol, formatClusterProtocol(id))
				warnings.Do(func() { e.config.Logger.Error("refused a node of another cluster", "error", err) })
				return nil, err
			}
		}
		return e.newTLSConfig(framePrefix, grpcPrefix), nil
	}
	return config
}

// clusterCredentials states the cluster ID and the version that are known at the time of each handshake of a gRPC client.
type clusterCredentials struct {
	credentials.TransportCredentials
	endpoint *Endpoint
}

func (c clusterCredentials) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return credentials.NewTLS(c.endpoint.newClientTLSConfig(grpcPrefix)).ClientHandshake(ctx, authority, conn)
}

func (c clusterCredentials) Clone() credentials.TransportCredentials { return c }
