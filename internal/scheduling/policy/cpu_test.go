package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/scheduling/placement"
	"github.com/burst-runtime/burst/internal/wire"
)

// measureCosts publishes versions, and lets the hosts report cpuTime for the runs of each.
func (w *world) measureCosts(cpuTime time.Duration, versions ...*wire.Version) {
	const runCount = 100
	w.publishVersions(versions...)
	for _, version := range versions {
		w.submit(&wire.PlaceRequest{Version: version}, time.Millisecond, newOutcomes())
	}
	w.advanceTime(time.Second)
	for _, h := range w.hosts {
		h.usage = &wire.VersionUsage{RunCount: runCount, EndedCount: runCount, CpuUs: uint64(runCount * cpuTime.Microseconds())}
	}
	w.reportAll()
	w.advanceTime(10 * time.Second)
}

func (w *world) setCPUQueues(lengths ...int) {
	for index, length := range lengths {
		w.hosts[index].cpuQueueLength = length
	}
	w.reportAll()
}

func TestCPUQueueIsLimitedByTheCostOfAnOrderAndItsCalls(t *testing.T) {
	for name, test := range map[string]struct {
		version     *wire.Version
		cpuTime     time.Duration
		queueLength int
		isAccepted  bool
	}{
		"cheap":                     {newTestVersion("shop"), time.Millisecond, 30, true},
		"costly":                    {newTestVersion("shop"), 100 * time.Millisecond, 7, false},
		"costly, with short queues": {newTestVersion("shop"), time.Minute, 5, true},
		"moderate":                  {newTestVersion("shop"), 20 * time.Millisecond, 12, true},
		"moderate, with a call":     {newCallerVersion("shop", "payment"), 20 * time.Millisecond, 12, false},
		"costly, on an idle host":   {newCallerVersion("shop", "payment"), time.Minute, 0, true},
	} {
		w, payment := newWorld(t, 1, 1, 1000), newTestVersion("payment")
		w.measureCosts(test.cpuTime, test.version, payment)
		w.setCPUQueues(test.queueLength)
		require.Equal(t, test.isAccepted, w.submitAll(&wire.PlaceRequest{Version: test.version}, 1).acceptedCount == 1, name)
		require.Equal(t, 50, w.submitAll(&wire.PlaceRequest{Version: payment, CallDepth: 1}, 50).acceptedCount, name)
	}
}

func TestOrderIsRefusedIfItAndItsCallsWouldWaitForSandboxes(t *testing.T) {
	shop, payment, search := newCallerVersion("shop", "payment"), newTestVersion("payment"), newTestVersion("search")
	for lengths, isAccepted := range map[[2]uint32]bool{{6, 0}: true, {0, 6}: true, {6, 6}: false, {10, 0}: false, {0, 10}: false} {
		w := newWorld(t, 1, 1, 1000)
		w.measureCosts(time.Millisecond, shop, payment, search)
		for index, version := range []*wire.Version{shop, payment} {
			w.hosts[0].startQueues = append(w.hosts[0].startQueues, &wire.StartQueue{VersionKey: placement.KeyOf(version.Manifest), Length: lengths[index], Limit: 10})
		}
		w.reportAll()
		require.Equal(t, isAccepted, w.submitAll(&wire.PlaceRequest{Version: shop}, 1).acceptedCount == 1, lengths)
		require.Equal(t, 20, w.submitAll(&wire.PlaceRequest{Version: payment, CallDepth: 1}, 20).acceptedCount)
		require.Equal(t, 20, w.submitAll(&wire.PlaceRequest{Version: search}, 20).acceptedCount)
	}
}

func TestOneIdleHostAdmitsNoOrderWhoseCallsFillTheOthers(t *testing.T) {
	w, shop, search := newWorld(t, 1, 2, 1000), newCallerVersion("shop", "payment"), newTestVersion("search")
	w.measureCosts(100*time.Millisecond, shop, newTestVersion("payment"), search)
	w.setCPUQueues(0, 40)
	require.Equal(t, ReasonNoCPU, w.submitAll(&wire.PlaceRequest{Version: shop}, 1).lastReason)
	require.Equal(t, 20, w.submitAll(&wire.PlaceRequest{Version: search}, 20).acceptedCount)
}

func TestCostlyFunctionIsPacedForASecondAfterARefusal(t *testing.T) {
	for cpuTime, isPaced := range map[time.Duration]bool{time.Millisecond: false, 100 * time.Millisecond: true} {
		w, request := newWorld(t, 1, 1, 1000), &wire.PlaceRequest{Version: newTestVersion("shop")}
		w.measureCosts(cpuTime, request.Version)
		w.setCPUQueues(100)
		require.Equal(t, ReasonNoCPU, w.submitAll(request, 1).lastReason)
		w.setCPUQueues(0)
		acceptedCount := w.submitAll(request, 100).acceptedCount
		require.Positive(t, acceptedCount)
		require.Equal(t, isPaced, acceptedCount < 10)
		w.advanceTime(paceDuration)
		require.Equal(t, 100, w.submitAll(request, 100).acceptedCount)
	}
}

func TestPaceLeavesRoomForTheIdleCPUs(t *testing.T) {
	countAccepted := func(cpuLoad float32) (count int) {
		w, request := newWorld(t, 1, 1, 1000), &wire.PlaceRequest{Version: newTestVersion("shop")}
		w.measureCosts(100*time.Millisecond, request.Version)
		w.submitAll(request, 40)
		w.advanceTime(paceWindow)
		w.setCPUQueues(100)
		require.Equal(t, ReasonNoCPU, w.submitAll(request, 1).lastReason)
		w.hosts[0].cpuLoad = cpuLoad
		w.setCPUQueues(0)
		return w.submitAll(request, 100).acceptedCount
	}
	require.Greater(t, countAccepted(0.5), 2*countAccepted(2))
}
