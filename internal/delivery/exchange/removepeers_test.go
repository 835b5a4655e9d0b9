package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk/chunktest"
)

func TestRemovedServerLosesItsPeer(t *testing.T) {
	client, _, _ := startClient(t)
	keptAddress, removedAddress := startServer(t, chunktest.Set{}).Address(), startServer(t, chunktest.Set{}).Address()
	kept, removed := client.GetPeer(keptAddress), client.GetPeer(removedAddress)
	client.RemovePeersExcept(func(address string) bool { return address == keptAddress })
	require.Same(t, kept, client.GetPeer(keptAddress))
	require.NotSame(t, removed, client.GetPeer(removedAddress))
}
