package dispatch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/store/dispatch/coordinator"
	"github.com/burst-runtime/burst/internal/wire"
)

// At cluster version 7 a leader may be of the previous release, which has one long poll for each watermark and sends no reports.
const (
	// A poll lasts for up to maxWatermarkCheckCount checks, which is well below coordinator.MaxShardWait.
	watermarkCheckInterval = 10 * time.Millisecond
	maxWatermarkCheckCount = 10
)

// pollWatermarks returns nil if the shard did not answer. It also reports the watermarks that are not reached, so they are awaited again.
func (l *leader) pollWatermarks(request *wire.WatermarkRequest) *wire.WatermarkResponse {
	reports := make([]*wire.Watermark, len(request.Awaited))
	var polls sync.WaitGroup
	for index, awaited := range request.Awaited {
		polls.Go(func() {
			poll := &wire.BacklogProgressRequest{Shard: request.Shard, Function: awaited.Function, Class: awaited.Class, DueUnixNs: awaited.UnixNs}
			if progress := callShard(l, request.Shard, coordinator.MaxShardWait, wire.LedgerClient.AwaitBacklogProgress, poll); progress != nil {
				reports[index] = &wire.Watermark{Function: awaited.Function, Class: awaited.Class, UnixNs: progress.WatermarkUnixNs}
			}
		})
	}
	if polls.Wait(); slices.Contains(reports, nil) {
		return nil
	}
	return &wire.WatermarkResponse{Reports: reports}
}

func (s *server) AwaitBacklogProgress(ctx context.Context, request *wire.BacklogProgressRequest) (*wire.BacklogProgress, error) {
	l, err := s.service.getLeader(request.Shard)
	if err != nil {
		return nil, err
	}
	awaited := &wire.Watermark{Function: request.Function, Class: request.Class, UnixNs: request.DueUnixNs}
	for checkCount := 1; ; checkCount++ {
		watermark, err := askLeader(ctx, l, func(reply func(*wire.Watermark)) { reply(l.coordinator.MeasureWatermark(awaited)) })
		if err != nil {
			return nil, err
		}
		if watermark.UnixNs >= awaited.UnixNs || checkCount == maxWatermarkCheckCount || !clock.Sleep(ctx, watermarkCheckInterval) {
			if err := l.group.ConfirmLeader(ctx); err != nil { // A deposed leader lacks its successor's events.
				return nil, err
			}
			return &wire.BacklogProgress{WatermarkUnixNs: watermark.UnixNs}, nil
		}
	}
}
