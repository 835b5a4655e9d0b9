package corpus

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// addStreamServer gives f a server that sends 40,000 bytes. After the command "c" it then closes the connection, after "s" it sends
// a byte every 300 ms, and after any other it stays silent.
func addStreamServer(t *testing.T, f *function) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		command := make([]byte, 1)
		_, _ = conn.Read(command)
		for _, err = conn.Write(make([]byte, 40_000)); err == nil && command[0] == 's'; _, err = conn.Write(command) {
			time.Sleep(300 * time.Millisecond)
		}
		if command[0] != 'c' {
			_, _ = io.Copy(io.Discard, conn)
		}
	}()
	f.spec.AllowEgress = []string{listener.Addr().String()}
	f.spec.Env = map[string]string{"ADDRESS": listener.Addr().String()}
}

func TestTruncatedReplyIsNoEndOfStreamInACopy(t *testing.T) {
	t.Parallel()
	const reset = `"reset"`
	for name, test := range map[string]struct{ source, expected string }{
		"slow reader":               {`s.send(b"c"); get_result = submit(read_stream, lambda: time.sleep(0.05)).result`, "40000"},
		"unread bytes":              {`s.send(b"p"); s.recv(1); get_result = read_stream`, reset},
		"unread bytes before a FIN": {`s.send(b"c"); s.shutdown(socket.SHUT_WR); s.recv(1); get_result = read_stream`, reset},
		"stream at the limit":       {`s.send(b"s"); e = select.epoll(); e.register(s, select.EPOLLIN); get_result = submit(read_stream, e.poll).result`, reset},
		"pause during recv":         {`s.send(b"p"); get_result = submit(read_stream).result`, reset},
		"pause during poll":         {`s.send(b"p"); s.settimeout(3600); get_result = submit(read_stream).result`, reset},
		"complete reply":            {`s.send(b"c"); s.makefile("rb").read(40_000); get_result = read_stream`, "0"},
		"idle connection":           {`s.send(b"p"); s.makefile("rb").read(40_000); get_result = read_stream`, "0"},
		"idle after the wait":       {`s.send(b"p"); submit(s.makefile("rb").read, 40_000); get_result = read_stream`, "0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := python.newInlineFunction(t, ".py", `
import concurrent.futures, os, select, socket, time
submit = concurrent.futures.ThreadPoolExecutor().submit
s = socket.create_connection(os.environ["ADDRESS"].split(":"))
def read_stream(wait_before_read=lambda: None):
    byte_count = 0
    while True:
        wait_before_read()
        try: data = s.recv(500)
        except ConnectionResetError: return "reset"
        if not data: return byte_count
        byte_count += len(data)
def handler(event, context): return get_result()
`+test.source)
			addStreamServer(t, f)
			assert.Equal(t, test.expected, f.takeSnapshot()().call("0"))
		})
	}
}
