package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestReadinessCountsTheArrivalsThatAreAdmitted(t *testing.T) {
	for _, version := range []*wire.Version{newTestVersion("echo"), newCallerVersion("shop", "payment")} {
		w := newWorld(t, 1, 2, 50)
		scheduler, readyCount := w.getActiveScheduler(), 0
		scheduler.planner.SetFleet([]placement.CellSize{{Name: "cell-0", HostCount: 2, IsActive: true}})
		for _, host := range scheduler.cells["cell-0"].ListReadiness(version, w.now) {
			readyCount += int(host.SandboxCount)
		}
		require.InDelta(t, w.submitAll(&wire.PlaceRequest{Version: version}, 200).acceptedCount, readyCount, 1, version.Function)
	}
}
