package verify

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
)

func TestCatalogOutageLeavesEveryShardItsQuorum(t *testing.T) {
	newVoters := func(shardLists ...[]uint32) (stores []api.Node) {
		for index, shards := range shardLists {
			stores = append(stores, api.Node{Name: fmt.Sprint(index), Roles: []string{api.RoleStore}, HasCatalog: true, Shards: shards})
		}
		return stores
	}
	require.Equal(t, []string{"0", "2", "4"}, selectCatalogMajority(newVoters([]uint32{1, 4}, []uint32{1, 4}, []uint32{2}, []uint32{2}, []uint32{3})))
	require.Nil(t, selectCatalogMajority(newVoters([]uint32{1}, []uint32{1}, []uint32{1}, []uint32{2}, []uint32{2})))
	require.Nil(t, selectCatalogMajority(newVoters([]uint32{1})))
}
