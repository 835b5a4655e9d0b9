package pki_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/pki"
)

func TestReloadRefusesACertificateOfAnotherAuthority(t *testing.T) {
	own, err := pki.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	other, err := pki.OpenAuthority(t.TempDir())
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, own.Issue(directory, "node", time.Hour))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	expiry := credentials.Expiry()

	require.NoError(t, other.Issue(directory, "node", 2*time.Hour))
	require.ErrorContains(t, credentials.Reload(), "the other nodes would refuse it")
	require.Error(t, credentials.GetReloadError())
	require.Equal(t, expiry, credentials.Expiry())

	require.NoError(t, own.Issue(directory, "node", 3*time.Hour))
	require.NoError(t, credentials.Reload())
	require.NoError(t, credentials.GetReloadError())
	require.True(t, credentials.Expiry().After(expiry))
}
