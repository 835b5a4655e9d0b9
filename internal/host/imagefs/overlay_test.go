package imagefs_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

// A sandbox reaches the large files of its /tmp through such an overlay.
func TestUnfetchablePageIsReportedThroughAnOverlay(t *testing.T) {
	for name, access := range map[string]string{
		"read":    "cat memory",
		"direct":  "dd if=memory iflag=direct bs=4096",
		"copy-up": "echo x >>memory",
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 50*time.Millisecond)
			var isDown, isReported atomic.Bool
			volume := f.openVolume(imagefs.VolumeConfig{
				Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
					if isDown.Load() {
						return nil, errors.New("no peer answers")
					}
					return f.Store.Get(ctx, hash)
				}),
				OnReadError: func(int, error) { isReported.Store(true) },
			})
			isDown.Store(true)
			runShell(t, t.TempDir(), fmt.Sprintf(`unshare --mount sh -c 'mount -t tmpfs tmp "$PWD" && cd "$PWD" && mkdir upper work merged &&
				mount -t overlay tmp -o lowerdir=%s,upperdir=upper,workdir=work merged && cd merged && ! (%s) >/dev/null'`, volume.Directory(), access))
			require.True(t, isReported.Load())
		})
	}
}
