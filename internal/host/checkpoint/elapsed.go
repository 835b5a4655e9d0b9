package checkpoint

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// A copy sees the time since its checkpoint as a process does that was stopped for that long: its
// clocks have advanced, and its timers and timeouts are that much nearer. See journal/elapsed-time.md.

// GetElapsed returns the time since the checkpoint. It is 0 if this host's wall clock is behind.
func (p *Process) GetElapsed() time.Duration { return max(time.Since(p.CapturedAt), 0) }

// ReadClocks returns the present readings in this process's time namespace, which a booted function shares.
func ReadClocks() Clocks {
	var monotonic, bootTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) // cannot fail for these clocks
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &bootTime)
	return Clocks{time.Duration(monotonic.Nano()), time.Duration(bootTime.Nano())}
}

// Countdown is a duration in a restore program that depends on the elapsed time.
type Countdown struct {
	address   uint64
	remaining time.Duration
	unit      time.Duration // see Timeout.Unit
}

// BuildEdit returns the duration for a copy. An overdue one becomes one unit, because 0 disarms a timer.
func (c Countdown) BuildEdit(elapsed time.Duration) stub.Edit {
	unitCount := uint64(max(c.remaining-elapsed-1, 0)/c.unit + 1)
	words := []uint64{unitCount}
	if unitsPerSecond := uint64(time.Second / c.unit); c.unit != time.Millisecond {
		words = []uint64{unitCount / unitsPerSecond, unitCount % unitsPerSecond}
	}
	encoded, _ := binary.Append(nil, binary.LittleEndian, words)
	return stub.Edit{Address: c.address, Data: encoded}
}

// convertTime converts a timespec or timeval. Programs use huge values for "never", so it saturates.
func convertTime(seconds, fraction int64, unit time.Duration) time.Duration {
	const maxSeconds = 200 * 365 * 24 * 3600
	return time.Duration(min(seconds, maxSeconds))*time.Second + time.Duration(fraction)*unit
}

// addCountdown must be called in ascending order of address. A remaining time of 0 stays 0.
func (r *restorer) addCountdown(address uint64, remaining, unit time.Duration) {
	if remaining > 0 {
		r.countdowns = append(r.countdowns, Countdown{address, remaining, unit})
	}
}

// timerValueOffset is the offset of it_value in struct itimerspec and struct itimerval.
const timerValueOffset = 16

// addTimerSetting adds the setting of a timer on clock, and returns its address.
func (r *restorer) addTimerSetting(clock int, setting unix.ItimerSpec) uint64 {
	address := r.Value(setting)
	if !isCPUClock(clock) {
		r.addCountdown(address+timerValueOffset, convertTime(setting.Value.Sec, setting.Value.Nsec, time.Nanosecond), time.Nanosecond)
	}
	return address
}

func isCPUClock(clock int) bool {
	return clock < 0 || clock == unix.CLOCK_PROCESS_CPUTIME_ID || clock == unix.CLOCK_THREAD_CPUTIME_ID
}

// Timeout is the relative timeout of the system call that a thread repeats in a copy.
type Timeout struct {
	ArgumentIndex int
	Duration      time.Duration
	// Unit is a nanosecond for a pointer to a timespec, a microsecond for a pointer to a timeval, and
	// a millisecond for a plain number.
	Unit time.Duration
}

var relativeTimeouts = map[uint64]Timeout{
	unix.SYS_NANOSLEEP:       {ArgumentIndex: 0, Unit: time.Nanosecond},
	unix.SYS_CLOCK_NANOSLEEP: {ArgumentIndex: 2, Unit: time.Nanosecond},
	unix.SYS_FUTEX:           {ArgumentIndex: 3, Unit: time.Nanosecond},
	unix.SYS_PPOLL:           {ArgumentIndex: 2, Unit: time.Nanosecond},
	unix.SYS_PSELECT6:        {ArgumentIndex: 4, Unit: time.Nanosecond},
	unix.SYS_EPOLL_PWAIT2:    {ArgumentIndex: 3, Unit: time.Nanosecond},
	unix.SYS_RT_SIGTIMEDWAIT: {ArgumentIndex: 2, Unit: time.Nanosecond},
	unix.SYS_SELECT:          {ArgumentIndex: 4, Unit: time.Microsecond},
	unix.SYS_POLL:            {ArgumentIndex: 2, Unit: time.Millisecond},
	unix.SYS_EPOLL_WAIT:      {ArgumentIndex: 3, Unit: time.Millisecond},
	unix.SYS_EPOLL_PWAIT:     {ArgumentIndex: 3, Unit: time.Millisecond},
}

const maxTimeoutArgumentIndex = 4

func listArguments(r *unix.PtraceRegs) [maxTimeoutArgumentIndex + 1]*uint64 {
	return [...]*uint64{&r.Rdi, &r.Rsi, &r.Rdx, &r.R10, &r.R8}
}

// readTimeout returns the timeout of the system call that registers are about to make, or nil.
// Most calls do not tell how much of it has passed, so it may end late, but never early.
func (c *capture) readTimeout(registers unix.PtraceRegs) (*Timeout, error) {
	const futexCommandMask, futexWait = 0x7f, 0
	timeout, isKnown := relativeTimeouts[registers.Rax]
	argument := *listArguments(&registers)[timeout.ArgumentIndex]
	switch {
	case !isKnown || argument == 0,
		registers.Rax == unix.SYS_FUTEX && registers.Rsi&futexCommandMask != futexWait,
		registers.Rax == unix.SYS_CLOCK_NANOSLEEP && (registers.Rsi&unix.TIMER_ABSTIME != 0 || isCPUClock(int(int32(registers.Rdi)))):
		return nil, nil
	case timeout.Unit == time.Millisecond:
		timeout.Duration = time.Duration(int32(argument)) * time.Millisecond
	default:
		var value [2]int64
		if err := c.readValue(argument, &value); err != nil {
			return nil, err
		}
		timeout.Duration = convertTime(value[0], value[1], timeout.Unit)
	}
	if timeout.Duration <= 0 {
		return nil, nil
	}
	return &timeout, nil
}
