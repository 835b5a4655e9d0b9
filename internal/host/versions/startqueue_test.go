package versions

import (
	"container/list"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const cpuSampleInterval = 250 * time.Millisecond

// startModel is a host whose starts share its CPU equally, and then wait for ioTime without using it.
type startModel struct {
	arrivalInterval, cpuTime, ioTime time.Duration
	// isBusy reports whether other work takes all of the CPU that the starts leave, and nine tenths of the rest.
	isBusy func(elapsed time.Duration) bool
}

// simulate runs the model for 20 s. It returns the durations of the starts in the second half, and
// the times of all refusals.
func (m startModel) simulate() (durations, refusalTimes []time.Duration) {
	const step, runTime = time.Millisecond, 20 * time.Second
	type start struct {
		enteredAt, cpuLeft, ioLeft time.Duration
		position                   *list.Element
	}
	var starts []start
	var monitor cpuMonitor
	times, queue := cpuTimes{total: 1}, newStartQueue(func() {})
	for elapsed := time.Duration(0); elapsed < runTime; elapsed += step {
		now := time.Unix(1000, 0).Add(elapsed)
		if elapsed%cpuSampleInterval == 0 {
			queue.setCPUSaturated(monitor.addSample(times, now), now)
		}
		if elapsed%m.arrivalInterval == 0 && queue.isFull(now) {
			refusalTimes = append(refusalTimes, elapsed)
		} else if elapsed%m.arrivalInterval == 0 {
			starts = append(starts, start{elapsed, m.cpuTime, m.ioTime, queue.enter(now)})
		}
		var runnableCount time.Duration
		for _, s := range starts {
			if s.cpuLeft > 0 {
				runnableCount++
			}
		}
		available := step
		if times.total += step.Seconds(); m.isBusy != nil && m.isBusy(elapsed) {
			available /= 10
		} else if runnableCount == 0 {
			times.idle += step.Seconds()
		}
		remaining := starts[:0]
		for _, s := range starts {
			if s.cpuLeft > 0 {
				s.cpuLeft -= available / runnableCount
			} else {
				s.ioLeft -= step
			}
			if s.cpuLeft > 0 || s.ioLeft > 0 {
				remaining = append(remaining, s)
				continue
			}
			queue.recordStart(elapsed-s.enteredAt, now)
			queue.leave(s.position, now)
			if elapsed >= runTime/2 {
				durations = append(durations, elapsed-s.enteredAt)
			}
		}
		starts = remaining
	}
	return durations, refusalTimes
}

func TestStartQueueBoundsTheDelayOfAnOverloadedHost(t *testing.T) {
	for _, cpuTime := range []time.Duration{4 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		durations, refusalTimes := startModel{arrivalInterval: cpuTime / 2, cpuTime: cpuTime}.simulate()
		require.NotEmpty(t, refusalTimes)
		require.LessOrEqual(t, refusalTimes[0], time.Second, "first refusal at %s a start", cpuTime)
		require.Greater(t, time.Duration(len(durations))*cpuTime, 9*time.Second, "CPU time used in 10 s at %s a start", cpuTime)
		for _, duration := range durations {
			require.LessOrEqual(t, duration, promisedStartTime, "at %s a start", cpuTime)
		}
	}
}

func TestStartQueueRefusesNothingWhileTheCPUSuffices(t *testing.T) {
	const interval = 10 * time.Millisecond
	for name, model := range map[string]startModel{
		"slow hook or network": {arrivalInterval: interval, cpuTime: 6 * time.Millisecond, ioTime: 2 * time.Second},
		"spikes": {arrivalInterval: interval, cpuTime: 3 * time.Millisecond, isBusy: func(elapsed time.Duration) bool {
			return elapsed%(1100*time.Millisecond) < 250*time.Millisecond
		}},
		"fast starts beside busy handlers": {arrivalInterval: 5 * interval, cpuTime: 3 * time.Millisecond, isBusy: func(time.Duration) bool { return true }},
	} {
		_, refusalTimes := model.simulate()
		require.Empty(t, refusalTimes, name)
	}
}

func TestStartThatNeverEndsDoesNotCloseTheQueue(t *testing.T) {
	changeCount := 0
	now, queue := time.Unix(1000, 0), newStartQueue(func() { changeCount++ })
	queue.setCPUSaturated(true, now)
	queue.enter(now)
	var positions []*list.Element
	for range minCongestedCount - 2 {
		positions = append(positions, queue.enter(now))
	}
	queue.recordStart(time.Minute, now)
	require.False(t, queue.isFull(now), "too few starts wait")
	positions = append(positions, queue.enter(now))
	queue.recordStart(time.Minute, now)
	for _, position := range positions {
		queue.leave(position, now)
	}
	require.True(t, queue.isFull(now))
	require.Equal(t, 1, changeCount)
	require.False(t, queue.isFull(now.Add(probeInterval)))

	queue.setCPUSaturated(false, now)
	require.False(t, queue.isFull(now))
	require.Equal(t, 2, changeCount)
}

func TestStartQueueFillsBeforeAnyStartHasFinished(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		now, queue := time.Unix(1000, 0), newStartQueue(func() {})
		for range 10 {
			queue.enter(now)
		}
		now = now.Add(promisedStartTime)
		queue.setCPUSaturated(isSaturated, now)
		require.Equal(t, isSaturated, queue.isFull(now))
	}
}

func TestCPUTimesAreReadable(t *testing.T) {
	times := readCPUTimes()
	require.Greater(t, times.total, times.idle)
}
