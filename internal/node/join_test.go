package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/transport/pki"
)

func TestJoinTokenCannotOutlastItsSigner(t *testing.T) {
	authority, err := pki.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, authority.Issue(directory, "gateway", 2*time.Hour))
	require.NoError(t, authority.IssueSigner(directory, "gateway", 2*time.Hour))
	signer, err := pki.LoadSigner(directory)
	require.NoError(t, err)
	_, err = createJoinToken(signer, api.JoinTokenSpec{ValidityMs: time.Hour.Milliseconds()})
	require.NoError(t, err)
	_, err = createJoinToken(signer, api.JoinTokenSpec{ValidityMs: 3 * time.Hour.Milliseconds()})
	require.ErrorContains(t, err, "signer expires at")
}
