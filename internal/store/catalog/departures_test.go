package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/membership"
	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestHostThatLeavesIsNotAbsentAndTakesWorkInItsCellAfterARestart(t *testing.T) {
	f := startFixture(t, longLease)
	crashed := f.startHost("a")
	f.startHost("b")
	leaving := f.startHost("c")
	_, err := leaving.lease.Leave(t.Context())
	require.NoError(t, err)
	mustCall(f, wire.CatalogClient.SetDraining, &wire.SetDrainingRequest{Name: "c"})
	f.startHost("d") // The view is then at least that of the undo.
	require.True(t, f.members.View().Member("c").Draining)
	for _, host := range []*testMember{crashed, leaving} {
		host.stop()
		require.NoError(t, membership.ReportExit(t.Context(), f.router, host.instanceID))
	}
	roster, err := router.CallMethod(t.Context(), f.router, router.CatalogGroup, wire.NewRosterClient, wire.RosterClient.GetRoster, &wire.RosterRequest{})
	require.NoError(t, err)
	require.Len(t, roster.AbsentNodes, 1)
	require.Equal(t, "a", roster.AbsentNodes[0].Name)
	epoch := f.startHost("c").epoch
	require.Equal(t, "cell-1", f.members.View().MemberByEpoch(epoch).Cell)
	require.False(t, f.members.View().MemberByEpoch(epoch).Draining)
}

func TestOnlyUndrainedHostsThatHaveLongBeenAbsentAreForgotten(t *testing.T) {
	s, host, gateway := newState(), &wire.Member{Role: wire.Role_ROLE_HOST}, &wire.Member{Role: wire.Role_ROLE_GATEWAY}
	s.members.rows[1] = &wire.RegisterRequest{Member: &wire.Member{Name: "returned"}}
	s.nodes.rows = map[string]*wire.CatalogNode{
		"old":      {LastMembers: []*wire.Member{host}, EndedUnixMs: 1},
		"recent":   {LastMembers: []*wire.Member{host}, EndedUnixMs: 100},
		"returned": {LastMembers: []*wire.Member{host}, EndedUnixMs: 1},
		"drained":  {LastMembers: []*wire.Member{host}, EndedUnixMs: 1, Draining: true},
		"gateway":  {LastMembers: []*wire.Member{gateway}, EndedUnixMs: 1},
		"combined": {LastMembers: []*wire.Member{host, gateway}, EndedUnixMs: 1},
	}
	require.Equal(t, []string{"old"}, s.listAbsentHostsLocked(100))
}

type discardingStore struct{ kv.ReadWriter }

func (discardingStore) Set(_, _ []byte) {}
func (discardingStore) Delete([]byte)   {}

func TestPrewarmNeedsItsSlotsFromItsNoticeToTheEndOfItsHold(t *testing.T) {
	s, at, store := newState(), time.Unix(1e9, 0), discardingStore{}
	s.functions.rows["sale"] = &wire.CatalogFunction{Versions: []*wire.Version{{Function: "sale", Config: &wire.FunctionConfig{MaxConcurrency: 80}}}}
	request := &wire.PrewarmRequest{Function: "sale", Concurrency: 100, AtUnixMs: at.UnixMilli(), HoldMs: 60_000}
	require.NoError(t, s.schedulePrewarm(store, request).err)
	require.Empty(t, s.listPrewarmSlotsLocked(at.Add(-prewarmNotice-time.Second)))
	require.EqualValues(t, 80, s.listPrewarmSlotsLocked(at.Add(-prewarmNotice))["sale"])
	s.finishPrewarm(store, &wire.CatalogCommand{Version: 6, UnixMs: at.Add(-prewarmLeadTime).UnixMilli(), Operation: &wire.CatalogCommand_FinishPrewarm{FinishPrewarm: request}})
	require.Empty(t, s.prewarms.rows)
	require.EqualValues(t, 80, s.listPrewarmSlotsLocked(at.Add(59 * time.Second))["sale"])
	require.Empty(t, s.listPrewarmSlotsLocked(at.Add(time.Minute)))
}
