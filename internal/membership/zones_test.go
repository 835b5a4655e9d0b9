package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestActiveSchedulerIsInTheCellsZoneAndTheStandbyInAnother(t *testing.T) {
	var members []*wire.Member
	for index := range 46 {
		member := &wire.Member{Name: fmt.Sprint("node-", index), Epoch: uint64(index + 1), Role: wire.Role_ROLE_SCHEDULER, Zone: fmt.Sprint("zone-", index%3)}
		if index >= 6 { // The fourth zone has no scheduler.
			member.Role, member.Cell, member.Zone = wire.Role_ROLE_HOST, fmt.Sprint("cell-", index), fmt.Sprint("zone-", index%4)
		}
		members = append(members, member)
	}
	view := NewView(members)
	for _, cell := range view.Cells() {
		pair := view.SchedulersFor(cell.Name)
		require.True(t, pair[0].Zone == cell.Zone || cell.Zone == "zone-3", "cell %v has %v", cell, pair)
		require.NotEqual(t, pair[0].Zone, pair[1].Zone)
	}
}
