package builder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

func TestRefusalsWithoutAFrameCanBeAccepted(t *testing.T) {
	for _, location := range []string{"initialization", "math/rand.NewSource"} {
		callSites := []entropy.CallSite{{Location: location, State: "too many generators"}}
		_, err := checkRandomState(callSites, []string{"app.py"})
		require.ErrorContains(t, err, location)
		report, err := checkRandomState(callSites, []string{location})
		require.NoError(t, err)
		require.Equal(t, []string{location + ": too many generators (accepted)"}, report)
	}
}
