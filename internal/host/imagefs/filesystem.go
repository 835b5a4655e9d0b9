// Package imagefs serves snapshots as directories of one read-only FUSE file system.
//
// Each open version is a Volume. Its contents never change, so the kernel caches its attributes,
// names, links and pages without expiry and a warm restore sends no request. Kernel readahead is
// off: the volume pushes its working set into the page cache as it arrives, and decides for itself
// when a fault installs more than one page.
//
// Other code in this process must not access the mount, and reads a Volume as an fs.FS instead.
// A thread that waits for its own server survives SIGKILL; see notifier.
package imagefs

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/machine/cpuload"
)

const (
	devicePath          = "/dev/fuse"
	defaultFetchTimeout = 15 * time.Second
	// maxReadaheadWindows bounds the windows that are being fetched or installed.
	maxReadaheadWindows = 32
)

// Config configures a FileSystem.
type Config struct {
	// Directory is the mount point. It is created if it does not exist.
	Directory string
	// FetchTimeout is how long a chunk is retried before it counts as unfetchable, unless others of its version arrive.
	FetchTimeout time.Duration
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
}

// FileSystem is one mount. Concurrent use is safe.
type FileSystem struct {
	directory                                     string
	fetchTimeout, remoteFaultTime                 time.Duration
	logger                                        *slog.Logger
	metrics                                       *metrics
	notifier                                      *notifier
	readaheadSlots, installerSlots                *semaphore.Weighted
	idleInstallerSlots, speculativeInstallerSlots *semaphore.Weighted
	countFreeCPUs                                 func() int
	installerClock                                installerClock
	faults                                        faultQueue
	// extractionDirectory is a tmpfs, or empty if that could not be mounted.
	extractionDirectory string
	// prefetchers are the notifier's threads and the installers. Every read by another thread is a fault, whatever
	// its flags and user: overlayfs reads for a sandbox with O_NOATIME and the credentials of its mount.
	prefetchers threadSet
	// device is the descriptor that connection owns.
	device     int
	connection *connection

	mutex         sync.RWMutex
	lastVolumeID  uint32
	volumesByID   map[uint32]*Volume
	volumesByName map[string]*Volume
}

// Mount mounts an empty file system and starts serving it. It needs CAP_SYS_ADMIN.
func Mount(config Config) (*FileSystem, error) {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	f := &FileSystem{
		directory:       directory,
		fetchTimeout:    cmp.Or(config.FetchTimeout, defaultFetchTimeout),
		remoteFaultTime: defaultRemoteFaultTime,
		logger:          cmp.Or(config.Logger, slog.Default()),
		metrics:         newMetrics(config.Metrics),
		readaheadSlots:  semaphore.NewWeighted(maxReadaheadWindows),
		installerSlots:  semaphore.NewWeighted(maxInstallerCount), idleInstallerSlots: semaphore.NewWeighted(maxInstallerCount),
		speculativeInstallerSlots: semaphore.NewWeighted(maxInstallerCount),
		volumesByID:               map[uint32]*Volume{},
		volumesByName:             map[string]*Volume{},
	}
	cpu := &cpuload.Monitor{GetIdleClassTime: f.GetInstallerCPUTime, SampleInterval: cpuload.GetShortestInterval()}
	f.countFreeCPUs = cpu.CountFreeCPUs
	f.faults = faultQueue{countFreeCPUs: cpu.CountFreeCPUs, sleep: time.Sleep, maxAge: maxQueuedAge, fills: map[*Volume]awaitedFill{}}
	device, err := mountDevice(directory)
	if err != nil {
		return nil, err
	}
	f.device = device
	f.connection = startConnection(device, f, f.logger)
	if f.notifier, err = startNotifier(device, &f.prefetchers); err != nil {
		return nil, errors.Join(err, unmount(directory), f.connection.close())
	}
	// Until it has the reply to FUSE_INIT, the kernel delays requests such as this one, but refuses notifications.
	f.notifier.run(func(notifyDevice) { err = unix.Statfs(directory, new(unix.Statfs_t)) })
	if err != nil {
		return nil, errors.Join(fmt.Errorf("initialize FUSE on %s: %w", directory, err), f.Close())
	}
	if err := mountExtractionDirectory(directory + extractionSuffix); err != nil {
		f.logger.Warn("large functions will run slower, because a tmpfs with huge pages could not be mounted", "error", err)
	} else {
		f.extractionDirectory = directory + extractionSuffix
	}
	return f, nil
}

// mountDevice mounts a new FUSE connection on directory and returns its descriptor.
func mountDevice(directory string) (int, error) {
	_ = unmount(directory) // A killed process outside EnterMountNamespace leaves a dead mount.
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return 0, fmt.Errorf("create mount point: %w", err)
	}
	device, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s (run `modprobe fuse`; in a container, pass the device): %w", devicePath, err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,max_read=%d,allow_other,default_permissions",
		device, unix.S_IFDIR, os.Geteuid(), os.Getegid(), manifest.PageSize)
	if err := unix.Mount("burst", directory, "fuse.burst", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, options); err != nil {
		unix.Close(device)
		return 0, fmt.Errorf("mount FUSE on %s (a host must run as root): %w", directory, err)
	}
	return device, nil
}

// unmount detaches the mount and aborts its connection, which fails every request in flight.
func unmount(directory string) error {
	return unix.Unmount(directory, unix.MNT_FORCE|unix.MNT_DETACH)
}

// Close unmounts the file system. The caller closes every Volume first.
func (f *FileSystem) Close() error {
	if f.CanExtract() {
		if err := unmount(f.extractionDirectory); err != nil {
			return fmt.Errorf("unmount %s: %w", f.extractionDirectory, err)
		}
	}
	if err := unmount(f.directory); err != nil {
		return fmt.Errorf("unmount %s: %w", f.directory, err)
	}
	f.notifier.stop()
	return f.connection.close()
}

// findVolume returns nil if the inode's volume is closed.
func (f *FileSystem) findVolume(inode uint64) *Volume {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.volumesByID[uint32(inode>>32)]
}

func (f *FileSystem) isLocal(inode uint64, offset int64) bool {
	volume := f.findVolume(inode)
	return volume == nil || volume.isLocal(manifest.Page{Node: manifest.NodeID(inode), Index: uint32(offset / manifest.PageSize)})
}

func (f *FileSystem) addVolume(volume *Volume) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastVolumeID++
	volume.id = f.lastVolumeID
	f.volumesByID[volume.id], f.volumesByName[volume.name] = volume, volume
	f.metrics.volumes.Inc()
}

// removeVolume makes the kernel drop the volume's names, inodes and pages.
func (f *FileSystem) removeVolume(volume *Volume) {
	f.mutex.Lock()
	delete(f.volumesByID, volume.id)
	delete(f.volumesByName, volume.name)
	f.mutex.Unlock()
	f.metrics.volumes.Dec()
	f.notifier.run(func(device notifyDevice) { _ = device.invalidateEntry(fuse.FUSE_ROOT_ID, volume.name) })
}
