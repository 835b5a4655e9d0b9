package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func newHost(name, cell string, epoch uint64) *wire.Member {
	return &wire.Member{Name: name, Role: wire.Role_ROLE_HOST, Cell: cell, Epoch: epoch}
}

func TestDeltaLeavesThePreviousViewUnchanged(t *testing.T) {
	a, b, restarted := newHost("a", "cell-1", 1), newHost("b", "cell-0", 2), newHost("a", "cell-1", 4)
	before := NewView([]*wire.Member{b, a})
	after := before.apply(&wire.ViewUpdate{LastEpoch: 4, Members: []*wire.Member{restarted}, EndedEpochs: []uint64{1, 3}})

	require.Equal(t, []*wire.Member{a, b}, before.Hosts())
	require.Equal(t, []Cell{{Name: "cell-0", Hosts: []*wire.Member{b}}, {Name: "cell-1", Hosts: []*wire.Member{restarted}}}, after.Cells())
	require.Same(t, restarted, after.Member("a"))
	require.Nil(t, after.Member("c"))
	require.True(t, after.IsEpochEnded(1))
	require.True(t, after.IsEpochEnded(3))
	require.False(t, before.IsEpochEnded(3), "an epoch newer than the view is not known to have ended")
}

func TestStandbyBecomesActiveWhenTheActiveSchedulerLeavesOrDrains(t *testing.T) {
	var schedulers []*wire.Member
	for index := range 16 {
		schedulers = append(schedulers, &wire.Member{Name: fmt.Sprint(index), Role: wire.Role_ROLE_SCHEDULER, Epoch: uint64(index + 1)})
	}
	pair := NewView(schedulers).SchedulersFor("cell-0")
	require.Len(t, pair, 2)
	remaining := slices.DeleteFunc(slices.Clone(schedulers), func(member *wire.Member) bool { return member == pair[0] })
	require.Same(t, pair[1], NewView(remaining).SchedulersFor("cell-0")[0])
	pair[0].Draining = true
	require.Same(t, pair[1], NewView(schedulers).SchedulersFor("cell-0")[0])
}

func TestRelaysAreOnNeitherEndOfALink(t *testing.T) {
	var schedulers []*wire.Member
	for index, name := range []string{"a", "b", "c"} {
		schedulers = append(schedulers, &wire.Member{Role: wire.Role_ROLE_SCHEDULER, Name: name, Address: name, Epoch: uint64(index + 1)})
	}
	view := NewView(schedulers)
	ends := view.SchedulersFor("cell")
	relays := view.ListRelays("cell", ends[0].Address, ends[1].Address)
	require.Len(t, relays, 1)
	require.NotContains(t, ends, relays[0])
}
