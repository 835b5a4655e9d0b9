package imagefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/host/osthread"
)

const (
	// notifierThreadCount is two so that one locked page does not delay every notification.
	notifierThreadCount = 2
	maxQueuedJobs       = 64
	// ioctlCloneDevice is FUSE_DEV_IOC_CLONE.
	ioctlCloneDevice = 0x8004e500
)

// notifier runs every system call with which this process can wait for its own server: lookups on
// the mount, and notifications, which take page and inode locks that a request in flight may hold.
//
// The kernel makes those waits uninterruptible. On an ordinary thread, SIGKILL would end the server
// but not the waiter, and the waiter would keep the descriptor table alive, so that the device and
// the node's sockets never closed. A notifier thread therefore has a private descriptor table, with
// its own clone of the device. After SIGKILL the shared table closes, which fails the requests that
// the server had read. The rest are withdrawn as their sandboxes die. That ends the wait.
type notifier struct {
	jobs    chan func(notifyDevice)
	stopped chan struct{}
	threads sync.WaitGroup
}

// notifyDevice is a descriptor that is valid only on the notifier thread that opened it.
type notifyDevice int

func startNotifier(serverDevice int, prefetchers *threadSet) (*notifier, error) {
	n := &notifier{jobs: make(chan func(notifyDevice), maxQueuedJobs), stopped: make(chan struct{})}
	for range notifierThreadCount {
		started := make(chan error)
		n.threads.Go(func() {
			_ = osthread.RunDisposable(func() error {
				defer prefetchers.add(unix.Gettid())()
				n.serveJobs(serverDevice, started)
				return nil
			})
		})
		if err := <-started; err != nil {
			n.stop()
			return nil, fmt.Errorf("start FUSE notifier: %w", err)
		}
	}
	return n, nil
}

// serveJobs replaces its thread's descriptor table, so the thread must exit afterwards.
func (n *notifier) serveJobs(serverDevice int, started chan<- error) {
	device, err := isolateThread(serverDevice)
	started <- err
	for err == nil {
		select {
		case job := <-n.jobs:
			job(device)
		case <-n.stopped:
			return
		}
	}
}

// isolateThread gives the calling thread a table with only a clone of serverDevice and the
// descriptors that the Go runtime uses from any thread: standard error and those of its poller.
func isolateThread(serverDevice int) (notifyDevice, error) {
	// Opening a file also starts the poller, whose descriptors must precede the copy of the table.
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	if err := errors.Join(reader.Close(), writer.Close(), unix.Unshare(unix.CLONE_FILES)); err != nil {
		return 0, fmt.Errorf("unshare descriptor table: %w", err)
	}
	device, err := cloneDevice(serverDevice)
	if err != nil {
		return 0, err
	}
	entries, err := os.ReadDir("/proc/thread-self/fd")
	if err != nil {
		return 0, err
	}
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		target, err := os.Readlink("/proc/thread-self/fd/" + entry.Name())
		isPoller := target == "anon_inode:[eventpoll]" || target == "anon_inode:[eventfd]"
		if err == nil && !isPoller && descriptor != unix.Stderr && descriptor != device {
			unix.Close(descriptor)
		}
	}
	return notifyDevice(device), nil
}

// cloneDevice returns another descriptor of serverDevice's connection, with its own list of requests in progress.
func cloneDevice(serverDevice int) (int, error) {
	device, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", devicePath, err)
	}
	if err := unix.IoctlSetPointerInt(device, ioctlCloneDevice, serverDevice); err != nil {
		unix.Close(device)
		return 0, fmt.Errorf("clone FUSE device: %w", err)
	}
	return device, nil
}

// tryStart is run without the wait. It returns false, and drops job, if the queue is full.
func (n *notifier) tryStart(job func(notifyDevice)) bool {
	select {
	case n.jobs <- job:
		return true
	default:
		return false
	}
}

// run calls job on a notifier thread and waits for it. It does nothing after stop.
// job must not use any descriptor but the given one, so it must not log.
func (n *notifier) run(job func(notifyDevice)) {
	done := make(chan struct{})
	select {
	case n.jobs <- func(device notifyDevice) { job(device); close(done) }:
	case <-n.stopped:
	}
	select {
	case <-done:
	case <-n.stopped:
		n.threads.Wait()
	}
}

func (n *notifier) stop() {
	close(n.stopped)
	n.threads.Wait()
}

// storePages puts data, which begins at a page boundary of the file at path, in the page cache.
//
// It notifies the kernel of whole pages only. Without the fix for CVE-2024-44947, the kernel would leave stale
// memory in the rest of a file's last page, and padding would extend the file. It reads that page instead.
func (d notifyDevice) storePages(path string, inode uint64, offset int64, data []byte) (err error) {
	whole := data[:len(data)-len(data)%manifest.PageSize]
	store := func() error {
		return d.writeNotification(fuse.NOTIFY_STORE_CACHE, whole, inode, uint64(offset), uint64(len(whole)))
	}
	if len(whole) > 0 {
		if err = store(); errors.Is(err, unix.ENOENT) {
			// Only a lookup creates the kernel's inode.
			_ = unix.Lstat(path, new(unix.Stat_t))
			err = store()
		}
	}
	if len(whole) < len(data) && err == nil {
		err = prefetchPage(path, offset+int64(len(whole)))
	}
	return err
}

func prefetchPage(path string, offset int64) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	_, err = unix.Pread(descriptor, make([]byte, 1), offset)
	return err
}

func (d notifyDevice) invalidateEntry(parentInode uint64, name string) error {
	return d.writeNotification(fuse.NOTIFY_INVAL_ENTRY, append([]byte(name), 0), parentInode, uint64(len(name)))
}

// writeNotification sends a fuse_out_header, fields and payload. A 32-bit field and the padding
// after it are one little-endian element of fields. go-fuse defines each code as its negation.
func (d notifyDevice) writeNotification(code int32, payload []byte, fields ...uint64) error {
	message := make([]byte, outHeaderSize, outHeaderSize+3*8)
	for _, field := range fields {
		message = binary.LittleEndian.AppendUint64(message, field)
	}
	binary.LittleEndian.PutUint32(message, uint32(len(message)+len(payload)))
	binary.LittleEndian.PutUint32(message[4:], uint32(-code))
	_, err := unix.Writev(int(d), [][]byte{message, payload})
	return err
}
