package imagefs_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/imagefs"
)

func TestTraceOmitsAnEvictedPageOfAWorkingSet(t *testing.T) {
	f := newFixture(t, 0)
	volume := f.openVolume(imagefs.VolumeConfig{WorkingSets: f.buildWorkingSet(f.ListPages(t, "memory", 9))})
	require.NoError(t, volume.WaitStartable(t.Context()))
	runShell(t, volume.Directory(), "dd if=memory iflag=nocache count=0 status=none")
	volume.StartTrace()
	f.readPages(volume, 700, 9, 3)
	require.Equal(t, f.ListPages(t, "memory", 700, 3), volume.StopTrace())
}
