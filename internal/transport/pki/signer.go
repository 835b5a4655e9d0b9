package pki

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/burst-runtime/burst/internal/durable"
)

// A signer is an intermediate authority on a gateway. It expires with that node's own certificate, and so does everything that it signs,
// so it gives a thief no more than that certificate does.
//
// A join token holds the seed of a key, a signer's ticket for that key, and the hash of the cluster's authority. The joining node signs its
// request with the key and checks the answer against the hash. Nothing secret is sent, so the exchange needs no TLS, and no signer keeps state.
const (
	signerKeyFile   = "signer-key.pem"
	joinTokenPrefix = "burst-join."
)

// ErrJoinRefused marks the errors of a JoinRequest that no retry can pass.
var ErrJoinRefused = errors.New("the join request is refused")

// IssueSigner adds a signer to a directory that Issue wrote.
func (a *Authority) IssueSigner(directory, name string, validity time.Duration) error {
	template := newTemplate("signer "+name, validity)
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
	template.KeyUsage = x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature
	if err := writeKeyFile(filepath.Join(directory, signerKeyFile), template, &a.pair); err != nil {
		return fmt.Errorf("issue signer for %s: %w", name, err)
	}
	return nil
}

// HasSigner reports whether IssueSigner has written to directory.
func HasSigner(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, signerKeyFile))
	return err == nil
}

// Signer creates join tokens, and redeems those of any signer of its authority.
type Signer struct {
	pair      tls.Certificate
	authority *x509.Certificate
}

// LoadSigner reads a directory that IssueSigner wrote.
func LoadSigner(directory string) (*Signer, error) {
	path := filepath.Join(directory, signerKeyFile)
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load the signer (create it with `burst cert issue --signer`): %w", err)
	}
	s := &Signer{pair: pair}
	if s.authority, err = readAuthorityCertificate(directory); err != nil {
		return nil, err
	}
	if err := s.checkSigner(pair.Leaf); err != nil {
		return nil, fmt.Errorf("load the signer %s: %w", path, err)
	}
	return s, nil
}

// GetExpiry returns the time from which the signer's tokens are refused.
func (s *Signer) GetExpiry() time.Time { return s.pair.Leaf.NotAfter }

func (s *Signer) checkSigner(certificate *x509.Certificate) error {
	if !certificate.IsCA {
		return errors.New("the certificate is no signer's")
	}
	roots := x509.NewCertPool()
	roots.AddCert(s.authority)
	_, err := certificate.Verify(x509.VerifyOptions{Roots: roots})
	return err
}

// Ticket is a signer's statement that the holder of a key may join until a time.
type Ticket struct {
	PublicKey  []byte `json:"key"`
	ExpiryUnix int64  `json:"expiry"`
	Signer     []byte `json:"signer"`
	Signature  []byte `json:"signature"`
}

func (t Ticket) encodeStatement() []byte {
	return fmt.Appendf(nil, "burst join ticket %x %d", t.PublicKey, t.ExpiryUnix)
}

type joinToken struct {
	Ticket        Ticket `json:"ticket"`
	Seed          []byte `json:"seed"`
	AuthorityHash []byte `json:"authority"`
}

// CreateJoinToken returns a token that any number of nodes may use until expiry.
func (s *Signer) CreateJoinToken(expiry time.Time) (string, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return "", err
	}
	ticket := Ticket{PublicKey: publicKey, ExpiryUnix: expiry.Unix(), Signer: s.pair.Leaf.Raw}
	if ticket.Signature, err = crypto.SignMessage(s.pair.PrivateKey.(crypto.Signer), rand.Reader, ticket.encodeStatement(), crypto.SHA256); err != nil {
		return "", err
	}
	hash := sha256.Sum256(s.authority.Raw)
	encoded, err := json.Marshal(joinToken{Ticket: ticket, Seed: privateKey.Seed(), AuthorityHash: hash[:]})
	return joinTokenPrefix + base64.RawURLEncoding.EncodeToString(encoded), err
}

// JoinRequest asks for a node's certificate. Whoever repeats it gets one for a key that only the node has.
type JoinRequest struct {
	Ticket Ticket `json:"ticket"`
	Name   string `json:"name"`
	// PublicKey is in PKIX form, and Proof is the signature of it and Name by the ticket's key.
	PublicKey []byte `json:"public_key"`
	Proof     []byte `json:"proof"`
}

func (r JoinRequest) encodeStatement() []byte {
	return fmt.Appendf(nil, "burst join request %x %q", r.PublicKey, r.Name)
}

