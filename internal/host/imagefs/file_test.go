package imagefs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

func TestLinkOfAVolumeResolvesWithoutTheMount(t *testing.T) {
	name, err := bundle.ResolveInRoot(newFixture(t, waitTimeout).openVolume(imagefs.VolumeConfig{}), "/link")
	require.NoError(t, err)
	require.Equal(t, "root/bin/tool", name)
}
