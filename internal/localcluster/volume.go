package localcluster

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// volumeFreeBytes is the space that a volume has beyond the data that it starts with.
	volumeFreeBytes = 8 << 30
	fillerName      = "filler"

	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH stops a file system without writing its data or its journal.
	shutdownRequest      = 0x8004587d
	shutdownWithoutFlush = 2
)

// ErrNoVolumes means that this machine cannot create or mount an ext4 image.
var ErrNoVolumes = errors.New("a volume needs root, mkfs.ext4 and a loop device")

// volume is an ext4 file system in a sparse image. It is mounted over directory only in the mount namespace of holder,
// which exits with this process, so no mount or loop device outlasts the processes that use it.
//
// While the image exists, it has the node's data, and the content of directory is stale or incomplete.
type volume struct {
	directory   string
	holder      *exec.Cmd
	holderInput io.Closer
	// unlock releases the lock of lockNodeData, which an attached volume holds.
	unlock func()
}

// createVolume returns a mounted volume with a synced copy of directory.
func createVolume(ctx context.Context, directory string) (*volume, error) {
	v := &volume{directory: directory}
	imageBytes := int64(volumeFreeBytes)
	err := filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			imageBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	})
	if err = errors.Join(err, os.RemoveAll(v.getTemporaryImagePath())); err != nil {
		return nil, err
	}
	format := exec.CommandContext(ctx, "mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", v.getTemporaryImagePath(), fmt.Sprint(imageBytes>>20, "M"))
	if output, err := format.CombinedOutput(); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w: %s", ErrNoVolumes, err, output), v.remove())
	}
	if err := v.mount(v.getTemporaryImagePath()); err != nil {
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrNoVolumes, err), v.remove())
	}
	if err := errors.Join(os.Remove(filepath.Join(v.getRootPath(), "lost+found")), CopyDirectory(ctx, directory, v.getRootPath()), v.callOnRoot(unix.Syncfs)); err != nil {
		return nil, errors.Join(err, v.remove())
	}
	if err := v.commitTemporaryImage(); err != nil {
		return nil, errors.Join(err, v.remove())
	}
	return v, nil
}

func (v *volume) getImagePath() string { return v.directory + ".ext4" }

func (v *volume) getTemporaryImagePath() string { return v.getImagePath() + ".tmp" }

func (v *volume) commitTemporaryImage() error {
	if err := callOnPath(v.getTemporaryImagePath(), unix.Fsync); err != nil {
		return err
	}
	if err := os.Rename(v.getTemporaryImagePath(), v.getImagePath()); err != nil {
		return err
	}
	return callOnPath(filepath.Dir(v.directory), unix.Fsync)
}

// getRootPath returns the path of the mounted volume for processes outside its namespace.
func (v *volume) getRootPath() string {
	return fmt.Sprintf("/proc/%d/root%s", v.holder.Process.Pid, v.directory)
}

// wrapCommand returns a command that runs arguments in workingDirectory, in the volume's namespace and with the same PID.
func (v *volume) wrapCommand(workingDirectory string, arguments []string) []string {
	return append([]string{"nsenter", "--mount", "--target", fmt.Sprint(v.holder.Process.Pid), "env", "--chdir", workingDirectory}, arguments...)
}

func (v *volume) mount(imagePath string) error {
	holder := exec.Command("unshare", "--mount", "sh", "-c", `mount -o loop,noinit_itable "$0" "$1" && echo && exec cat`, imagePath, v.directory)
	var errorOutput bytes.Buffer
	// An interrupt from the terminal must not end the holder before the data is copied back.
	holder.Stderr, holder.SysProcAttr = &errorOutput, &syscall.SysProcAttr{Setsid: true}
	input, inputErr := holder.StdinPipe()
	output, outputErr := holder.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := holder.Start(); err != nil {
		return err
	}
	if _, err := bufio.NewReader(output).ReadByte(); err != nil {
		err = holder.Wait()
		return fmt.Errorf("mount %s: %w: %s", imagePath, err, bytes.TrimSpace(errorOutput.Bytes()))
	}
	v.holder, v.holderInput = holder, input
	return nil
}

func (v *volume) unmount() error {
	if v.holder == nil {
		return nil
	}
	defer func() { v.holder = nil }()
	return errors.Join(v.holderInput.Close(), v.holder.Wait())
}

func (v *volume) remove() error {
	return errors.Join(v.unmount(), os.RemoveAll(v.getTemporaryImagePath()), os.RemoveAll(v.getImagePath()), callOnPath(filepath.Dir(v.directory), unix.Fsync))
}

func (v *volume) callOnRoot(call func(fd int) error) error { return callOnPath(v.getRootPath(), call) }

