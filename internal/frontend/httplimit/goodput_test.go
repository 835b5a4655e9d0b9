package httplimit

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// abortableWriter fails the reads of a request's body when a read deadline is set.
type abortableWriter struct {
	http.ResponseWriter
	client *io.PipeWriter
}

func (w abortableWriter) SetReadDeadline(time.Time) error {
	return w.client.CloseWithError(os.ErrDeadlineExceeded)
}

// An upload's duration is no multiple of sweepInterval, so none ends at the instant of a sweep.
const (
	uploadDuration = 1650 * time.Millisecond
	readTimeout    = 30*time.Second + sweepInterval/2
)

// stallLimits has room for 64 stalled requests.
var stallLimits = Limits{RequestBytes: 4096 * requestBytes, StalledBytes: 64 * requestBytes, ConnectionCount: 4096}

// uploadLoad starts uploadsPerSweep uploads in each sweep interval. They fail if duration reaches readTimeout.
type uploadLoad struct {
	class           Class
	uploadsPerSweep int
	duration        time.Duration
}

// serveUpload reports whether one upload is admitted and read whole.
func (load uploadLoad) serveUpload(limiter *Limiter) (isServed bool) {
	reservation := limiter.Admit(Account{Class: load.class}, nil, 0)
	if reservation == nil {
		return false
	}
	defer reservation.Release()
	body, client := io.Pipe()
	var readErr error
	if load.duration >= readTimeout {
		readErr = os.ErrDeadlineExceeded
	}
	time.AfterFunc(load.duration, func() { _ = client.CloseWithError(readErr) })
	reservation.Serve(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, err := io.ReadAll(r.Body); err == nil {
			ConfirmSignature(r.Context())
			isServed = true
		}
	}), abortableWriter{client: client}, httptest.NewRequest(http.MethodPost, "/", body))
	return isServed
}

// startLimiter returns between two sweeps.
func startLimiter(t *testing.T, limits Limits) *Limiter {
	limiter := New(limits)
	go limiter.Run(t.Context())
	time.Sleep(sweepInterval / 4)
	return limiter
}

// applyLoads starts uploads for sweepCount sweep intervals, at least a microsecond apart, and returns a counter of those served.
func applyLoads(limiter *Limiter, sweepCount int, loads ...uploadLoad) *atomic.Int64 {
	servedCount := new(atomic.Int64)
	for range sweepCount {
		intervalEnd := time.After(sweepInterval)
		for _, load := range loads {
			for range load.uploadsPerSweep {
				go func() {
					if load.serveUpload(limiter) {
						servedCount.Add(1)
					}
				}()
				time.Sleep(time.Microsecond)
			}
		}
		<-intervalEnd
	}
	return servedCount
}

// countServedUploads applies loads to a new Limiter, on a simulated clock.
func countServedUploads(t *testing.T, limits Limits, sweepCount int, loads ...uploadLoad) int {
	var servedCount *atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		servedCount = applyLoads(startLimiter(t, limits), sweepCount, loads...)
		time.Sleep(readTimeout)
	})
	return int(servedCount.Load())
}

func TestSlowUploadsKeepTheirGoodputAboveTheLimitOfStalledRequests(t *testing.T) {
	const sweepCount = 60
	baselineCount := countServedUploads(t, stallLimits, sweepCount, uploadLoad{ClassToken, 3, uploadDuration})
	require.Equal(t, 3*sweepCount, baselineCount, "uploads served below StalledBytes")
	overloadCount := countServedUploads(t, stallLimits, sweepCount, uploadLoad{ClassToken, 6, uploadDuration})
	require.GreaterOrEqual(t, overloadCount, baselineCount, "uploads served at twice the rate")
}

func TestUploadsThatNeverFinishLeaveRoomForSlowOnes(t *testing.T) {
	const sweepCount = 400 // longer than readTimeout
	for name, loads := range map[string]struct{ abandoned, valid uploadLoad }{
		"some with a token":    {uploadLoad{ClassToken, 1, readTimeout}, uploadLoad{ClassToken, 15, uploadDuration}},
		"many without a token": {uploadLoad{ClassAnonymous, 30, readTimeout}, uploadLoad{ClassToken, 15, uploadDuration}},
		"many with a token":    {uploadLoad{ClassToken, 15, readTimeout}, uploadLoad{ClassToken, 1, uploadDuration}},
	} {
		t.Run(name, func(t *testing.T) {
			limits := stallLimits
			limits.StalledBytes *= 4
			require.Equal(t, loads.valid.uploadsPerSweep*sweepCount, countServedUploads(t, limits, sweepCount, loads.abandoned, loads.valid))
		})
	}
}

