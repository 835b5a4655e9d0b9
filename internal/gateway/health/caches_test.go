package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestOnlyEvictionsWithoutRoomForCurrentVersionsAreAnOverflow(t *testing.T) {
	hosts := []*wire.HostStatus{
		{Cell: "small", CacheBytes: 50, IsEvictingOwnedChunks: true},
		{Cell: "small", CacheBytes: 50},
		{Cell: "large", CacheBytes: 100, IsEvictingOwnedChunks: true},
		{Cell: "large", CacheBytes: 100},
		{Cell: "unused", CacheBytes: 10},
	}
	require.Equal(t, []string{"small"}, ListOverflowingCells(hosts, []*wire.Version{{StoredBytes: 40}, {StoredBytes: 40}}))
}
