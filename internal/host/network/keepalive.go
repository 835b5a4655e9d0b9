package network

import (
	"cmp"
	"errors"
	"maps"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// The peer of a sandbox's socket is the host, which acknowledges every byte and probe. So the host reads the socket's
// keepalive options and TCP_USER_TIMEOUT while the server is silent, and compares them with the state of the outer socket.
// It copies only the timing of the probes: the kernel would enforce a limit that the sandbox has changed since.
// See journal/egress-keepalive.md.

const (
	optionPollInterval = time.Second
	minServerSilence   = 500 * time.Millisecond
	// maxKeepAliveCount is Linux's limit of TCP_KEEPCNT.
	maxKeepAliveCount = 127
)

// defaultKeepAlive applies to an outer socket unless the sandbox's options detect a dead server sooner.
var defaultKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 15 * time.Second, Count: 9}

// timeoutOptions are the options that detect a dead server. The zero value is defaultKeepAlive and no user timeout.
type timeoutOptions struct {
	keepAlive     net.KeepAliveConfig
	userTimeoutMs int
}

func getDetectionTime(config net.KeepAliveConfig) time.Duration {
	return config.Idle + time.Duration(config.Count)*config.Interval
}

func readTimeoutOptions(descriptor int) (options timeoutOptions, err error) {
	readOption := func(level, name int) int {
		value, optionErr := unix.GetsockoptInt(descriptor, level, name)
		err = errors.Join(err, optionErr)
		return value
	}
	keepAlive := net.KeepAliveConfig{
		Enable:   readOption(unix.SOL_SOCKET, unix.SO_KEEPALIVE) != 0,
		Idle:     time.Duration(readOption(unix.SOL_TCP, unix.TCP_KEEPIDLE)) * time.Second,
		Interval: time.Duration(readOption(unix.SOL_TCP, unix.TCP_KEEPINTVL)) * time.Second,
		Count:    readOption(unix.SOL_TCP, unix.TCP_KEEPCNT),
	}
	options.userTimeoutMs = readOption(unix.SOL_TCP, unix.TCP_USER_TIMEOUT)
	if err == nil && options.userTimeoutMs > 0 { // Linux then ignores TCP_KEEPCNT
		probeTime := time.Duration(options.userTimeoutMs)*time.Millisecond - keepAlive.Idle
		interval := max(keepAlive.Interval, time.Second)
		keepAlive.Count = max(1, int((probeTime+interval-1)/interval))
	}
	if keepAlive.Enable && keepAlive.Count < maxKeepAliveCount && getDetectionTime(keepAlive) < getDetectionTime(defaultKeepAlive) {
		options.keepAlive = keepAlive
	}
	return options, err
}

// scheduleOptionPollLocked keeps one call of pollOptions pending or running while a live sandbox has connections.
func (f *forwarder) scheduleOptionPollLocked() {
	if f.optionTimer == nil && f.listThreadIDs != nil && len(f.connections) > 0 && f.dialCtx.Err() == nil {
		f.optionTimer = time.AfterFunc(optionPollInterval, f.pollOptions)
	}
}

func (f *forwarder) pollOptions() {
	if outdated := f.findOutdatedConnections(); len(outdated) > 0 {
		requested := map[*connection]timeoutOptions{} // has no entry for a socket that the sandbox has closed
		visitSockets(f.listThreadIDs(), maps.Clone(outdated), func(c *connection, descriptor int) {
			if options, err := readTimeoutOptions(descriptor); err == nil {
				requested[c] = options
			}
		})
		for _, c := range outdated {
			c.enforceOptions(requested[c])
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.optionTimer = nil
	f.scheduleOptionPollLocked()
}

// findOutdatedConnections returns the connections whose options are due to be read, by the inode of the sandbox's socket.
// The interval between two reads doubles while a connection carries no data and the server has acknowledged everything.
func (f *forwarder) findOutdatedConnections() map[uint32]*connection {
	f.mu.Lock()
	defer f.mu.Unlock()
	outdated := map[uint32]*connection{}
	for c := range f.connections {
		info := readTCPInfo(c.outer)
		c.recordProgress(info)
		isAcknowledged := info.Probes == 0 && !hasPendingBytes(info)
		idleTime := time.Duration(min(info.Last_data_sent, info.Last_data_recv)) * time.Millisecond
		if getSilence(info) < minServerSilence || (isAcknowledged && time.Since(c.optionsReadAt) < idleTime/2) {
			continue
		}
		c.optionsReadAt = time.Now()
		if c.socketInode == 0 {
			_ = f.namespace.run(func() (err error) { // fails if the sandbox has closed its socket
				c.socketInode, err = c.querySandboxSocket(inodeOffset)
				return err
			})
		}
		if c.socketInode != 0 {
			outdated[c.socketInode] = c
		}
	}
	return outdated
}

func getSilence(info *unix.TCPInfo) time.Duration {
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
}

func hasPendingBytes(info *unix.TCPInfo) bool {
	return info.Unacked > 0 || info.Notsent_bytes > 0
}

func (c *connection) recordProgress(outer *unix.TCPInfo) {
	now := time.Now()
	if !c.hadPendingBytes || outer.Bytes_acked != c.ackedByteCount {
		c.progressAt = now
	}
	c.hadPendingBytes, c.ackedByteCount, c.stallTime = hasPendingBytes(outer), outer.Bytes_acked, now.Sub(c.progressAt)
}

// hasExpired reports whether Linux would have ended a connection with these options. stallTime is the
// time for which the server has acknowledged none of the pending bytes.
func (o timeoutOptions) hasExpired(outer *unix.TCPInfo, stallTime time.Duration) bool {
	if hasPendingBytes(outer) {
		return o.userTimeoutMs > 0 && stallTime.Milliseconds() >= int64(o.userTimeoutMs)
	}
	keepAlive := cmp.Or(o.keepAlive, defaultKeepAlive)
	return int(outer.Probes) > keepAlive.Count && getSilence(outer) >= getDetectionTime(keepAlive)
}

// enforceOptions takes options that have just been read.
func (c *connection) enforceOptions(options timeoutOptions) {
	if options.hasExpired(readTCPInfo(c.outer), c.stallTime) {
		c.abort()
	} else if options.keepAlive != c.appliedKeepAlive {
		c.appliedKeepAlive = options.keepAlive
		config := cmp.Or(options.keepAlive, defaultKeepAlive)
		config.Count = maxKeepAliveCount
		_ = c.outer.SetKeepAliveConfig(config) // fails only once outer is closed
	}
}
