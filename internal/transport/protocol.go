package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/clusterversion"
)

// The ALPN names of the two kinds of connections are these prefixes and the number of a protocol, which exceeds its cluster version by
// protocolOffset. A node offers those of the active version and above, so no other code handles a peer that lacks the active version.
const (
	grpcPrefix, framePrefix = "burst-grpc/", "burst-frames/"
	protocolOffset          = 2
)

// ErrProtocolMismatch is the cause of a failed handshake with a node of an incompatible release.
var ErrProtocolMismatch = errors.New("the other node speaks no version of the protocol between nodes that this one accepts: " +
	"their releases are not adjacent, or the upgrade from the older one has been finalized; see docs/upgrading.md")

// versionState holds the active cluster version.
type versionState struct {
	raiseMu     sync.Mutex
	active      atomic.Uint32
	unsupported atomic.Pointer[error]
	refusalLog  rate.Sometimes
}

// GetSupportedVersion returns the highest cluster version at which this process can run.
func (e *Endpoint) GetSupportedVersion() uint32 {
	return cmp.Or(e.config.SupportedVersion, clusterversion.Latest)
}

// GetClusterVersion returns the active cluster version, which never falls. Package clusterversion has the rules for its use.
func (e *Endpoint) GetClusterVersion() uint32 {
	return max(e.version.active.Load(), clusterversion.Oldest)
}

// RaiseClusterVersion makes version active unless a later one is. A version above GetSupportedVersion makes Serve fail.
func (e *Endpoint) RaiseClusterVersion(version uint32) {
	if supported := e.GetSupportedVersion(); version > supported {
		e.version.unsupported.Store(new(fmt.Errorf("the cluster has been finalized at version %d, and this binary supports up to %d; upgrade it", version, supported)))
		e.endLifetime()
		return
	}
	e.version.raiseMu.Lock()
	defer e.version.raiseMu.Unlock()
	e.version.active.Store(max(version, e.version.active.Load()))
}

// newTLSConfig returns a configuration for one handshake, which accepts the protocols with the given prefixes and logs a refusal. A node
// without any of them negotiates "h2", which every release offers so that the handshake gets as far as this check.
func (e *Endpoint) newTLSConfig(prefixes ...string) *tls.Config {
	var protocols []string
	for version := e.GetSupportedVersion(); version >= e.GetClusterVersion(); version-- {
		for _, prefix := range prefixes {
			protocols = append(protocols, fmt.Sprint(prefix, version+protocolOffset))
		}
	}
	config := e.baseTLSConfig.Clone()
	config.NextProtos = append(slices.Clone(protocols), "h2")
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if slices.Contains(protocols, state.NegotiatedProtocol) {
			return nil
		}
		e.version.refusalLog.Do(func() {
			e.config.Logger.Error("refused a node", "peer", state.PeerCertificates[0].Subject.CommonName, "accepted", protocols, "error", ErrProtocolMismatch)
		})
		return ErrProtocolMismatch
	}
	return config
}

// GetCertificateError returns the error of the last reload of the node's certificate.
func (e *Endpoint) GetCertificateError() error { return e.config.Credentials.GetReloadError() }

// GetCertificateExpiry returns the time from which this node can open and accept no connection.
func (e *Endpoint) GetCertificateExpiry() time.Time { return e.config.Credentials.Expiry() }
