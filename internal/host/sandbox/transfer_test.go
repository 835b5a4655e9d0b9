package sandbox

import (
	"fmt"
	"testing"
)

// startTransfers starts threads whose calls block after a part of their data, and defines finish_transfers.
const startTransfers = `
data = os.urandom(1 << 20)
parts = [data[:1000], data[1000:600000], b"", data[600000:]]
def open_socket_pair():
    return [end.detach() for end in socket.socketpair()]
def open_named_pipe():
    os.mkfifo("/tmp/pipe")
    return [os.open("/tmp/pipe", os.O_RDWR) for _ in range(2)]
wrap = lambda descriptor: socket.socket(fileno=os.dup(descriptor))
senders = [
    (os.pipe, lambda writer: os.write(writer, data)), (os.pipe, lambda writer: os.writev(writer, parts)),
    (open_named_pipe, lambda writer: os.write(writer, data)), (open_socket_pair, lambda writer: os.write(writer, data)),
    (open_socket_pair, lambda writer: wrap(writer).send(data)), (open_socket_pair, lambda writer: wrap(writer).sendmsg(parts)),
]
receivers = [lambda reader: wrap(reader).recv(8, socket.MSG_WAITALL), lambda reader: wrap(reader).recvmsg(8, 0, socket.MSG_WAITALL)[0]]
results, threads, readers, writers = [], [], [], []
def start_thread(call, descriptor):
    threads.append(threading.Thread(target=lambda: results.append(call(descriptor))))
    threads[-1].start()
def start_transfers():
    for open_pair, send in senders:
        reader, writer = open_pair()
        start_thread(send, writer)
        select.select([reader], [], [])
        readers.append(reader)
    for receive in receivers:
        reader, writer = open_socket_pair()
        os.write(writer, b"head")
        start_thread(receive, reader)
        while select.select([reader], [], [], 0.001)[0]:
            pass
        writers.append(writer)
def finish_transfers():
    time.sleep(0.05)
    assert results == [], results
    assert all(os.fdopen(reader, "rb").read(len(data)) == data for reader in readers)
    for writer in writers:
        os.write(writer, b"tail")
    for thread in threads:
        thread.join()
    assert sorted(results, key=str) == [len(data)] * len(senders) + [b"headtail"] * len(receivers), results
`

func TestFreezingShortensNoTransfer(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+startTransfers).openImage(t))
	invoke[any](t, s, "start_transfers()")
	for range 3 {
		freezeAndWait(t, s)
		invoke[any](t, s, "")
	}
	invoke[any](t, s, "finish_transfers()")
}

func TestInitializationShortensNoTransfer(t *testing.T) {
	t.Parallel()
	const sendIgnoredSignals = `
for thread in threads * 3:
    signal.pthread_kill(thread.ident, signal.SIGURG)
    time.sleep(0.001)
`
	// A snapshot cannot hold a named pipe.
	const start = startTransfers + "senders = [sender for sender in senders if sender[0] != open_named_pipe]; start_transfers()"
	for name, init := range map[string]string{
		"checkpoint":                     start,
		"ignored signals":                start + sendIgnoredSignals + "finish_transfers(); finish_transfers = list",
		"ignored signals and checkpoint": start + sendIgnoredSignals,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := restore(t, python.withInit(pythonPrelude+init).openImage(t))
			invoke[any](t, s, "")
			freezeAndWait(t, s)
			invoke[any](t, s, "finish_transfers()")
		})
	}
}

func TestTransferOnAClosedConnectionReturnsItsCountInACopy(t *testing.T) {
	t.Parallel()
	s := restore(t, python.withInit(pythonPrelude+`
signal.signal(signal.SIGPIPE, signal.SIG_DFL)
listener, counts = socket.create_server(("127.0.0.1", 0)), []
client = socket.create_connection(listener.getsockname())
thread = threading.Thread(target=lambda: counts.append(os.write(client.fileno(), bytes(64 << 20))))
thread.start()
server = listener.accept()[0]
select.select([server], [], [])`).openImage(t))
	invoke[any](t, s, "thread.join(); assert 0 < counts[0] < 64 << 20, counts")
}

func TestOnlyAHandledSignalShortensATransfer(t *testing.T) {
	t.Parallel()
	const signalThreads = `
start_transfers()
for thread in threads * %d:
    signal.pthread_kill(thread.ident, signal.SIGURG)
    time.sleep(0.001)
`
	runPythonCases(t, map[string]pythonCase{
		"ignored": {startTransfers, fmt.Sprintf(signalThreads, 3) + "finish_transfers()"},
		"handled": {startTransfers + "signal.signal(signal.SIGURG, lambda *_: None)", fmt.Sprintf(signalThreads, 1) + `
for thread in threads:
    thread.join()
assert all(result == b"head" or 0 < result < len(data) for result in results), results`},
	})
}

func TestSysinfoFillsMemoryThatIsNotResident(t *testing.T) {
	t.Parallel()
	runPythonCases(t, map[string]pythonCase{"snapshot page": {`
block = mmap.mmap(-1, 8 << 20, flags=mmap.MAP_PRIVATE); block.write(b"x" * len(block))
address = ctypes.addressof(ctypes.c_char.from_buffer(block))`, `
offset = (4 << 20) - 40
assert libc.sysinfo(ctypes.c_void_p(address + offset)) == 0 and libc.sysinfo(None) == -1 and ctypes.get_errno() == errno.EFAULT
assert int.from_bytes(block[offset + 32:offset + 40], "little") == 1024 << 20 and block[offset - 1] == block[offset + 112] == ord("x")`}})
}
