package receipt

import (
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const botocore, javaScript, java = "Botocore/1.40.0", "aws-sdk-js/3.900.0", "aws-sdk-java/2.30.0"

// ownNetwork is the namespace of the test.
type ownNetwork struct{ Network }

func (ownNetwork) OpenDiagSocket() (int, error) {
	return unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
}

type exchange struct {
	*Answer
	t      *testing.T
	client *net.TCPConn
	// elapsedNs is the reading of the Answer's clock.
	elapsedNs *atomic.Int64
}

// beginExchange takes the length of the earlier answers on the connection.
func beginExchange(t *testing.T, userAgent string, earlierBytes int) exchange {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	conn, err := listener.Accept()
	require.NoError(t, err)
	e := exchange{NewAnswer(conn, ownNetwork{}), t, client, new(atomic.Int64)}
	e.getTime = func() time.Time { return time.Unix(1, e.elapsedNs.Load()) }
	t.Cleanup(func() { e.Finish(); conn.Close(); client.Close() })
	_, err = conn.Write(make([]byte, earlierBytes))
	require.NoError(t, err)
	e.readBytes(earlierBytes)
	e.SetClient(userAgent, true)
	return e
}

// startWrite writes as net/http does. The returned channel is closed afterwards, also if the client has closed.
func (e exchange) startWrite(byteCount int, isLast bool) <-chan struct{} {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for part := range slices.Chunk(make([]byte, byteCount), 4096) {
			_, _ = e.Write(part)
		}
		if isLast {
			_ = e.Flush(true)
		}
	}()
	return done
}

func (e exchange) readBytes(byteCount int) {
	_, err := io.ReadFull(e.client, make([]byte, byteCount))
	require.NoError(e.t, err)
}

func (e exchange) waitForInput() {
	raw, _ := e.client.SyscallConn() // fails only for a nil connection
	require.NoError(e.t, raw.Read(func(fd uintptr) bool {
		byteCount, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		return byteCount > 0
	}))
}

func (e exchange) closeClient() {
	require.NoError(e.t, e.client.Close())
	require.Eventually(e.t, func() bool { return IsClosed(e.conn) }, time.Minute, time.Millisecond)
}

func TestAnswerIsUnreadIfItArrivesBetweenATimeoutAndTheClose(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, userAgent := range []string{botocore, javaScript, java} {
		for _, byteCount := range []int{1, 4096, 4097, 20_000, 1 + random.IntN(6<<20)} {
			e := beginExchange(t, userAgent, random.IntN(2)*1000)
			written := e.startWrite(byteCount, true)
			e.waitForInput()
			e.closeClient()
			<-written
			assert.True(t, e.IsUnread(), "%s, %d bytes", userAgent, byteCount)
			assert.False(t, e.HasReadPrefix(), "%s, %d bytes", userAgent, byteCount)
		}
	}
}

// The host is paused, or waits for a store, after its first write.
func TestAnswerIsUnreadIfItsClientTimesOutInTheBody(t *testing.T) {
	for _, userAgent := range []string{botocore, javaScript, java} {
		for _, resumesBeforeClose := range []bool{false, true} {
			e := beginExchange(t, userAgent, 1000)
			written := e.startWrite(minWriteBytes+1, false)
			e.readBytes(minWriteBytes)
			<-written
			if e.elapsedNs.Add(int64(time.Hour)); resumesBeforeClose {
				<-e.startWrite(100, true)
				e.waitForInput()
			}
			e.closeClient()
			assert.True(t, e.IsUnread(), "%s, resumes before the close: %t", userAgent, resumesBeforeClose)
			assert.Equal(t, userAgent != javaScript, e.HasReadPrefix(), "%s, resumes before the close: %t", userAgent, resumesBeforeClose)
		}
	}
}

// A write ends these stalls, so the kernel's date of the close has no part in their length.
func TestStallCountsFromTheMinimumTimeout(t *testing.T) {
	for _, stall := range []time.Duration{minTimeout - 1, minTimeout} {
		e := beginExchange(t, botocore, 0)
		written := e.startWrite(minWriteBytes+1, false)
		e.readBytes(minWriteBytes)
		<-written
		e.elapsedNs.Add(int64(stall))
		<-e.startWrite(100, true)
		e.waitForInput()
		e.closeClient()
		assert.Equal(t, stall == minTimeout, e.IsUnread(), stall)
	}
}

func TestAnswerCountsIfItsClientHasReadAllOrStoppedByItself(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, userAgent := range []string{botocore, java} {
		for _, byteCount := range []int{1, 4096, 20_000, minWriteBytes + 1, 1 + random.IntN(6<<20)} {
			for _, readCount := range []int{min(byteCount, 8192), byteCount} {
				e := beginExchange(t, userAgent, random.IntN(2)*1000)
				written := e.startWrite(byteCount, true)
				if e.readBytes(readCount); userAgent == java {
					require.NoError(t, e.client.SetLinger(0))
				}
				e.closeClient()
				<-written
				assert.False(t, e.IsUnread(), "%s, %d of %d bytes", userAgent, readCount, byteCount)
			}
		}
	}
}

func TestAnswerCountsIfItsClientStopsAtTheEndOfAWriteThatNoStallFollows(t *testing.T) {
	for _, resumesBeforeClose := range []bool{false, true} {
		e := beginExchange(t, botocore, 0)
		written := e.startWrite(minWriteBytes+1, false)
		e.readBytes(minWriteBytes)
		if <-written; resumesBeforeClose {
			<-e.startWrite(100, true)
			e.waitForInput()
		}
		e.closeClient()
		assert.False(t, e.IsUnread(), "resumes before the close: %t", resumesBeforeClose)
	}
}

func TestAnswerCountsIfItsClientHasClosedBeforeAStall(t *testing.T) {
	e := beginExchange(t, botocore, 0)
	written := e.startWrite(minWriteBytes+1, false)
	e.readBytes(minWriteBytes)
	<-written
	e.closeClient()
	e.getTime, e.lastWriteAt = time.Now, time.Now() // The close has taken no time, also on a busy machine.
	time.Sleep(2 * minTimeout)                      // the stall
	<-e.startWrite(100, true)
	require.False(t, e.IsUnread())
}