func TestSlowUploadsKeepAShareOfTheirGoodputUnderAnyOverload(t *testing.T) {
	const sweepCount = 300
	for name, test := range map[string]struct {
		loads    []uploadLoad
		minShare float64
	}{
		"ten times the limit":  {[]uploadLoad{{ClassToken, 40, uploadDuration}}, 0.5},
		"without a token":      {[]uploadLoad{{ClassAnonymous, 10, uploadDuration}}, 0.5},
		"above minExemptWait":  {[]uploadLoad{{ClassToken, 2, minExemptWait + uploadDuration}}, 0.5},
		"a sixth never finish": {[]uploadLoad{{ClassToken, 5, uploadDuration}, {ClassToken, 1, readTimeout}}, 0.25},
	} {
		t.Run(name, func(t *testing.T) {
			capacityCount := float64(64 * sweepCount * sweepInterval / test.loads[0].duration)
			require.GreaterOrEqual(t, countServedUploads(t, stallLimits, sweepCount, test.loads...), int(test.minShare*capacityCount))
		})
	}
}

// The later load fits unless half of the limit is exempt, so its aborts must not prolong the exemption.
func TestExemptionEndsWhenAnOverloadTurnsIntoAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sweepCount = 100
		limits := stallLimits
		limits.StalledBytes *= 4
		limiter := startLimiter(t, limits)
		flood := []uploadLoad{{ClassToken, 13, readTimeout}, {ClassToken, 1, uploadDuration}}
		applyLoads(limiter, sweepCount, uploadLoad{ClassToken, 24, uploadDuration})
		applyLoads(limiter, sweepCount, flood...)
		servedCount := applyLoads(limiter, sweepCount, flood...)
		time.Sleep(readTimeout)
		require.EqualValues(t, sweepCount, servedCount.Load())
	})
}

// One upload starts each microsecond, and none lasts long enough to be stalled.
func TestValidSignedUploadsKeepTheirGoodputAboveTheirShare(t *testing.T) {
	const shareCount, roundCount, uploadsPerRound = 128, 10, 400
	load := uploadLoad{ClassSigned, roundCount * uploadsPerRound, uploadsPerRound*time.Microsecond - time.Nanosecond}
	require.GreaterOrEqual(t, countServedUploads(t, uploadLimits, 1, load), roundCount*shareCount*9/10)
}

// The limit can hold every upload for longer than the short ones take, unless half of it is exempt.
func TestShortUploadsKeepTheirGoodputBesideSlowerOnes(t *testing.T) {
	const sweepCount, uploadsPerSweep = 300, 5
	countShortUploads := func(otherDuration time.Duration) int {
		var servedCount *atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			limits := stallLimits
			limits.StalledBytes *= 4
			limiter := startLimiter(t, limits)
			go applyLoads(limiter, sweepCount, uploadLoad{ClassToken, 7, otherDuration})
			time.Sleep(time.Millisecond)
			servedCount = applyLoads(limiter, sweepCount, uploadLoad{ClassToken, uploadsPerSweep, uploadDuration})
			time.Sleep(readTimeout)
		})
		return int(servedCount.Load())
	}
	require.Equal(t, uploadsPerSweep*sweepCount, countShortUploads(readTimeout), "beside uploads that never finish")
	for _, extra := range []time.Duration{3 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second} {
		servedCount := countShortUploads(uploadDuration + extra)
		assert.GreaterOrEqual(t, servedCount, uploadsPerSweep*sweepCount*9/10, "beside uploads that take %v longer", extra)
	}
}

// Keeping every upload for as long as the short ones take would leave almost nothing to the others.
func TestFewShortUploadsDoNotEndTheExemption(t *testing.T) {
	const sweepCount, longDuration = 300, uploadDuration + 2*time.Second
	limits := stallLimits
	limits.StalledBytes *= 4
	servedCount := countServedUploads(t, limits, sweepCount, uploadLoad{ClassToken, 1, uploadDuration}, uploadLoad{ClassToken, 11, longDuration})
	require.GreaterOrEqual(t, servedCount, int(256*sweepCount*sweepInterval/longDuration/2))
}
