package network

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestTornQueueLengthCountsAsOneBufferAtMost(t *testing.T) {
	require.EqualValues(t, 30, countQueuedBytes(&netlink.Socket{State: unix.BPF_TCP_ESTABLISHED, RQueue: 10, WQueue: 20}))
	require.EqualValues(t, maxQueueBytes, countQueuedBytes(&netlink.Socket{State: unix.BPF_TCP_ESTABLISHED, WQueue: math.MaxUint32}))
	require.Zero(t, countQueuedBytes(&netlink.Socket{State: unix.BPF_TCP_SYN_SENT, WQueue: math.MaxUint32}))
}
