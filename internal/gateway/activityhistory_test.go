package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestReportOutlastsItsStoreByAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var history activityHistory
		older, last := &wire.ActivityReport{WindowMs: 57_000}, &wire.ActivityReport{WindowMs: 58_000}
		history.update("store-0", older)
		time.Sleep(time.Second)
		require.Equal(t, []*wire.ActivityReport{last}, history.update("store-0", last))
		time.Sleep(10 * time.Second)
		require.Equal(t, []*wire.ActivityReport{last}, history.update("store-0", nil))
		restarted := &wire.ActivityReport{WindowMs: 2000}
		require.Equal(t, []*wire.ActivityReport{last, restarted}, history.update("store-0", restarted))
		time.Sleep(50 * time.Second)
		restarted = &wire.ActivityReport{WindowMs: 52_000}
		require.Equal(t, []*wire.ActivityReport{restarted}, history.update("store-0", restarted))
	})
}
