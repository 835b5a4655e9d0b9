package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

// submitLargeRerun submits a run of 800 MB that excludes the first host, while the second one has a run of 400 MB.
func submitLargeRerun(t *testing.T, cellCount, otherHostMB int) *outcomes {
	w := newWorld(t, cellCount, 2/cellCount, 8)
	w.hosts[0].memoryBytes, w.hosts[1].memoryBytes = 4<<30, otherHostMB<<20
	for _, h := range w.hosts {
		h.usedBytes["small"], h.usedBytes["large"] = 400<<20, 800<<20
	}
	w.reportAll()
	excluded := []string{w.hosts[0].member.Address}
	o := w.submitAll(&wire.PlaceRequest{Version: newTestVersion("small"), Accepted: true, ExcludedAddresses: excluded}, 1)
	require.Equal(t, map[uint64]int{2: 1}, o.hostCounts)
	o = w.submitAll(&wire.PlaceRequest{Version: newTestVersion("large"), Accepted: true, ExcludedAddresses: excluded}, 1)
	w.advanceTime(time.Second)
	return o
}

func TestExcludedHostIsUsedIfNoOtherIsLargeEnough(t *testing.T) {
	require.Equal(t, map[uint64]int{1: 1}, submitLargeRerun(t, 1, 512).hostCounts)
	require.Zero(t, submitLargeRerun(t, 1, 1024).acceptedCount)
}

func TestExcludedCellIsUsedIfNoOtherHasALargeEnoughHost(t *testing.T) {
	require.Equal(t, map[uint64]int{1: 1}, submitLargeRerun(t, 2, 512).hostCounts)
	require.Zero(t, submitLargeRerun(t, 2, 1024).acceptedCount)
}

func TestRerunPassesOverMoreSmallCellsThanItHasRounds(t *testing.T) {
	const cellCount = 2*maxRoundCount + 1
	w := newWorld(t, cellCount, 1, 8)
	var addresses []string
	for _, h := range w.hosts {
		h.memoryBytes, h.usedBytes["small"], h.usedBytes["large"] = 512<<20, 400<<20, 800<<20
		addresses = append(addresses, h.member.Address)
	}
	w.hosts[0].memoryBytes = 4 << 30
	w.reportAll()
	for index := 1; index < cellCount; index++ {
		others := slices.Delete(slices.Clone(addresses), index, index+1)
		require.Equal(t, 1, w.submitAll(&wire.PlaceRequest{Version: newTestVersion("small"), Accepted: true, ExcludedAddresses: others}, 1).acceptedCount)
	}
	o := w.submitAll(&wire.PlaceRequest{Version: newTestVersion("large"), Accepted: true, ExcludedAddresses: addresses[:1]}, 1)
	w.advanceTime(cellCount * 2 * QueueTimeout)
	require.Equal(t, map[uint64]int{1: 1}, o.hostCounts, o.lastReason)
}
