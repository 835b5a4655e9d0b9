package imagefs

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// messageBufferSize is the kernel's minimum, and holds a reply of one page.
	messageBufferSize = 8192
	maxIdleWorkers    = 8
	opcodeInterrupt   = 36
	outHeaderSize     = 16
)

// connection carries requests from the FUSE device to a file system. It waits in the runtime's poller.
// go-fuse's own loop blocks a thread in read(2), which costs a scheduler hand-off for every fault.
type connection struct {
	device   *os.File
	protocol *fuse.ProtocolServer
	logger   *slog.Logger
	workers  sync.WaitGroup
	// idleCount counts the workers that wait for a request.
	idleCount atomic.Int32
}

// startConnection takes ownership of device, which must be mounted and non-blocking.
func startConnection(device int, fileSystem fuse.RawFileSystem, logger *slog.Logger) *connection {
	c := &connection{device: os.NewFile(uintptr(device), devicePath), logger: logger}
	c.protocol = fuse.NewProtocolServer(fileSystem, &fuse.MountOptions{
		MaxWrite: manifest.PageSize,
		// Less than one page turns kernel readahead off.
		MaxReadAhead: 1,
		// The notifier's guarantee depends on every locked page having a killable owner.
		SyncRead:                 true,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		DisableReadDirPlus:       true,
		DisableXAttrs:            true,
		DisabledCapabilities:     fuse.CAP_PASSTHROUGH,
		Logger:                   slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	})
	c.startWorker()
	return c
}

func (c *connection) startWorker() {
	c.idleCount.Add(1)
	c.workers.Go(c.serveRequests)
}

// serveRequests makes sure that another worker reads while it handles a request.
func (c *connection) serveRequests() {
	request, reply := make([]byte, messageBufferSize), make([]byte, messageBufferSize)
	for {
		length, err := c.device.Read(request)
		if errors.Is(err, os.ErrClosed) || errors.Is(err, unix.ENODEV) {
			return
		} else if err != nil {
			c.logger.Debug("FUSE request not read", "error", err)
			continue
		}
		if c.idleCount.Add(-1) == 0 {
			c.startWorker()
		}
		c.handleRequest(request[:length], reply)
		if c.idleCount.Load() >= maxIdleWorkers {
			return
		}
		c.idleCount.Add(1)
	}
}

func (c *connection) handleRequest(request, reply []byte) {
	// A signal that made a fault fail would become SIGBUS in the sandbox. An interrupt needs no reply.
	if binary.LittleEndian.Uint32(request[4:]) == opcodeInterrupt {
		return
	}
	length, status := c.protocol.HandleRequest([][]byte{request}, [][]byte{reply})
	if !status.Ok() {
		// go-fuse writes no reply if it could exceed the buffer, which holds every reply of an implemented
		// operation. Without a reply, the caller could not even be killed.
		header := fuse.OutHeader{Length: outHeaderSize, Status: -int32(unix.ENOSYS), Unique: binary.LittleEndian.Uint64(request[8:])}
		length, _ = binary.Encode(reply, binary.LittleEndian, header)
	}
	if length > 0 {
		// The write fails only if the request no longer exists.
		_, _ = c.device.Write(reply[:length])
	}
}

// close waits for the requests in progress.
func (c *connection) close() error {
	defer c.workers.Wait()
	return c.device.Close()
}
