package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/clusterversion"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestDrainOfALiveGatewayIsOpenUntilItReportsThatDrain(t *testing.T) {
	s, store := newState(), discardingStore{}
	register := func(name string, role wire.Role) *wire.Member {
		request := &wire.RegisterRequest{Member: &wire.Member{Name: name, Role: role}}
		return s.register(store, &wire.CatalogCommand_Register{Request: request}, true).member
	}
	setDraining := func(name string, isDraining bool, version uint32) uint64 {
		require.NoError(t, s.setDraining(store, &wire.SetDrainingRequest{Name: name, Draining: isDraining}, version).err)
		return s.nodes.rows[name].OpenDrainId
	}
	finish := func(id uint64) uint64 {
		s.finishDrain(store, &wire.FinishDrainRequest{Name: "gateway", OpenDrainId: id})
		return s.nodes.rows["gateway"].OpenDrainId
	}
	register("scheduler", wire.Role_ROLE_SCHEDULER)
	s.endEpochs(store, []uint64{register("stopped", wire.Role_ROLE_GATEWAY).Epoch})
	epoch := register("gateway", wire.Role_ROLE_GATEWAY).Epoch
	require.Zero(t, setDraining("scheduler", true, clusterversion.V7))
	require.Zero(t, setDraining("stopped", true, clusterversion.V7))
	require.Zero(t, setDraining("gateway", true, clusterversion.V6), "a replica of the previous release must reach the same state")
	setDraining("gateway", false, clusterversion.V7)

	undoneID := setDraining("gateway", true, clusterversion.V7)
	require.NotZero(t, undoneID)
	require.Zero(t, setDraining("gateway", false, clusterversion.V7))
	id := setDraining("gateway", true, clusterversion.V7)
	require.Equal(t, id, finish(undoneID))
	require.Equal(t, id, setDraining("gateway", true, clusterversion.V7))
	s.endEpochs(store, []uint64{epoch})
	returned := register("gateway", wire.Role_ROLE_GATEWAY)
	require.Equal(t, id, returned.OpenDrainId)

	require.Zero(t, finish(id))
	require.Zero(t, s.members.rows[returned.Epoch].Member.OpenDrainId)
	require.Zero(t, setDraining("gateway", true, clusterversion.V7), "a repeat opens no finished drain")
}
