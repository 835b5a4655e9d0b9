package imagefs_test

import (
	"context"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/host/imagefs"
)

// meteredProcess has a user ID that no request has, so only the sampling of its thread can find a stall.
type meteredProcess struct{ *exec.Cmd }

func (p meteredProcess) HostUserID() uint32   { return uint32(p.Process.Pid) }
func (p meteredProcess) ListThreadIDs() []int { return []int{p.Process.Pid} }

func TestOnlyProcessesThatWaitForAPageAreStalled(t *testing.T) {
	f := newFixture(t, time.Hour)
	var isSlow atomic.Bool
	proceed := make(chan struct{})
	defer close(proceed)
	volume := f.openVolume(imagefs.VolumeConfig{
		Source: sourceFunc(func(ctx context.Context, hash chunk.Hash) ([]byte, error) {
			if isSlow.Load() {
				<-proceed
			}
			return f.Store.Get(ctx, hash)
		}),
	})
	isSlow.Store(true)
	startMeter := func(script string) *imagefs.StallMeter {
		command := newShell(volume.Directory(), script)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Process.Kill(); _ = command.Wait() })
		return volume.StartStallMeter(meteredProcess{command})
	}
	// One reader waits for the reply, and the other for the first one's page lock.
	first, second, sleeper := startMeter("exec head -c1 memory"), startMeter("exec head -c1 memory"), startMeter("exec sleep 600")
	waitForStall := func(stall time.Duration) {
		require.Eventually(t, func() bool {
			sleeper.GetTotal()
			return min(first.GetTotal(), second.GetTotal()) > stall
		}, waitTimeout, 10*time.Millisecond)
	}
	waitForStall(time.Second)
	startupStall := sleeper.GetTotal()
	waitForStall(2 * time.Second)
	require.Equal(t, startupStall, sleeper.GetTotal())
}
