package dispatch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/store/dispatch/bytebudget"
)

func TestEndOfTermReleasesReservedBytesOnce(t *testing.T) {
	const eventBytes = 6 << 20
	synctest.Test(t, func(t *testing.T) {
		replica := &shard{service: &Service{byteBudget: bytebudget.New(0)}}
		termCtx, endTerm := context.WithCancel(t.Context())
		deposed, current := &leader{shard: replica, ctx: termCtx}, &leader{shard: replica, ctx: t.Context()}
		release := deposed.ReserveBytes("f", eventBytes, 0)
		require.Nil(t, current.ReserveBytes("f", eventBytes, 0))

		endTerm()
		time.Sleep(time.Second)
		require.NotNil(t, current.ReserveBytes("f", eventBytes, 0))
		release(true)
		require.Nil(t, current.ReserveBytes("f", eventBytes, 0))
	})
}
