package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
)

var signaledGo = newRuntimeFixture(bundle.RuntimeProvided, "", func() (string, error) { return buildGoFunction("gosignals") })

func TestCopyResumesAThreadThatWasSignaledInTheVDSO(t *testing.T) {
	t.Parallel()
	for range 8 { // Each checkpoint stops the thread at a different instruction.
		s := restore(t, signaledGo.openImage(t))
		require.True(t, invoke[bool](t, s, ""))
		s.Kill()
	}
}
