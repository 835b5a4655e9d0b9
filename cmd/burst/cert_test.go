package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/pki"
)

func TestRenewalIncludesAnExistingSigner(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, issueCertificates(directory, []string{"gateway"}, time.Hour, true))
	require.NoError(t, issueCertificates(directory, []string{"gateway", "host"}, 48*time.Hour, false))
	signer, err := pki.LoadSigner(filepath.Join(directory, "nodes", "gateway"))
	require.NoError(t, err)
	require.Greater(t, time.Until(signer.GetExpiry()), 24*time.Hour)
	require.False(t, pki.HasSigner(filepath.Join(directory, "nodes", "host")))
}
