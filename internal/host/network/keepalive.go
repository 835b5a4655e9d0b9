package network

import (
	"cmp"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// The peer of a sandbox's socket is the host, which acknowledges every byte and probe. Its keepalive options and its
// TCP_USER_TIMEOUT detect a dead server only on the outer socket. They have no effect while the server sends packets,
// so they are copied once it is silent. See journal/egress-keepalive.md.

const (
	optionPollInterval = time.Second
	minServerSilence   = 500 * time.Millisecond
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
	if keepAlive.Enable && getDetectionTime(keepAlive) < getDetectionTime(defaultKeepAlive) {
		options.keepAlive = keepAlive
	}
	options.userTimeoutMs = readOption(unix.SOL_TCP, unix.TCP_USER_TIMEOUT)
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
		visitSockets(f.listThreadIDs(), outdated, func(c *connection, descriptor int) {
			if options, err := readTimeoutOptions(descriptor); err == nil {
				c.requestedOptions = options
			}
		})
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for c := range f.connections {
		c.applyOptions(selectOptions(c.requestedOptions, readTCPInfo(c.outer)))
	}
	f.optionTimer = nil
	f.scheduleOptionPollLocked()
}

// findOutdatedConnections clears the requestedOptions that are due to be read, and returns their connections by the inode
// of the sandbox's socket. The interval between two reads doubles while a connection carries no data.
func (f *forwarder) findOutdatedConnections() map[uint32]*connection {
	f.mu.Lock()
	defer f.mu.Unlock()
	outdated := map[uint32]*connection{}
	for c := range f.connections {
		info := readTCPInfo(c.outer)
		silence := time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
		idleTime := time.Duration(min(info.Last_data_sent, info.Last_data_recv)) * time.Millisecond
		if silence < minServerSilence || time.Since(c.optionsReadAt) < idleTime/2 {
			continue
		}
		c.requestedOptions, c.optionsReadAt = timeoutOptions{}, time.Now()
		if c.socketInode == 0 {
			_ = f.namespace.run(func() (err error) { // fails if the sandbox has closed its socket
				c.socketInode, err = findSocketInode(c.inner.RemoteAddr().(*net.TCPAddr), c.inner.LocalAddr().(*net.TCPAddr))
				return err
			})
		}
		if c.socketInode != 0 {
			outdated[c.socketInode] = c
		}
	}
	return outdated
}

// selectOptions omits the user timeout in the states of the outer socket in which it would end a healthy connection.
func selectOptions(requested timeoutOptions, outer *unix.TCPInfo) timeoutOptions {
	var usesUserTimeout bool
	switch {
	case outer.Unacked > 0:
		usesUserTimeout = outer.Retransmits > 0
	case outer.Notsent_bytes > 0: // a slow server answers the probes of its zero window, of which one may be in flight
		usesUserTimeout = outer.Probes > 1
	default: // a user timeout replaces the Count of defaultKeepAlive, so one lost probe would suffice
		usesUserTimeout = requested.keepAlive.Enable
	}
	if !usesUserTimeout {
		requested.userTimeoutMs = 0
	}
	return requested
}

// closeOuter restores the default options first: the kernel still has bytes to deliver, which nobody could send again.
func (c *connection) closeOuter() {
	c.optionsMu.Lock()
	defer c.optionsMu.Unlock()
	c.applyOptionsLocked(timeoutOptions{})
	c.outer.Close()
}

func (c *connection) applyOptions(options timeoutOptions) {
	c.optionsMu.Lock()
	defer c.optionsMu.Unlock()
	c.applyOptionsLocked(options)
}

func (c *connection) applyOptionsLocked(options timeoutOptions) {
	// These calls fail only once outer is closed.
	if options.userTimeoutMs != c.appliedOptions.userTimeoutMs {
		_ = setSocketOption(c.outer, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, options.userTimeoutMs)
	}
	if options.keepAlive != c.appliedOptions.keepAlive {
		_ = c.outer.SetKeepAliveConfig(cmp.Or(options.keepAlive, defaultKeepAlive))
	}
	c.appliedOptions = options
}
