package checkpoint

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// replySettleTime is the silence after which no bytes of a reply are in transit through the host. It exceeds the Node.js bootstrap's quiet period.
const replySettleTime = 150 * time.Millisecond

// isReplyTruncated reports whether the checkpoint discards input of a connected IP socket. See journal/snapshot-truncated-a-reply.md.
func (c *capture) isReplyTruncated(socket *openFile) (bool, error) {
	if info, err := unix.GetsockoptTCPInfo(socket.local, unix.SOL_TCP, unix.TCP_INFO); err == nil && info.Bytes_received > 0 {
		time.Sleep(replySettleTime - time.Duration(info.Last_data_recv)*time.Millisecond)
	}
	events, err := socket.poll(unix.POLLRDHUP)
	if err != nil {
		return false, err
	}
	unreadBytes, err := unix.IoctlGetInt(socket.local, unix.SIOCINQ)
	if err != nil || unreadBytes > 0 || events&unix.POLLERR != 0 {
		return true, err
	}
	if events&unix.POLLRDHUP != 0 || c.target.IsReplyInProgress == nil {
		return false, nil
	}
	local, peer := convertAddress(unix.Getsockname(socket.local)), convertAddress(unix.Getpeername(socket.local))
	hasBlockedReader := slices.ContainsFunc(c.process.Threads, func(thread Thread) bool { return c.isWaitingForInput(thread.Registers, socket) })
	return c.target.IsReplyInProgress(local, peer, hasBlockedReader), nil
}

// isWaitingForInput takes rewound registers. It ignores epoll, because event loops also watch idle connections.
func (c *capture) isWaitingForInput(registers unix.PtraceRegs, socket *openFile) bool {
	const maxPollEntries, pollEntryBytes = 1024, 8
	isSocket := func(number int32) bool {
		return slices.ContainsFunc(socket.Descriptors, func(descriptor Descriptor) bool { return descriptor.Number == uint64(number) })
	}
	switch registers.Rax {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG:
		return isSocket(int32(registers.Rdi))
	case unix.SYS_POLL, unix.SYS_PPOLL:
		entries := make([]unix.PollFd, min(registers.Rsi, maxPollEntries))
		err := binary.Read(io.NewSectionReader(c.memory, int64(registers.Rdi), maxPollEntries*pollEntryBytes), binary.NativeEndian, entries)
		return err == nil && slices.ContainsFunc(entries, func(entry unix.PollFd) bool { return entry.Events&unix.POLLIN != 0 && isSocket(entry.Fd) })
	}
	return false
}
