package bundle

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"math/big"
	"net"
	"slices"
	"time"
)

// buildPreparationCertificate returns a self-signed certificate and its key, with which a bootstrap makes TLS handshakes with itself
// before a snapshot. Nothing else trusts it, so the key is no secret. Its bytes are constant, so that versions share the chunk.
func buildPreparationCertificate() ([]byte, error) {
	const name = "localhost"
	scalar := sha256.Sum256([]byte(name))
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC),
	}
	certificate, certificateErr := x509.CreateCertificate(nil, template, template, key.Public(), key) // without a source, the signature follows RFC 6979
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
		errors.Join(certificateErr, keyErr)
}
