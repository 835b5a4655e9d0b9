package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/transport/transporttest"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestDetoursGoOnlyThroughStoresThatHearTheTarget(t *testing.T) {
	r, err := New(Config{Endpoint: transporttest.NewEndpoint(t, "gateway"), Seeds: []string{"a:1"}})
	require.NoError(t, err)
	stores := []*wire.Store{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}, {Name: "cut", Address: "cut:1"}, {Name: "dead", Address: "dead:1"}}
	r.setAnnouncement("a:1", &wire.LeaderAnnouncement{DirectoryVersion: 1, Stores: stores, SilentStores: []string{"cut", "dead"}})
	r.setAnnouncement("b:1", &wire.LeaderAnnouncement{DirectoryVersion: 1, Stores: stores, SilentStores: []string{"dead"}})
	expected := map[string]bool{"a:1": false, "b:1": false, "cut:1": false, "dead:1": false, transport.FormatDetour("b:1", "cut:1"): true}
	require.Equal(t, expected, r.listWatchAddresses())
}
