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

// visitIdleGoConnections reads the process's heap only if it has a connection.
func (c *capture) visitIdleGoConnections(visit func(socket *openFile, idle goconnections.Idle)) error {
	files, err := c.listOpenFiles()
	sockets := map[uint64]*openFile{}
	for _, file := range files {
		defer unix.Close(file.local)
		if strings.HasPrefix(file.link, "socket:") && !c.isRuntimeAPI(file) && hasPeer(file) {
			sockets[uint64(file.number)] = file
		}
	}
	if err != nil || len(sockets) == 0 {
		return err
	}
	return c.inspectMemory(func(process entropy.StoppedProcess) {
		for _, idle := range goconnections.FindIdle(process, c.goProgram) {
			if socket := sockets[idle.Descriptor]; socket != nil {
				visit(socket, idle)
			}
		}
	})
}

// closeIdleHTTPConnections lets net/http discard them before the checkpoint. In a copy, that would race with the first request.
func (c *capture) closeIdleHTTPConnections() error {
	var closing []*openFile
	err := errors.Join(c.readAreas(), c.visitIdleGoConnections(func(socket *openFile, idle goconnections.Idle) {
		if idle.HasReader {
			_ = unix.Shutdown(socket.local, unix.SHUT_RDWR) // fails if the server has reset the connection
			closing = append(closing, socket)
		}
	}))
	if c.areas = nil; err != nil || len(closing) == 0 {
		return err
	}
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
	err := c.visitIdleGoConnections(func(_ *openFile, idle goconnections.Idle) {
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
