package transport

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/burst-runtime/burst/internal/transport/pki"
)

// protocolVersion covers every message between nodes. Nodes of different versions refuse each other in
// the TLS handshake, so no other code handles an older or a newer peer.
const protocolVersion = "8"

// The ALPN names of the two kinds of connections.
const (
	grpcProtocol  = "burst-grpc/" + protocolVersion
	frameProtocol = "burst-frames/" + protocolVersion
)

// ErrProtocolMismatch is the cause of a failed handshake with a node of another release.
var ErrProtocolMismatch = errors.New("the other node does not speak version " + protocolVersion +
	" of the protocol between nodes; stop all nodes and start them with one release, as docs/upgrading.md describes")

// newTLSConfig returns a configuration that accepts only protocols, and logs refusals. A node of another
// release negotiates "h2", which every release offers so that the handshake gets as far as this check.
func newTLSConfig(credentials *pki.Credentials, logger *slog.Logger, protocols ...string) *tls.Config {
	config, warnings := credentials.NewTLSConfig(), &rate.Sometimes{Interval: 10 * time.Second}
	config.NextProtos = append(slices.Clone(protocols), "h2")
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if slices.Contains(protocols, state.NegotiatedProtocol) {
			return nil
		}
		warnings.Do(func() {
			logger.Error("refused a node", "peer", state.PeerCertificates[0].Subject.CommonName, "error", ErrProtocolMismatch)
		})
		return ErrProtocolMismatch
	}
	return config
}

// GetCertificateError returns the error of the last reload of the node's certificate.
func (e *Endpoint) GetCertificateError() error { return e.config.Credentials.GetReloadError() }
