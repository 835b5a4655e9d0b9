package sandbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/httpadapter"
	"github.com/burst-runtime/burst/internal/host/runtimeapi"
	"github.com/burst-runtime/burst/internal/host/threadstate"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// This file runs a function that is an HTTP server. The adapter's first poll stands for the process's own.

const (
	listenPollInterval = 20 * time.Millisecond
	// maxSettleTime bounds the wait for a server that goes on working after it has opened its port.
	maxSettleTime = 5 * time.Second
	// preloadTimeout includes Node.js's wait for its pending requests.
	preloadTimeout = time.Minute
	// The delay between attempts to connect to a server that starts grows by a quarter each time.
	minConnectDelay, maxConnectDelay = 200 * time.Microsecond, 10 * time.Millisecond
	// exitingFlag is the kernel's PF_EXITING.
	exitingFlag = 0x4
)

// bootServer brings a fresh server to its snapshot point, once that listens and has nothing left to do.
func (s *Sandbox) bootServer(port uint16) {
	for isListening := false; !isListening; {
		var err error
		if isListening, err = s.network.IsListening(port); err != nil {
			s.fail(fmt.Errorf("list the sandbox's sockets: %w", err))
		}
		if !s.sleep(listenPollInterval) {
			return
		}
	}
	previous := threadstate.ReadProcessTree(s.process.PID)
	for deadline := time.Now().Add(maxSettleTime); time.Now().Before(deadline) && s.sleep(listenPollInterval); {
		current := threadstate.ReadProcessTree(s.process.PID)
		if current == previous && !current.IsRunnable && !current.IsBlocked {
			break
		}
		previous = current
	}
	peers, _ := checkpoint.ReadSocketPeers(s.process.PID) // fails once the process has exited
	if slices.Contains(slices.Collect(maps.Values(peers)), netip.MustParseAddrPort(runtimeapi.Address)) {
		ctx, cancel := context.WithTimeoutCause(context.Background(), preloadTimeout,
			&checkpoint.UnsupportedError{State: "a server whose main thread does not return to the interpreter"})
		defer cancel()
		if err := s.session.ReportListening(ctx); err != nil {
			s.session.Fail(err)
		}
		if s.session.WaitServerReady(context.Background()) != nil {
			return
		}
	}
	s.runAdapter(port)
}

// resumeServer is resumeSession's last step for a server.
func (s *Sandbox) resumeServer(settings *metadata) {
	if settings.Endpoint == runtimeapi.RestoreNext && s.session.WaitServerReady(context.Background()) != nil {
		return
	}
	for delay := minConnectDelay; ; delay = min(delay*5/4, maxConnectDelay) {
		conn, err := s.connectToServer(settings.Port)
		if err == nil {
			conn.Close()
			break
		} else if !s.sleep(delay) {
			return
		}
	}
	s.runAdapter(settings.Port)
}

func (s *Sandbox) runAdapter(port uint16) {
	connect := func() (httpadapter.ServerConn, error) { return s.connectToServer(port) }
	httpadapter.Server{Connect: connect, IsExiting: s.isExiting, WatchBacklog: s.watchBacklog, UsesKeepAlive: s.isNodeJS()}.Run(s.session)
}

// isNodeJS reports whether a copy's first process is Node.js, whose server frames every response and drains every unread body.
func (s *Sandbox) isNodeJS() bool {
	if s.image == nil {
		return false
	}
	program := s.image.process.Executable
	if command := s.image.metadata.Command; command != nil {
		program = command.Arguments[0]
	}
	return path.Base(program) == "node"
}

// watchBacklog has the rule of processBacklog, but also covers the time in which the sandbox is idle and not frozen yet.
func (s *Sandbox) watchBacklog() (hasBacklog func() bool) {
	startedAt, inputCount := time.Now(), s.network.CountInputs()
	return func() bool { return time.Since(startedAt) > maxShortFreeze || s.network.CountInputs() != inputCount }
}

type serverConn struct{ *os.File }

// CloseWrite implements httpadapter.ServerConn.
func (c serverConn) CloseWrite() (err error) {
	raw, _ := c.SyscallConn() // fails only for a nil file
	controlErr := raw.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return errors.Join(controlErr, err)
}

// connectToServer fails the sandbox after any error that is not the server's.
func (s *Sandbox) connectToServer(port uint16) (httpadapter.ServerConn, error) {
	conn, err := s.network.Connect(port)
	if err == nil {
		return serverConn{conn}, nil
	} else if !errors.Is(err, unix.ECONNREFUSED) && !errors.Is(err, unix.ECONNRESET) && !errors.Is(err, unix.ETIMEDOUT) {
		s.fail(err)
	}
	return nil, err
}

// isExiting is true before the process closes its first descriptor in an exit, because its last thread does that.
func (s *Sandbox) isExiting() bool {
	threadIDs, _ := procfile.ListNumbers(procfile.Path(s.process.PID, "task")) // none once the process is gone
	return !slices.ContainsFunc(threadIDs, func(id int) bool {
		stat, err := procfile.ReadThreadStat(id)
		if err != nil {
			return false
		}
		flags, _ := strconv.ParseUint(stat[procfile.StatFlags], 10, 64)
		return flags&exitingFlag == 0
	})
}

// sleep returns false if the sandbox has ended.
func (s *Sandbox) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-s.done:
		return false
	}
}

// checkServerPoll refuses a process that polls for events although it should listen.
func checkServerPoll(poll runtimeapi.Poll, port uint16) error {
	if _, isAdapter := poll.Conn.(httpadapter.Conn); port == 0 || isAdapter || poll.Endpoint == runtimeapi.RestoreNext {
		return nil
	}
	return &InitError{Type: ErrorTypeInvalidSpec, Message: fmt.Sprintf("the function asks the Runtime API for events instead of listening on port %d; deploy it without --port", port)}
}
