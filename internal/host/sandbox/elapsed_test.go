package sandbox

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
)

// restoreAged restores a Python function as if age had passed since its checkpoint.
func restoreAged(t *testing.T, init string, age time.Duration) *Sandbox {
	return restore(t, openImage(t, sharedManager, editSnapshot(t, python.withInit(pythonPrelude+init).snapshot(t), func(process *checkpoint.Process) {
		process.CapturedAt = process.CapturedAt.Add(-age)
	})))
}

const (
	storeClocks = `
clocks = [time.CLOCK_REALTIME, time.CLOCK_MONOTONIC, 4, 6, time.CLOCK_BOOTTIME]  # with the raw and coarse ones
stored = [time.clock_gettime(clock) for clock in clocks]`
	returnClockAdvances = `return [time.clock_gettime(clock) - start for clock, start in zip(clocks, stored)]`
)

func TestClocksAdvanceByTheElapsedTime(t *testing.T) {
	t.Parallel()
	advances := invoke[[]float64](t, restoreAged(t, storeClocks, time.Hour), returnClockAdvances)
	for _, advance := range advances[1:] {
		require.InDelta(t, 3600+advances[0], advance, 5)
	}
}

func TestClocksNeverGoBackOnAHostWhoseWallClockIsBehind(t *testing.T) {
	t.Parallel()
	for _, advance := range invoke[[]float64](t, restoreAged(t, storeClocks, -time.Hour), returnClockAdvances) {
		require.Positive(t, advance)
	}
}

func TestFormat1TakesTheElapsedTimeFromItsDescriptionFile(t *testing.T) {
	t.Parallel()
	directory := editSnapshot(t, python.withInit(pythonPrelude+storeClocks).snapshot(t), func(process *checkpoint.Process) {
		process.Version, process.CapturedAt = 1, time.Time{}
	})
	require.NoError(t, os.Chtimes(filepath.Join(directory, checkpoint.DescriptionFile), time.Time{}, time.Now().Add(-time.Hour)))
	advances := invoke[[]float64](t, restore(t, openImage(t, sharedManager, directory)), returnClockAdvances)
	require.InDelta(t, 3600+50, advances[1], 50)
}

func TestOverdueTimersFireOnceAndOthersAreNearer(t *testing.T) {
	t.Parallel()
	invoke[any](t, restoreAged(t, `
import struct
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM, signal.SIGRTMIN])
make_setting = lambda seconds: (ctypes.c_long * 4)(seconds, 0, seconds, 0)
def create_timerfd(clock, seconds):
    libc.timerfd_settime(descriptor := libc.timerfd_create(clock, os.O_NONBLOCK), 0, make_setting(seconds), None)
    return descriptor
def create_timer(clock, seconds):
    libc.timer_create(clock, struct.pack("qii48x", 0, signal.SIGRTMIN, 0), ctypes.byref(timer := ctypes.c_void_p()))
    libc.timer_settime(timer, 0, make_setting(seconds), None)
    return timer
def get_remaining(get_time, timer):
    get_time(timer, setting := make_setting(0))
    return setting[2]
overdue_fd, distant_fd = create_timerfd(time.CLOCK_MONOTONIC, 600), create_timerfd(time.CLOCK_REALTIME, 7200)
overdue, distant, cpu = create_timer(time.CLOCK_MONOTONIC, 600), create_timer(time.CLOCK_BOOTTIME, 7200), create_timer(time.CLOCK_PROCESS_CPUTIME_ID, 600)
signal.setitimer(signal.ITIMER_REAL, 600, 600); signal.setitimer(signal.ITIMER_VIRTUAL, 600)`, time.Hour), `
select.select([overdue_fd], [], [])
assert os.read(overdue_fd, 8)[0] == 1 and get_errno(os.read, distant_fd, 8) == errno.EAGAIN
for number in (signal.SIGALRM, signal.SIGRTMIN):
    assert signal.sigwaitinfo([number]) and not signal.sigtimedwait([number], 0.05)
assert 3400 < get_remaining(libc.timerfd_gettime, distant_fd) < 3600 and 3400 < get_remaining(libc.timer_gettime, distant) < 3600
assert get_remaining(libc.timer_gettime, cpu) > 500 and signal.getitimer(signal.ITIMER_VIRTUAL)[0] > 500`)
}

func TestSleepsCountTheElapsedTime(t *testing.T) {
	t.Parallel()
	invoke[any](t, restoreAged(t, `
make_time = lambda seconds: (ctypes.c_long * 2)(seconds, 0)
sleeps = [
    time.sleep, libc.sleep, lambda s: threading.Event().wait(s), lambda s: libc.syscall(35, make_time(s), None),
    lambda s: libc.poll(None, 0, s * 1000), lambda s: libc.ppoll(None, 0, make_time(s), None),
    lambda s: select.select([], [], [], s), lambda s: libc.syscall(23, 0, None, None, None, make_time(s)),
    lambda s: select.epoll().poll(s), lambda s: signal.sigtimedwait([signal.SIGUSR1], s),
    lambda s: libc.syscall(202, ctypes.byref(ctypes.c_int()), 128, 0, make_time(s)),
]
overdue, distant = ([threading.Thread(target=sleep, args=[seconds], daemon=True) for sleep in sleeps] for seconds in (600, 7200))
for thread in overdue + distant:
    thread.start()`, time.Hour), `
for index, thread in enumerate(overdue):
    thread.join(60)
    assert not thread.is_alive(), index
assert all(thread.is_alive() for thread in distant)`)
}
