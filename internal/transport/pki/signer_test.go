package pki

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createSigners returns two signers of a new authority, and the directory of the second.
func createSigners(t *testing.T) (signers [2]*Signer, directory string) {
	authority, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	for index := range signers {
		directory = t.TempDir()
		require.NoError(t, authority.Issue(directory, "gateway", time.Hour))
		require.NoError(t, authority.IssueSigner(directory, "gateway", time.Hour))
		signers[index], err = LoadSigner(directory)
		require.NoError(t, err)
	}
	return signers, directory
}

func createToken(t *testing.T, signer *Signer, validity time.Duration) string {
	token, err := signer.CreateJoinToken(time.Now().Add(validity))
	require.NoError(t, err)
	return token
}

func TestAnySignerRedeemsATokenForACertificateThatExpiresWithIt(t *testing.T) {
	signers, gatewayDirectory := createSigners(t)
	directory := filepath.Join(t.TempDir(), "new")
	require.NoError(t, Join(directory, "host", createToken(t, signers[0], time.Minute)+"\r\n", signers[1].Redeem))
	joined, err := LoadCredentials(directory)
	require.NoError(t, err)
	gateway, err := LoadCredentials(gatewayDirectory)
	require.NoError(t, err)
	require.NoError(t, verifyNodeCertificate(*joined.current.Load(), gateway.authorities))
	require.Equal(t, signers[1].pair.Leaf.NotAfter, joined.Expiry())
}

func TestJoinFailsAndWritesNothing(t *testing.T) {
	signers, gatewayDirectory := createSigners(t)
	others, _ := createSigners(t)
	signer, token := signers[0], createToken(t, signers[0], time.Minute)
	keyPath := filepath.Join(gatewayDirectory, nodeKeyFile)
	nodePair, err := tls.LoadX509KeyPair(keyPath, keyPath)
	require.NoError(t, err)
	type sendFunc = func(JoinRequest) (JoinResponse, error)
	editRequest := func(edit func(*JoinRequest)) sendFunc {
		return func(request JoinRequest) (JoinResponse, error) {
			edit(&request)
			return signer.Redeem(request)
		}
	}
	editResponse := func(edit func(*JoinResponse)) sendFunc {
		return func(request JoinRequest) (JoinResponse, error) {
			response, err := signer.Redeem(request)
			edit(&response)
			return response, err
		}
	}
	for name, test := range map[string]struct {
		token    string
		send     sendFunc
		expected string
	}{
		"truncated token":          {token[:len(token)-9], signer.Redeem, "malformed or truncated"},
		"expired token":            {createToken(t, signer, -time.Second), signer.Redeem, "the token expired at"},
		"token of another cluster": {createToken(t, others[0], time.Minute), signer.Redeem, "no current signer of this cluster"},
		"token signed by a node":   {createToken(t, &Signer{pair: nodePair, authority: signer.authority}, time.Minute), signer.Redeem, "no current signer of this cluster"},
		"changed expiry":           {token, editRequest(func(request *JoinRequest) { request.Ticket.ExpiryUnix++ }), "no current signer of this cluster"},
		"changed name":             {token, editRequest(func(request *JoinRequest) { request.Name = "other" }), "not signed with the token"},
		"changed key":              {token, editRequest(func(request *JoinRequest) { request.PublicKey = nodePair.Leaf.RawSubjectPublicKeyInfo }), "not signed with the token"},
		"empty request":            {token, editRequest(func(request *JoinRequest) { *request = JoinRequest{} }), "no current signer of this cluster"},
		"another authority":        {token, editResponse(func(response *JoinResponse) { response.Authority = others[0].authority.Raw }), "another certificate authority"},
		"another's certificate":    {token, editResponse(func(response *JoinResponse) { response.Certificate = nodePair.Leaf.Raw }), "no usable certificate"},
	} {
		directory := t.TempDir()
		require.ErrorContains(t, Join(directory, "host", test.token, test.send), test.expected, name)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries, name)
	}
}

func TestJoinedNodeJoinsAgainOnlyForAnotherAuthority(t *testing.T) {
	signers, issuedDirectory := createSigners(t)
	otherSigners, _ := createSigners(t)
	directory, token, otherToken := t.TempDir(), createToken(t, signers[0], time.Minute), createToken(t, otherSigners[0], time.Minute)
	require.True(t, NeedsJoin(directory, token))
	require.NoError(t, Join(directory, "host", token, signers[0].Redeem))
	require.False(t, NeedsJoin(directory, token))
	require.True(t, NeedsJoin(directory, otherToken))
	require.False(t, NeedsJoin(issuedDirectory, otherToken), "an operator's certificate is never replaced")
}
