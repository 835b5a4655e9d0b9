package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestHomeHostsStoreARereadVersionUntilItIsDropped(t *testing.T) {
	f := newFixture(2, 5, 3)
	replaced := f.deploy(1)[0]
	current := newVersion(replaced.Function, 1)
	for _, reread := range [][]*wire.Version{{replaced}, nil} {
		f.UpdateFunctions(&wire.FunctionUpdate{Functions: []*wire.FunctionState{{Name: current.Function, Version: current, RereadVersions: reread}}})
		require.Len(t, f.listHosts(replaced, stored), homeCopyCount*len(reread), "no step may come between the plans")
		f.advance(0)
		holders := f.listHosts(replaced, stored)
		require.Len(t, holders, homeCopyCount*len(reread))
		for _, h := range holders {
			require.GreaterOrEqual(t, h.plan[KeyOf(current.Manifest)].Priority, float32(1))
			require.Less(t, h.plan[KeyOf(replaced.Manifest)].Priority, float32(1), "it must displace no home copy")
		}
	}
}
