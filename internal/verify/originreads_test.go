package verify

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/bench/report"
	"github.com/burst-runtime/burst/internal/verify/history"
)

func TestTrackerKeepsTheHighestCountAndReportsUnreadOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		tracker := originReadTracker{readUse: func(_ context.Context, version api.Version) (report.VersionUse, error) {
			isEarly := time.Since(start) < 2*time.Second
			switch {
			case version.Version == "never read", version.Version == "deleted" && !isEarly:
				return report.VersionUse{}, &api.Problem{Status: http.StatusNotFound}
			case version.Version == "unavailable" && !isEarly:
				return report.VersionUse{}, &api.Problem{Status: http.StatusServiceUnavailable}
			case isEarly:
				return report.VersionUse{OriginReadBytes: 350}, nil
			}
			return report.VersionUse{OriginReadBytes: 50}, nil
		}}
		deploys := []history.Deploy{{Version: "reset"}, {Version: "deleted"}, {Version: "unavailable"}, {Version: "never read"}}
		for _, deploy := range deploys {
			tracker.addVersion(t.Context(), api.Version{Version: deploy.Version})
		}
		loadCtx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		tracker.readRepeatedly(loadCtx)
		tracker.completeDeploys(t.Context(), deploys, time.Minute)
		for _, deploy := range deploys[:2] {
			require.Equal(t, history.Deploy{Version: deploy.Version, Use: report.VersionUse{OriginReadBytes: 350}}, deploy)
		}
		for _, deploy := range deploys[2:] {
			require.NotEmpty(t, deploy.UseError, deploy.Version)
		}
	})
}

func TestRunEndsWithoutAVerdictWhenResultsMayExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := limitToRetention(t.Context(), time.Hour)
		defer cancel()
		<-ctx.Done()
		require.ErrorContains(t, context.Cause(ctx), "--result-retention 1h0m0s")
	})
}
