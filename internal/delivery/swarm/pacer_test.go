package swarm

import (
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// simulatedFill is a fill on a node whose processors it shares with other work.
type simulatedFill struct {
	*pacer
	now                                time.Time
	foregroundShare, senderUtilization float64
	// saturatingRate is the rate that takes all processor time.
	saturatingRate  float64
	utilization     float64
	measureTime     time.Time
	unmeasuredBytes int
}

func newSimulatedFill(saturatingRate float64) *simulatedFill {
	return &simulatedFill{pacer: &newFillSet(Config{}).sparePacer, now: time.Unix(10, 0), saturatingRate: saturatingRate}
}

func (f *simulatedFill) measureUtilization() float64 {
	if elapsed := f.now.Sub(f.measureTime); elapsed >= paceInterval {
		f.utilization = min(f.foregroundShare+float64(f.unmeasuredBytes)/elapsed.Seconds()/f.saturatingRate, 1)
		f.unmeasuredBytes, f.measureTime = 0, f.now
	}
	return f.utilization
}

// run returns the mean rate in bytes per second.
func (f *simulatedFill) run(duration time.Duration) float64 {
	const batchBytes = 128 << 10
	totalBytes := 0
	for endTime := f.now.Add(duration); f.now.Before(endTime); {
		delay := f.getDelay(f.now, f.measureUtilization(), math.MaxFloat64)
		if f.now = f.now.Add(delay); delay == 0 {
			f.charge(batchBytes)
			f.observeReply(0, float32(f.senderUtilization))
			f.unmeasuredBytes, totalBytes = f.unmeasuredBytes+batchBytes, totalBytes+batchBytes
		}
	}
	return float64(totalBytes) / duration.Seconds()
}

func getMinRate() float64 { return float64(minFillRate * runtime.NumCPU()) }

func TestPacerTakesTheSpareProcessorTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newSimulatedFill(rapid.Float64Range(40, 400).Draw(t, "multipleOfMinRate") * getMinRate())
		for range 3 {
			f.foregroundShare = rapid.Float64Range(0, 0.6).Draw(t, "foregroundShare")
			f.run(time.Second)
			require.InDelta(t, spareUtilization, f.foregroundShare+f.run(time.Second)/f.saturatingRate, 0.1)
		}
	})
}

func TestFillThatBeginsInASurgeWaitsForItsEnd(t *testing.T) {
	f := newSimulatedFill(1 << 30)
	f.foregroundShare = 0.85
	require.Less(t, f.run(time.Second), 1.5*getMinRate())
	f.foregroundShare = 0.3
	f.run(2 * paceInterval)
	require.GreaterOrEqual(t, f.run(paceInterval), 0.9*idleFillRate)
}

func TestPacerYieldsToItsOwnNodeAndToSenders(t *testing.T) {
	for name, saturate := range map[string]func(*simulatedFill){
		"reader": func(f *simulatedFill) { f.foregroundShare = 1 },
		"sender": func(f *simulatedFill) { f.senderUtilization = 1 },
	} {
		f := newSimulatedFill(200 * getMinRate())
		f.run(time.Second)
		saturate(f)
		f.run(time.Second)
		require.Less(t, f.run(10*time.Second), 1.2*getMinRate(), name)
	}
}
