package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHomeHostsAreToldOfEachOther(t *testing.T) {
	f := newFixture(2, 4, 15)
	version := f.deploy(1)[0]
	for range 2 {
		homes := f.functions[version.Function].homeHosts
		for _, h := range f.hosts {
			expected := map[*Host]string{homes[0]: homes[1].Member.Address, homes[1]: homes[0].Member.Address}[h.Host]
			require.Equal(t, expected, h.planned[KeyOf(version.Manifest)].GetOtherHomeAddress())
		}
		homes[0].Remove()
		f.hosts = slices.DeleteFunc(f.hosts, func(h *testHost) bool { return h.Host == homes[0] })
		f.advance(0)
	}
}
