package versions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

func TestMovedHomeCopyWaitsForTheEndOfAPause(t *testing.T) {
	for _, mayYield := range []bool{false, true} {
		p := &plan{changed: make(chan struct{}, 1), items: map[chunk.Hash]*planItem{}, pausedUntil: time.Now().Add(time.Hour)}
		version := &wire.Version{Manifest: make([]byte, chunk.HashSize)}
		p.update(false, []PlanEntry{{Version: version, Level: LevelStored, Priority: 2, IsAwaited: true, MayYield: mayYield}})
		next, _, isUrgent, _ := p.selectNext(nil, func() {})
		require.Equal(t, mayYield, next == nil)
		require.Equal(t, !mayYield, isUrgent)
	}
}
