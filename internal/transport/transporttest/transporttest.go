// Package transporttest creates loopback endpoints that trust each other.
package transporttest

import (
	"context"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/link"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

var getCredentials = sync.OnceValues(func() (*pki.Credentials, error) {
	directory, err := os.MkdirTemp("", "burst-pki-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	authority, err := pki.OpenAuthority(directory)
	if err != nil {
		return nil, err
	}
	if err := authority.Issue(directory, "test", pki.DefaultValidity); err != nil {
		return nil, err
	}
	return pki.LoadCredentials(directory)
})

// Option changes an endpoint's configuration.
type Option func(*transport.Config)

// WithAddress binds a given address, as a restarted node does.
func WithAddress(address string) Option {
	return func(config *transport.Config) { config.ListenAddress = address }
}

// WithLinkRate caps and paces the endpoint's link.
func WithLinkRate(bitsPerSecond int64) Option {
	return func(config *transport.Config) {
		config.Link, config.PaceBitsPerSecond = link.New(bitsPerSecond, nil), bitsPerSecond
	}
}

// WithSupportedVersion makes the endpoint that of a release whose latest cluster version is version.
func WithSupportedVersion(version uint32) Option {
	return func(config *transport.Config) { config.SupportedVersion = version }
}

// NewEndpoint returns an endpoint on a free loopback port. It is closed when the test ends, and until then no other test gets its port.
func NewEndpoint(t testing.TB, name string, options ...Option) *transport.Endpoint {
	t.Helper()
	credentials, err := getCredentials()
	require.NoError(t, err)
	config := transport.Config{Name: name, Credentials: credentials, Link: link.New(0, nil)}
	for _, option := range options {
		option(&config)
	}
	if config.ListenAddress == "" {
		config.ListenAddress = "127.0.0.1:" + ReservePort(t)
	}
	endpoint, err := transport.Listen(config)
	require.NoError(t, err)
	t.Cleanup(endpoint.Close)
	return endpoint
}

// Start calls each function, such as Endpoint.Serve or a role's Run, in its own goroutine. The
// returned function ends their context and waits for them; it also runs when the test ends.
func Start(t testing.TB, functions ...func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, run := range functions {
		running.Go(func() {
			if err := run(ctx); err != nil && ctx.Err() == nil {
				t.Errorf("background function failed: %v", err)
			}
		})
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}
