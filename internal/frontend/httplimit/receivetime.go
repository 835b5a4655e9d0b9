package httplimit

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// GetReceiveAge returns how long ago the kernel last received data on the connection of the request of ctx, to within a clock tick.
func GetReceiveAge(ctx context.Context) (age time.Duration, isKnown bool) {
	reservation, _ := ctx.Value(reservationKey{}).(*Reservation)
	if reservation == nil || reservation.conn == nil {
		return 0, false
	}
	inner := reservation.conn.Conn
	if linked, isOnLink := inner.(interface{ GetSocket() net.Conn }); isOnLink {
		inner = linked.GetSocket()
	}
	socket, isSocket := inner.(syscall.Conn)
	if !isSocket {
		return 0, false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // After a failure the age is unknown.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				age, isKnown = time.Duration(info.Last_data_recv)*time.Millisecond, true
			}
		})
	}
	return age, isKnown
}
