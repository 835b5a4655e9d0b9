package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestPrewarmTakesTheSlotsOfIdleSandboxesThatNoPrewarmHolds(t *testing.T) {
	f := newFixture(1, 1, 10)
	versions, readyCount, h := f.deploy(2), 0, f.hosts[0]
	h.report(versions[0], &wire.VersionReport{IdleCount: h.Member.Slots, PrewarmedCount: h.Member.Slots - 10})
	f.cells[0].Prewarm(&wire.PrewarmCellRequest{Version: versions[1], SandboxCount: 20}, func(count int) { readyCount += count }, f.now)
	f.finishFills()
	f.advance(holdTime)
	require.Equal(t, 10, readyCount)
}
