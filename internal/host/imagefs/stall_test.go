package imagefs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallIncludesOnlyShortGapsBetweenRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clock stallClock
		serveRequest := func(gap time.Duration) {
			time.Sleep(gap)
			clock.begin()
			time.Sleep(time.Millisecond)
			clock.end()
		}
		serveRequest(0)
		serveRequest(maxRequestGap)
		serveRequest(maxRequestGap + 1)
		time.Sleep(time.Second)
		require.Equal(t, 3*time.Millisecond+maxRequestGap, clock.getTotal())
	})
}
