package calls

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/wire"
)

func TestMeasurementAppendsItsRunToTheCallerPath(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f *fakeCluster) {
		var paths [][]string
		f.server.getHandlerTime = func(_ context.Context, _ string, request *wire.HandlerTimeRequest) (*wire.HandlerTime, error) {
			f.update(func() { paths = append(paths, request.CallerPath) })
			return &wire.HandlerTime{}, nil
		}
		run := f.startRun(t, 0, nil)
		go invoke(t.Context(), run)
		time.Sleep(calleeTime / 2)
		run.MeasureStall(t.Context())
		run.MeasureStall(WithCallerPath(t.Context(), &wire.HandlerTimeRequest{CallerPath: []string{"form/1"}}))
		time.Sleep(calleeTime)
		require.Equal(t, [][]string{{"shop/order-1"}, {"form/1", "shop/order-1"}}, paths)
	})
}
