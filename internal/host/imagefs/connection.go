package imagefs

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

const (
	// messageBufferSize is the kernel's minimum, and holds a reply of one page.
	messageBufferSize = 8192
	maxIdleWorkers    = 8
	outHeaderSize     = 16
	// The watchdog replaces a reader that it finds in the same request twice.
	watchdogInterval = 10 * time.Millisecond
)

// connection carries requests from the FUSE device to a file system. It waits in the runtime's poller.
// go-fuse's own loop blocks a thread in read(2), which costs a scheduler hand-off for every fault.
//
// One worker at a time is the reader. It serves a request itself if that needs no other host and no other
// request is waiting, because waking a second worker costs more than such a request. Otherwise it first
// promotes another worker.
type connection struct {
	device     *os.File
	protocol   *fuse.ProtocolServer
	fileSystem *FileSystem
	logger     *slog.Logger
	workers    sync.WaitGroup
	// promotions is received from by idleCount workers, until closed is closed.
	promotions, closed chan struct{}
	idleCount          atomic.Int32

	// inlineID is the request that the reader is serving, or zero. Whoever clears it provides the next reader.
	inlineID  atomic.Uint64
	isWatched atomic.Bool
}

// startConnection takes ownership of device, which must be mounted and non-blocking.
func startConnection(device int, fileSystem *FileSystem, logger *slog.Logger) *connection {
	c := &connection{
		device: os.NewFile(uintptr(device), devicePath), fileSystem: fileSystem, logger: logger,
		promotions: make(chan struct{}), closed: make(chan struct{}),
	}
	c.protocol = fuse.NewProtocolServer(newServer(fileSystem), &fuse.MountOptions{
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
	c.promoteWorker()
	return c
}

func (c *connection) promoteWorker() {
	select {
	case c.promotions <- struct{}{}:
	default:
		c.workers.Go(c.runWorker)
	}
}

func (c *connection) runWorker() {
	request, reply := make([]byte, messageBufferSize), make([]byte, messageBufferSize)
	for c.serveAsReader(request, reply) && c.waitPromotion() {
	}
}

func (c *connection) waitPromotion() (isPromoted bool) {
	defer c.idleCount.Add(-1)
	if c.idleCount.Add(1) > maxIdleWorkers {
		return false
	}
	select {
	case <-c.promotions:
		return true
	case <-c.closed:
		return false
	}
}

// serveAsReader returns when another worker has become the reader, or the connection has ended.
func (c *connection) serveAsReader(buffer, reply []byte) (isOpen bool) {
	for {
		request, wasQueued, err := c.readRequest(buffer)
		if errors.Is(err, os.ErrClosed) {
			return false
		} else if err != nil {
			c.logger.Debug("FUSE request not read", "error", err)
			continue
		}
		if released := c.fileSystem.enqueueRequest(request); released != nil || wasQueued || c.mayWait(request) {
			c.promoteWorker()
			c.handleRequest(request, reply, released)
			return true
		}
		id := request.getID()
		c.inlineID.Store(id)
		if !c.isWatched.Swap(true) {
			c.workers.Go(c.watchReader)
		}
		c.handleRequest(request, reply, nil)
		if !c.inlineID.CompareAndSwap(id, 0) {
			return true
		}
	}
}

// readRequest returns os.ErrClosed once the device is closed or unmounted.
func (c *connection) readRequest(buffer []byte) (_ request, wasQueued bool, err error) {
	length, tryCount := 0, 0
	raw, _ := c.device.SyscallConn() // fails only for a nil file
	pollErr := raw.Read(func(descriptor uintptr) bool {
		length, err = unix.Read(int(descriptor), buffer)
		tryCount++
		return !errors.Is(err, unix.EAGAIN)
	})
	if pollErr != nil || errors.Is(err, unix.ENODEV) {
		return nil, false, os.ErrClosed
	}
	return buffer[:max(0, length)], tryCount == 1, err
}

func (c *connection) mayWait(r request) bool {
	return r.getOpcode() == opcodeRead && !c.fileSystem.isLocal(r.getInode(), r.getReadOffset())
}

// watchReader covers a wrong prediction, such as a slow disk or a chunk that has just been evicted. It
// runs until it finds the reader idle.
func (c *connection) watchReader() {
	for previousID := uint64(0); ; {
		time.Sleep(watchdogInterval)
		id := c.inlineID.Load()
		if id != 0 && id == previousID && c.inlineID.CompareAndSwap(id, 0) {
			c.promoteWorker()
		}
		if previousID = id; id == 0 {
			// A request that began after the load has not started another watchdog.
			if c.isWatched.Store(false); c.inlineID.Load() == 0 || c.isWatched.Swap(true) {
				return
			}
		}
	}
}

// handleRequest first waits for released, unless that is nil.
func (c *connection) handleRequest(r request, reply []byte, released <-chan struct{}) {
	switch r.getOpcode() {
	case opcodeInit:
		// A signal that made a fault fail would become SIGBUS in the sandbox. After this answer to an interrupt of
		// any request, the kernel sends no interrupt, and its waits for a reply are uninterruptible, as StallMeter expects.
		const interruptBit = 1
		_, _ = c.device.Write(reply[:encodeNotImplemented(reply, r.getID()|interruptBit)])
	case opcodeInterrupt:
		return
	}
	defer c.fileSystem.beginRequest(r)()
	if released != nil {
		<-released
	}
	length, status := c.protocol.HandleRequest([][]byte{r}, [][]byte{reply})
	if !status.Ok() {
		// go-fuse writes no reply if it could exceed the buffer, which holds every reply of an implemented
		// operation. Without a reply, the caller could not even be killed.
		length = encodeNotImplemented(reply, r.getID())
	}
	if length > 0 {
		// The write fails only if the request no longer exists.
		_, _ = c.device.Write(reply[:length])
	}
}

func encodeNotImplemented(reply []byte, requestID uint64) (length int) {
	length, _ = binary.Encode(reply, binary.LittleEndian, fuse.OutHeader{Length: outHeaderSize, Status: -int32(unix.ENOSYS), Unique: requestID})
	return length
}

// close waits for the requests in progress.
func (c *connection) close() error {
	defer c.workers.Wait()
	close(c.closed)
	return c.device.Close()
}
