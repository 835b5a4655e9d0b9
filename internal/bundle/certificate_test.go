package bundle

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPreparationCertificateIsValidAndConstant(t *testing.T) {
	first, err := buildPreparationCertificate()
	require.NoError(t, err)
	second, err := buildPreparationCertificate()
	require.NoError(t, err)
	require.Equal(t, first, second)
	pair, err := tls.X509KeyPair(first, first)
	require.NoError(t, err)
	require.NoError(t, pair.Leaf.VerifyHostname("localhost"))
}
