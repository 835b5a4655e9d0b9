package checkpoint

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
	"github.com/burst-runtime/burst/internal/host/checkpoint/goconnections"
)

// goCloseTimeout bounds the wait for net/http to discard its connections. One that remains is a barrier.
const goCloseTimeout = 10 * time.Second

const (
	// goDialTimeout bounds the wait for net/http's dials. It is the TLSHandshakeTimeout of http.DefaultTransport.
	goDialTimeout = 10 * time.Second
	// The time between two searches of the heap doubles from minGoDialInterval, because each stop restarts the runtime's sleeps.
	minGoDialInterval = 100 * time.Millisecond
)

// visitIdleGoConnections reads the process's heap only if it has a connection. It reports whether any is still being established.
func (c *capture) visitIdleGoConnections(visit func(socket *openFile, idle goconnections.Idle)) (isDialing bool, _ error) {
	files, err := c.listOpenFiles()
	sockets := map[uint64]*openFile{}
	for _, file := range files {
		defer unix.Close(file.local)
		if strings.HasPrefix(file.link, "socket:") && !c.isRuntimeAPI(file) && hasPeer(file) {
			sockets[uint64(file.number)] = file
			info, err := unix.GetsockoptTCPInfo(file.local, unix.SOL_TCP, unix.TCP_INFO)
			isDialing = isDialing || err == nil && info.State == unix.BPF_TCP_SYN_SENT
		}
	}
	if err != nil || len(sockets) == 0 {
		return false, err
	}
	err = c.inspectMemory(func(process entropy.StoppedProcess) {
		for _, idle := range goconnections.FindIdle(process, c.goProgram) {
			if socket := sockets[idle.Descriptor]; socket != nil && idle.IsInHandshake {
				isDialing = true
			} else if socket != nil {
				visit(socket, idle)
			}
		}
	})
	return isDialing, err
}

// waitForGoDials lets the dials end that concurrent requests have left behind, because only idle connections can be closed.
func (c *capture) waitForGoDials() error {
	for deadline, interval := time.Now().Add(goDialTimeout), minGoDialInterval; ; interval = min(2*interval, time.Until(deadline)) {
		areasErr := c.readAreas()
		isDialing, err := c.visitIdleGoConnections(func(*openFile, goconnections.Idle) {})
		if c.areas, err = nil, errors.Join(areasErr, err); err != nil || !isDialing || time.Now().After(deadline) {
			return err
		}
		err = errors.Join(c.resumeThreads(), c.runUntil(func() bool { return false }, interval), c.runUntil(c.isQuiescent, quiescenceTimeout), c.stopThreads())
		if err != nil {
			return err
		}
	}
}

// closeIdleHTTPConnections lets net/http discard them before the checkpoint. In a copy, that would race with the first request.
func (c *capture) closeIdleHTTPConnections() error {
	var closing []*openFile
	var checkDelay time.Duration
	areasErr := c.readAreas()
	_, err := c.visitIdleGoConnections(func(socket *openFile, idle goconnections.Idle) {
		if idle.HasReader {
			_ = unix.Shutdown(socket.local, unix.SHUT_RDWR) // fails if the server has reset the connection
			closing, checkDelay = append(closing, socket), max(checkDelay, idle.CheckDelay)
		}
	})
	if c.areas, err = nil, errors.Join(areasErr, err); err != nil || len(closing) == 0 {
		return err
	}
	time.Sleep(checkDelay) // The threads see the close only when they resume.
	isOpen := func(socket *openFile) bool {
		link, _ := os.Readlink(c.procPath("fd", strconv.Itoa(socket.number))) // fails once it is closed
		return link == socket.link
	}
	return errors.Join(c.resumeThreads(), c.runUntil(func() bool { return !slices.ContainsFunc(closing, isOpen) }, goCloseTimeout),
		c.runUntil(c.isQuiescent, quiescenceTimeout), c.stopThreads())
}

// reportGoConnections names the call site of each socket, and the sockets that a copy's pools replace.
func (c *capture) reportGoConnections() error {
	reconnects := map[uint64]bool{}
	var checkDelay time.Duration
	_, err := c.visitIdleGoConnections(func(_ *openFile, idle goconnections.Idle) {
		if site := c.mask.Entropy.SessionSites[idle.Protocol]; site != "" { // any connection of the pool may have that state
			c.mask.Entropy.ConnectSites[idle.Descriptor] = site
			return
		}
		reconnects[idle.Descriptor], checkDelay = !idle.HasReader, max(checkDelay, idle.CheckDelay)
	})
	for descriptor, location := range c.mask.Entropy.ConnectSites {
		c.process.Report.Sockets = append(c.process.Report.Sockets, barrier.Socket{Descriptor: descriptor, Location: location, Reconnects: reconnects[descriptor]})
	}
	time.Sleep(checkDelay) // the threads are stopped, and a copy's clocks include this time
	return err
}
