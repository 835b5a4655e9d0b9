package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

// KeyPair is a certificate and key on disk that can be renewed while connections use it.
type KeyPair struct {
	certificatePath, keyPath string
	current                  atomic.Pointer[tls.Certificate]
	// verify, if set, must accept a certificate that replaces the current one.
	verify    func(tls.Certificate) error
	reloadErr atomic.Pointer[error]
}

// LoadKeyPair reads two PEM files, which may be the same file.
func LoadKeyPair(certificatePath, keyPath string) (*KeyPair, error) {
	pair := &KeyPair{certificatePath: certificatePath, keyPath: keyPath}
	return pair, pair.Reload()
}

// Reload reads the files again. After an error the previous certificate stays in use.
func (p *KeyPair) Reload() (err error) {
	defer p.reloadErr.Store(&err)
	certificate, err := tls.LoadX509KeyPair(p.certificatePath, p.keyPath)
	if err == nil && p.verify != nil {
		err = p.verify(certificate)
	}
	if err != nil {
		return fmt.Errorf("load certificate %s: %w", p.certificatePath, err)
	}
	p.current.Store(&certificate)
	return nil
}

// GetReloadError returns the error of the last Reload.
func (p *KeyPair) GetReloadError() error { return *p.reloadErr.Load() }

// GetCertificate implements tls.Config.GetCertificate.
func (p *KeyPair) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return p.current.Load(), nil
}

// Expiry returns the end of the current certificate's validity.
func (p *KeyPair) Expiry() time.Time { return p.current.Load().Leaf.NotAfter }

// Credentials are one node's certificate and the authority that it trusts.
type Credentials struct {
	*KeyPair
	authorities *x509.CertPool
}

// LoadCredentials reads a directory that Authority.Issue wrote.
func LoadCredentials(directory string) (*Credentials, error) {
	authorityPath := filepath.Join(directory, authorityCertificateFile)
	authorityPEM, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("load node credentials (create them with `burst cert issue`, or set BURST_JOIN_TOKEN): %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("load node credentials: %s holds no PEM certificate", authorityPath)
	}
	keyPath := filepath.Join(directory, nodeKeyFile)
	pair, err := LoadKeyPair(keyPath, keyPath)
	if err != nil {
		return nil, err
	}
	pair.verify = func(certificate tls.Certificate) error { return verifyNodeCertificate(certificate, authorities) }
	return &Credentials{KeyPair: pair, authorities: authorities}, nil
}

func verifyNodeCertificate(certificate tls.Certificate, authorities *x509.CertPool) error {
	intermediates := x509.NewCertPool()
	for _, der := range certificate.Certificate[1:] {
		intermediates.AppendCertsFromPEM(encodeCertificate(der))
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{DNSName: serverName, Roots: authorities, Intermediates: intermediates}); err != nil {
		return fmt.Errorf("the other nodes would refuse it: %w", err)
	}
	return nil
}

// NewTLSConfig returns a mutual TLS configuration for both ends of a connection.
func (c *Credentials) NewTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		ServerName:     serverName,
		RootCAs:        c.authorities,
		ClientCAs:      c.authorities,
		ClientAuth:     tls.RequireAndVerifyClientCert,
		GetCertificate: c.GetCertificate,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.GetCertificate(nil)
		},
		// Small first records would split the first chunks on a connection into many writes.
		DynamicRecordSizingDisabled: true,
		SessionTicketsDisabled:      true,
	}
}
