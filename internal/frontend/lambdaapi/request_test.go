package lambdaapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidPayloadNamesTheCause(t *testing.T) {
	require.ErrorContains(t, validatePayload([]byte("\ufeff{}")), "byte order mark")
	require.ErrorContains(t, validatePayload([]byte(`{"a": 1,}`)), "invalid character '}'")
}
