package replication

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/burst-runtime/burst/internal/router"
	"github.com/burst-runtime/burst/internal/wire"
)

// recordingStream keeps the time of each announcement.
type recordingStream struct {
	grpc.ServerStream
	ctx       context.Context
	sendTimes []time.Time
}

func (s *recordingStream) Context() context.Context { return s.ctx }

func (s *recordingStream) Send(*wire.LeaderAnnouncement) error {
	s.sendTimes = append(s.sendTimes, time.Now())
	return nil
}

func TestAnnouncementsToHostsAreSpreadOverTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hostCount, window = 2000, 50 * time.Millisecond
		a := newAnnouncer()
		var watchers sync.WaitGroup
		streams := make([]*recordingStream, hostCount)
		for index := range streams {
			streams[index] = &recordingStream{ctx: t.Context()}
			watchers.Go(func() { _ = a.WatchLeaders(&wire.WatchLeadersRequest{IsDeferrable: true}, streams[index]) })
		}
		synctest.Wait()
		changeTime := time.Now()
		a.publish(&wire.LeaderAnnouncement{})
		time.Sleep(4 * router.AnnouncementInterval)
		a.close()
		watchers.Wait()

		changeCounts, repeatCounts := map[time.Time]int{}, map[time.Time]int{}
		for _, stream := range streams {
			require.Less(t, stream.sendTimes[0].Sub(changeTime), 500*time.Millisecond)
			changeCounts[stream.sendTimes[0].Truncate(window)]++
			for index, sendTime := range stream.sendTimes[1:] {
				require.LessOrEqual(t, sendTime.Sub(stream.sendTimes[index]), router.AnnouncementInterval+announcementDelay)
				repeatCounts[sendTime.Truncate(window)]++
			}
		}
		for _, count := range changeCounts {
			require.Less(t, count, hostCount/5)
		}
		require.NotEmpty(t, repeatCounts)
		for _, count := range repeatCounts {
			require.Less(t, count, hostCount/25)
		}
	})
}