// JoinResponse holds certificates in DER form.
type JoinResponse struct {
	Certificate []byte `json:"certificate"`
	Signer      []byte `json:"signer"`
	Authority   []byte `json:"authority"`
}

func (s *Signer) checkRequest(request JoinRequest) error {
	ticket := request.Ticket
	issuer, err := x509.ParseCertificate(ticket.Signer)
	if err == nil {
		err = errors.Join(s.checkSigner(issuer), issuer.CheckSignature(x509.ECDSAWithSHA256, ticket.encodeStatement(), ticket.Signature))
	}
	switch expiry := time.Unix(ticket.ExpiryUnix, 0); {
	case err != nil:
		return fmt.Errorf("no current signer of this cluster has created the token: %w", err)
	case !time.Now().Before(expiry):
		return fmt.Errorf("the token expired at %s", expiry.UTC().Format(time.RFC3339))
	case len(ticket.PublicKey) != ed25519.PublicKeySize || !ed25519.Verify(ticket.PublicKey, request.encodeStatement(), request.Proof):
		return errors.New("it is not signed with the token")
	}
	return nil
}

// Redeem issues the certificate of request.
func (s *Signer) Redeem(request JoinRequest) (JoinResponse, error) {
	publicKey, err := x509.ParsePKIXPublicKey(request.PublicKey)
	if err := cmp.Or(s.checkRequest(request), err); err != nil {
		return JoinResponse{}, fmt.Errorf("%w: %w", ErrJoinRefused, err)
	}
	template := newNodeTemplate(request.Name, 0)
	template.NotAfter = s.pair.Leaf.NotAfter
	certificate, err := x509.CreateCertificate(rand.Reader, template, s.pair.Leaf, publicKey, s.pair.PrivateKey)
	return JoinResponse{Certificate: certificate, Signer: s.pair.Leaf.Raw, Authority: s.authority.Raw}, err
}

func decodeJoinToken(encodedToken string) (token joinToken, _ error) {
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(encodedToken), joinTokenPrefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || json.Unmarshal(decoded, &token) != nil || len(token.Seed) != ed25519.SeedSize {
		return token, errors.New("the join token is malformed or truncated, expected the output of `burst token join`")
	}
	return token, nil
}

// NeedsJoin reports whether directory lacks a valid certificate, or has one from an earlier join under another authority than the token's.
func NeedsJoin(directory, encodedToken string) bool {
	credentials, err := LoadCredentials(directory)
	if err != nil || !time.Now().Before(credentials.Expiry()) {
		return true
	}
	token, tokenErr := decodeJoinToken(encodedToken)
	authority, err := readAuthorityCertificate(directory)
	if hasJoined := len(credentials.current.Load().Certificate) > 1; !hasJoined || tokenErr != nil || err != nil {
		return false
	}
	hash := sha256.Sum256(authority.Raw)
	return !bytes.Equal(hash[:], token.AuthorityHash)
}

// Join writes new credentials for the node called name into directory. send takes the request to a signer.
func Join(directory, name, encodedToken string, send func(JoinRequest) (JoinResponse, error)) error {
	token, err := decodeJoinToken(encodedToken)
	if err != nil {
		return err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	request := JoinRequest{Ticket: token.Ticket, Name: name}
	if request.PublicKey, err = x509.MarshalPKIXPublicKey(key.Public()); err != nil {
		return err
	}
	request.Proof = ed25519.Sign(ed25519.NewKeyFromSeed(token.Seed), request.encodeStatement())
	response, err := send(request)
	if err != nil {
		return err
	}
	if hash := sha256.Sum256(response.Authority); !bytes.Equal(hash[:], token.AuthorityHash) {
		return errors.New("the answer names another certificate authority than the join token")
	}
	keyFile, err := encodeKeyFile(key, response.Certificate, response.Signer)
	if err != nil {
		return err
	}
	authorityFile, authorities := encodeCertificate(response.Authority), x509.NewCertPool()
	authorities.AppendCertsFromPEM(authorityFile)
	pair, err := tls.X509KeyPair(keyFile, keyFile)
	if err == nil {
		err = verifyNodeCertificate(pair, authorities)
	}
	if err != nil {
		return fmt.Errorf("the answer has no usable certificate: %w", err)
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(filepath.Join(directory, authorityCertificateFile), authorityFile, 0o644), durable.WriteFile(filepath.Join(directory, nodeKeyFile), keyFile, 0o600))
}

func readAuthorityCertificate(directory string) (*x509.Certificate, error) {
	path := filepath.Join(directory, authorityCertificateFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return x509.ParseCertificate(block.Bytes)
}
