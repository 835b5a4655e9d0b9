package checkpoint

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// Values of sigev_notify.
const (
	notifyNone     = 1
	notifyThread   = 2
	notifyThreadID = 4
)

func (c *capture) captureTimers() error {
	c.process.IntervalTimers = map[int]unix.Itimerval{}
	for _, which := range []int{unix.ITIMER_REAL, unix.ITIMER_VIRTUAL, unix.ITIMER_PROF} {
		var timer unix.Itimerval
		if err := c.query(c.threads[0], &timer, unix.SYS_GETITIMER, uint64(which), c.scratchAddress); err != nil {
			return err
		}
		// A periodic timer reads as zero while its signal is pending.
		timer.Value = cmp.Or(timer.Value, timer.Interval)
		if timer != (unix.Itimerval{}) {
			c.process.IntervalTimers[which] = timer
		}
	}
	timers, err := procfile.ReadFields(c.procPath("timers"))
	if err != nil {
		return err
	}
	for index := range timers["ID"] {
		timer, err := c.capturePOSIXTimer(timers, index)
		if err != nil {
			return err
		}
		c.process.Timers = append(c.process.Timers, timer)
	}
	slices.SortFunc(c.process.Timers, func(a, b Timer) int { return a.ID - b.ID })
	return nil
}

// capturePOSIXTimer reads one record of /proc/PID/timers.
func (c *capture) capturePOSIXTimer(timers procfile.Fields, index int) (timer Timer, err error) {
	var notify string
	record := strings.Join([]string{timers["ID"][index], timers["signal"][index], timers["notify"][index], timers["ClockID"][index]}, " ")
	if _, err := fmt.Sscanf(record, "%d %d/%x %s %d", &timer.ID, &timer.Signal, &timer.SignalValue, &notify, &timer.Clock); err != nil {
		return Timer{}, fmt.Errorf("parse timer %q: %w", record, err)
	}
	if timer.ID > maxTimerID {
		return Timer{}, newUnsupportedError("POSIX timer %d: IDs above %d are not supported", timer.ID, maxTimerID)
	}
	method, recipient, _ := strings.Cut(notify, "/")
	timer.Notify = map[string]int32{"none": notifyNone, "thread": notifyThread}[method]
	if tid, isForThread := strings.CutPrefix(recipient, "tid."); isForThread {
		status, err := procfile.ReadFields(c.procPath("task", tid, "status"))
		if err != nil {
			return Timer{}, newUnsupportedError("POSIX timer %d, whose thread has exited", timer.ID)
		}
		timer.Notify, timer.ThreadID = notifyThreadID, int32(status.GetInnermostID("NSpid"))
	}
	err = c.query(c.threads[0], &timer.Setting, unix.SYS_TIMER_GETTIME, uint64(timer.ID), c.scratchAddress)
	return timer, err
}
