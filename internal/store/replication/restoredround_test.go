package replication

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestRestoredClusterWaitsWhileTwoStoresAreEmpty(t *testing.T) {
	for storeCount := 2; storeCount <= 6; storeCount++ {
		checkRestoredRounds(t, storeCount)
	}
}

func checkRestoredRounds(t *testing.T, storeCount int) {
	const backupID = 1
	var stores []*wire.Store
	for index := range storeCount {
		stores = append(stores, &wire.Store{Name: fmt.Sprint("store-", index), Address: fmt.Sprint("127.0.0.1:", index+1)})
	}
	node := &Node{config: Config{Endpoint: transporttest.NewEndpoint(t, stores[0].Name)}}
	for emptyCount := range len(stores) {
		answers := make([]*wire.StoreDirectory, len(stores)-1)
		for index := range answers {
			if answers[index] = makeFirstDirectory(stores, 2, backupID); index < emptyCount {
				answers[index] = &wire.StoreDirectory{}
			}
		}
		d := &discovery{node: node, directory: makeFirstDirectory(stores, 2, backupID)}
		require.Equal(t, emptyCount < 2, d.evaluateRestoredRound(stores[1:], answers), "%d of %d stores are empty", emptyCount, storeCount)
	}
}
