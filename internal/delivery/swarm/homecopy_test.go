package swarm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The owners that have fetched the version are in other cells too, and have lost their copies.
func TestHomeCopyComesFromTheOtherHomeHost(t *testing.T) {
	f := startFleet(t, fleetConfig{hostCount: 12, cellSize: 4})
	deployed := f.deploy(1, 256, 4<<10)
	first, second := f.hosts[0], f.hosts[1]
	require.NoError(t, first.StoreAhead(t.Context(), deployed.id, deployed.Hashes, second.member.Address))
	for _, host := range f.hosts[1:] {
		require.NoError(t, host.Cache().Clear())
	}
	expected := f.origin.GetReadBytes(deployed.id)
	require.NoError(t, second.StoreAhead(t.Context(), deployed.id, deployed.Hashes, first.member.Address))
	require.Equal(t, expected, f.origin.GetReadBytes(deployed.id))
}
