package sandbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// blockingCalls defines a call for each entry of signal(7)'s lists that a sandbox may make. None ends by itself
// within ten minutes. start_calls runs each in a thread, which records its errno in returned if it does.
const blockingCalls = `
make_time = lambda: (ctypes.c_long * 2)(600, 0)
kept, returned, buffer = [], {}, ctypes.create_string_buffer(64)
def keep(opened):
    kept.append(opened)
    return opened.fileno()
def set_timeouts(opened):
    for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
        opened.setsockopt(socket.SOL_SOCKET, option, bytes(make_time()))
    return keep(opened)
def open_empty():
    first, second = socket.socketpair()
    keep(second)
    return set_timeouts(first)
def open_full():
    descriptor = open_empty()
    while libc.send(descriptor, bytes(4096), 4096, socket.MSG_DONTWAIT) > 0:
        pass
    return descriptor
open_listener = lambda: set_timeouts(socket.create_server(("127.0.0.1", 0)))
vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer), 1)
make_message = lambda: (ctypes.c_size_t * 8)(0, 0, ctypes.addressof(vector), 1)
signals, no_offset = (ctypes.c_long * 16)(1 << signal.SIGUSR2 - 1), ctypes.c_long(-1)
calls = {
    "poll": lambda: libc.poll(None, 0, 600000),
    "ppoll": lambda: libc.ppoll(None, 0, make_time(), None),
    "select": lambda: libc.syscall(23, 0, None, None, None, make_time()),
    "pselect": lambda: libc.pselect(0, None, None, None, make_time(), None),
    "nanosleep": lambda: libc.syscall(35, make_time(), None),
    "clock_nanosleep": lambda: libc.nanosleep(make_time(), make_time()),
    "futex": lambda: libc.syscall(202, ctypes.byref(ctypes.c_int()), 128, 0, make_time()),
    "sem_timedwait": lambda: libc.sem_timedwait((ctypes.c_long * 4)(), (ctypes.c_long * 2)(int(time.time()) + 600, 0)),
    "pause": libc.pause,
    "sigsuspend": lambda: libc.sigsuspend(signals),
    "sigtimedwait": lambda: libc.sigtimedwait(signals, None, make_time()),
    "sigwaitinfo": lambda: libc.sigwaitinfo(signals, None),
    "epoll_wait": lambda: libc.epoll_wait(keep(select.epoll()), buffer, 1, 600000),
    "epoll_wait without a timeout": lambda: libc.epoll_wait(keep(select.epoll()), buffer, 1, -1),
    "epoll_pwait": lambda: libc.epoll_pwait(keep(select.epoll()), buffer, 1, 600000, signals),
    "epoll_pwait2": lambda: libc.syscall(441, keep(select.epoll()), buffer, 1, make_time(), None, 8),
    "accept": lambda: libc.accept(open_listener(), None, None),
    "accept4": lambda: libc.accept4(open_listener(), None, None, 0),
    "read": lambda: libc.read(open_empty(), buffer, 1),
    "readv": lambda: libc.readv(open_empty(), vector, 1),
    "preadv2": lambda: libc.preadv2(open_empty(), vector, 1, no_offset, 0),
    "recv": lambda: libc.recv(open_empty(), buffer, 1, 0),
    "recvmsg": lambda: libc.recvmsg(open_empty(), make_message(), 0),
    "recvmmsg": lambda: libc.recvmmsg(open_empty(), make_message(), 1, 0, None),
    "splice": lambda: libc.splice(open_empty(), None, os.pipe()[1], None, 1, 0),
}
# A copy's socket has the same unread bytes in fewer buffers, so it is not full.
sending_calls = {
    "write": lambda: libc.write(open_full(), buffer, 1),
    "writev": lambda: libc.writev(open_full(), vector, 1),
    "pwritev2": lambda: libc.pwritev2(open_full(), vector, 1, no_offset, 0),
    "send": lambda: libc.send(open_full(), buffer, 1, 0),
    "sendmsg": lambda: libc.sendmsg(open_full(), make_message(), 0),
    "sendmmsg": lambda: libc.sendmmsg(open_full(), make_message(), 1, 0),
    "sendfile": lambda: libc.sendfile(open_full(), os.open("/var/task/app.py", os.O_RDONLY), None, 1),
}
def wait_until_blocked(threads):
    read_state = lambda thread: open(f"/proc/self/task/{thread.native_id}/stat").read().rpartition(")")[2].split()[0]
    for _ in range(10):
        time.sleep(0.01)
        while any(thread.is_alive() and read_state(thread) != "S" for thread in threads):
            time.sleep(0.01)
def start_calls(calls):
    def record(name, call):
        call()
        returned[name] = ctypes.get_errno()
    threads = [threading.Thread(target=record, args=item, daemon=True) for item in calls.items()]
    for thread in threads:
        thread.start()
    wait_until_blocked(threads)
    return threads
def send_ignored_signal(threads):
    for thread in threads:
        libc.syscall(200, thread.native_id, signal.SIGCHLD)
    wait_until_blocked(threads)
`

func TestBlockedCallsSurviveTheCheckpoint(t *testing.T) {
	t.Parallel()
	for name, init := range map[string]string{"undisturbed": "", "after ignored signals": "send_ignored_signal(threads); send_ignored_signal(threads)"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := restore(t, python.withInit(pythonPrelude+blockingCalls+"threads = start_calls(calls)\n"+init).openImage(t))
			require.Empty(t, invoke[map[string]int](t, s, "wait_until_blocked(threads); return returned"))
			freezeAndWait(t, s)
			require.Empty(t, invoke[map[string]int](t, s, "wait_until_blocked(threads); send_ignored_signal(threads); return returned"))
		})
	}
}

func TestBlockedCallsSurviveFreezing(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+blockingCalls).openImage(t))
	invoke[any](t, s, "global threads; threads = start_calls(calls | sending_calls)")
	for range 2 {
		freezeAndWait(t, s)
		require.Empty(t, invoke[map[string]int](t, s, "wait_until_blocked(threads); send_ignored_signal(threads); return returned"))
	}
}

func TestFreezingNeitherShortensNorPreventsAnEpollTimeout(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+blockingCalls).openImage(t))
	invoke[any](t, s, `
def wait(call):
    started_at, result = time.monotonic(), call(keep(select.epoll()))
    kept.append([result, time.monotonic() - started_at >= 1])
start_calls({
    "epoll_wait": lambda: wait(lambda poller: libc.epoll_wait(poller, buffer, 1, 1000)),
    "epoll_pwait2": lambda: wait(lambda poller: libc.syscall(441, poller, buffer, 1, (ctypes.c_long * 2)(1, 0), None, 8)),
})`)
	for deadline := time.Now().Add(testTimeout); invoke[int](t, s, "return len(returned)") < 2; freezeAndWait(t, s) {
		require.True(t, time.Now().Before(deadline), "the calls did not time out")
	}
	require.Equal(t, [][]any{{0.0, true}, {0.0, true}}, invoke[[][]any](t, s, "return kept[2:]"))
}
