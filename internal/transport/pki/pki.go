// Package pki issues and loads the certificates with which nodes authenticate each other.
//
// A cluster has one certificate authority. Any certificate that it or one of its signers issued is a full member of the
// cluster: nodes check the issuer, not the peer's address.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/burst-runtime/burst/internal/durable"
)

const (
	authorityCertificateFile = "ca.pem"
	// The key files hold the certificate too, so that one rename replaces both.
	authorityKeyFile = "ca-key.pem"
	nodeKeyFile      = "node-key.pem"

	// serverName is the name in every node's certificate that clients verify.
	serverName = "node.burst.internal"

	authorityValidity = 20 * 365 * 24 * time.Hour
	// DefaultValidity is the lifetime of a node's certificate.
	DefaultValidity = 365 * 24 * time.Hour
	// allowedClockSkew backdates certificates for peers whose clocks are behind.
	allowedClockSkew = 24 * time.Hour
)

// Authority signs node certificates.
type Authority struct {
	pair tls.Certificate
}

// OpenAuthority loads the authority in directory, and creates it if there is none.
func OpenAuthority(directory string) (*Authority, error) {
	keyPath := filepath.Join(directory, authorityKeyFile)
	if _, err := os.Stat(keyPath); errors.Is(err, os.ErrNotExist) {
		template := newTemplate("burst cluster authority", authorityValidity)
		template.IsCA, template.BasicConstraintsValid = true, true
		template.KeyUsage = x509.KeyUsageCertSign
		if err := writeKeyFile(keyPath, template, nil); err != nil {
			return nil, fmt.Errorf("create certificate authority: %w", err)
		}
	}
	pair, err := tls.LoadX509KeyPair(keyPath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	return &Authority{pair: pair}, nil
}

// Issue writes the credentials of the node called name into directory, replacing earlier ones.
func (a *Authority) Issue(directory, name string, validity time.Duration) error {
	if err := writeKeyFile(filepath.Join(directory, nodeKeyFile), newNodeTemplate(name, validity), &a.pair); err != nil {
		return fmt.Errorf("issue certificate for %s: %w", name, err)
	}
	return durable.WriteFile(filepath.Join(directory, authorityCertificateFile), encodeCertificate(a.pair.Leaf.Raw), 0o644)
}

func newNodeTemplate(name string, validity time.Duration) *x509.Certificate {
	template := newTemplate(name, validity)
	template.DNSNames = []string{serverName}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	return template
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: commonName},
		NotBefore: time.Now().Add(-allowedClockSkew),
		NotAfter:  time.Now().Add(validity),
	}
}

// writeKeyFile generates a key and its certificate, which is self-signed if issuer is nil.
func writeKeyFile(path string, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	content, err := encodeKeyFile(key, certificateDER)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, content, 0o600)
}

func encodeKeyFile(key *ecdsa.PrivateKey, chain ...[]byte) (content []byte, err error) {
	for _, der := range chain {
		content = append(content, encodeCertificate(der)...)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...), err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