func callOnPath(path string, call func(fd int) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(call(int(file.Fd())), file.Close())
}

// dropUnsyncedWrites leaves the volume as after a power loss and the replay of its journal. It finishes although ctx
// ends, because the data is unreadable in between.
func (v *volume) dropUnsyncedWrites(ctx context.Context) error {
	if err := v.callOnRoot(func(fd int) error { return unix.IoctlSetPointerInt(fd, shutdownRequest, shutdownWithoutFlush) }); err != nil {
		return fmt.Errorf("shut down %s: %w", v.getImagePath(), err)
	}
	// A host's exit reporter may keep the old mount alive, and mount(8) would reuse its loop device for the same inode.
	copyPath := v.getTemporaryImagePath()
	if err := errors.Join(v.unmount(), CopyDirectory(context.WithoutCancel(ctx), v.getImagePath(), copyPath)); err != nil {
		return errors.Join(err, os.RemoveAll(copyPath))
	}
	if err := v.commitTemporaryImage(); err != nil {
		return err
	}
	return v.mount(v.getImagePath())
}

// fill allocates every free block. It writes none, so the image does not grow.
func (v *volume) fill() error {
	filler, err := os.OpenFile(filepath.Join(v.getRootPath(), fillerName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer filler.Close()
	for offset, length := int64(0), int64(volumeFreeBytes); length >= 1<<10; {
		if err := unix.Fallocate(int(filler.Fd()), 0, offset, length); err == nil {
			offset += length
		} else if errors.Is(err, unix.ENOSPC) {
			length /= 2
		} else if !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("allocate %d bytes of %s: %w", length, filler.Name(), err)
		}
	}
	return nil
}

func (v *volume) removeFiller() error {
	return os.RemoveAll(filepath.Join(v.getRootPath(), fillerName))
}

// moveDataBack replaces directory with the volume's content, and removes the volume. It can be repeated after an interruption at any step.
func (v *volume) moveDataBack(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("move the data in %s back to %s: %w", v.getImagePath(), v.directory, err)
		}
	}()
	if v.holder == nil {
		// If the image is still mounted elsewhere, mount(8) shares that file system and its page cache.
		if err := errors.Join(os.MkdirAll(v.directory, 0o700), v.mount(v.getImagePath())); err != nil {
			return errors.Join(err, v.unmount())
		}
	}
	copyPath := v.directory + ".copy"
	if err := errors.Join(v.removeFiller(), os.RemoveAll(copyPath), CopyDirectory(ctx, v.getRootPath(), copyPath), v.unmount()); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(v.directory), os.Rename(copyPath, v.directory), callOnPath(v.directory, unix.Syncfs)); err != nil {
		return err
	}
	return v.remove()
}

// AttachVolume gives a stopped node a file system of its own, with a copy of its data. Its restarts through this
// handle use that until DetachVolume, and other handles refuse to start it until then or until this process exits.
func (c *Cluster) AttachVolume(ctx context.Context, name string) error {
	directory, unlock, err := c.lockNodeData(name)
	if err != nil {
		return err
	}
	v, err := createVolume(ctx, directory)
	if err != nil {
		unlock()
		return err
	}
	v.unlock = unlock
	c.volumes.Store(name, v)
	return nil
}

// DetachVolume moves a stopped node's data from its volume, if it has one, back to DataDirectory.
func (c *Cluster) DetachVolume(ctx context.Context, name string) error {
	v := c.findVolume(name)
	if v == nil {
		return nil
	}
	if err := c.checkStopped(name); err != nil {
		return err
	}
	c.volumes.Delete(name)
	defer v.unlock()
	return v.moveDataBack(ctx)
}

// DropUnsyncedWrites does to a killed node's volume what a power loss does.
func (c *Cluster) DropUnsyncedWrites(ctx context.Context, name string) error {
	if err := c.checkStopped(name); err != nil {
		return err
	}
	return c.callOnVolume(name, func(v *volume) error { return v.dropUnsyncedWrites(ctx) })
}

// FillVolume takes all free space of a node's volume, as another program on its machine could.
func (c *Cluster) FillVolume(_ context.Context, name string) error {
	return c.callOnVolume(name, (*volume).fill)
}

// FreeVolume undoes FillVolume.
func (c *Cluster) FreeVolume(_ context.Context, name string) error {
	return c.callOnVolume(name, (*volume).removeFiller)
}

func (c *Cluster) findVolume(name string) *volume {
	value, _ := c.volumes.Load(name)
	v, _ := value.(*volume)
	return v
}

func (c *Cluster) callOnVolume(name string, call func(*volume) error) error {
	if v := c.findVolume(name); v != nil {
		return call(v)
	}
	return fmt.Errorf("%s has no volume; attach one first", name)
}
