package sandbox

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// signalTakers defines block, and take for each way to take SIGUSR2 without a delivery.
const signalTakers = `
taken = (ctypes.c_long * 16)(1 << signal.SIGUSR2 - 1)
block = lambda: signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGUSR2})
open_signalfd = lambda flags=0: libc.signalfd(-1, taken, flags)
def poll_signalfd():
    descriptor = open_signalfd(os.O_NONBLOCK)
    while get_errno(os.read, descriptor, 256):
        pass
def poll_sigtimedwait():
    while not signal.sigtimedwait({signal.SIGUSR2}, 0):
        pass
def take_in_new_thread():
    descriptor = open_signalfd()
    thread = threading.Thread(target=lambda: os.read(descriptor, 128))
    thread.start(); thread.join()
`

func TestSignalThatIsNeverDeliveredKeepsItsSender(t *testing.T) {
	t.Parallel()
	image := python.withInit(pythonPrelude + signalTakers).openImage(t)
	for _, take := range []string{
		"signal.sigwait({signal.SIGUSR2})", "libc.sigwaitinfo(taken, None)", "poll_sigtimedwait()",
		"os.read(open_signalfd(), 128)", "os.readv(open_signalfd(), [bytearray(10), bytearray(200)])", "poll_signalfd()", "take_in_new_thread()",
	} {
		s := restore(t, image)
		invoke[any](t, s, "block(); os.kill(os.getpid(), signal.SIGUSR2); "+take)
		require.ErrorIs(t, invokeAndSignal(t, s, take+"; os._exit(1)", testTimeout, s.process.PID, syscall.SIGUSR2), errOutsideSignal, take)

		s = restore(t, image)
		invoke[any](t, s, "block()")
		pid := startSubprocess(t, s, take)
		require.ErrorIs(t, invokeAndSignal(t, s, "os.kill(child, signal.SIGUSR1); os.wait(); os._exit(1)", testTimeout, pid, syscall.SIGUSR2), errOutsideSignal, take)
	}
}

func TestWaitForASignalFromInitializationKeepsItsSender(t *testing.T) {
	t.Parallel()
	for _, take := range []string{"libc.sigwaitinfo(taken, None)", "os.read(open_signalfd(), 128)"} {
		image := python.withInit(pythonPrelude + signalTakers + "block(); threading.Thread(target=lambda: (" + take + ", os._exit(41)), daemon=True).start()").openImage(t)
		s := restore(t, image)
		invoke[any](t, s, "")
		freezeAndWait(t, s)
		require.ErrorIs(t, invokeAndSignal(t, s, "time.sleep(600)", testTimeout, s.process.PID, syscall.SIGUSR2), errOutsideSignal, take)
		requireExitError(t, restore(t, image), "os.kill(os.getpid(), signal.SIGUSR2); time.sleep(600)", "exit status 41")
	}
}

func TestWaitForASignalEndsAtItsTimeoutOrAHandledSignal(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{"sigtimedwait": {signalTakers, `
assert libc.sigtimedwait(taken, None, (ctypes.c_long * 2)(0, 1000000)) == -1 and ctypes.get_errno() == errno.EAGAIN
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
assert libc.sigwaitinfo(taken, None) == -1 and ctypes.get_errno() == errno.EINTR
signal.setitimer(signal.ITIMER_REAL, 0)`}})
}

// A signalfd makes every thread of its sandbox stop at its system calls.
func TestSignalDescriptorInterruptsNoCall(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+signalTakers+blockingCalls).openImage(t))
	invoke[any](t, s, "global threads; threads = start_calls(calls | sending_calls); open_signalfd()")
	for range 2 {
		freezeAndWait(t, s)
		require.Empty(t, invoke[map[string]int](t, s, "wait_until_blocked(threads); send_ignored_signal(threads); return returned"))
	}

	s = restore(t, python.withInit(pythonPrelude+signalTakers+startTransfers+"open_signalfd(); table = mmap.mmap(-1, 8192, flags=mmap.MAP_PRIVATE); table[0] = 1").openImage(t))
	invoke[any](t, s, "start_transfers(); table.madvise(mmap.MADV_DONTNEED); assert table[0] == 0")
	freezeAndWait(t, s)
	invoke[any](t, s, "finish_transfers()")
}
