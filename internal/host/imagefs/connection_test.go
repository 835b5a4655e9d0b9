package imagefs

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestEveryRequestGetsAReply(t *testing.T) {
	const opcodeForget, opcodeNotifyReply, opcodeBatchForget = 2, 41, 42
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	defer unix.Close(descriptors[1])
	c := startConnection(descriptors[0], &FileSystem{metrics: newMetrics(nil)}, slog.New(slog.DiscardHandler))
	defer c.close()
	hasReply := func(opcode uint32) bool {
		return !slices.Contains([]uint32{opcodeForget, opcodeInit, opcodeNotifyReply, opcodeBatchForget, opcodeInterrupt}, opcode)
	}
	rapid.Check(t, func(t *rapid.T) {
		// Every 32-bit field after the header is the same, so whichever one is the reply's size has that value.
		request := make([]byte, 40, 256)
		for fieldValue := rapid.SampledFrom([]uint32{0, 4096, 8192, 65536}).Draw(t, "field value"); len(request) < cap(request); {
			request = binary.LittleEndian.AppendUint32(request, fieldValue)
		}
		binary.LittleEndian.PutUint32(request, uint32(len(request)))
		binary.LittleEndian.PutUint32(request[4:], rapid.Uint32Range(1, 60).Filter(hasReply).Draw(t, "opcode"))
		binary.LittleEndian.PutUint64(request[8:], 77)
		reply := make([]byte, messageBufferSize)
		c.handleRequest(request, reply, nil)
		length, err := unix.Read(descriptors[1], reply)
		require.NoError(t, err)
		require.EqualValues(t, length, binary.LittleEndian.Uint32(reply))
		require.EqualValues(t, 77, binary.LittleEndian.Uint64(reply[8:]))
	})
}
