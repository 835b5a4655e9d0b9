package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

var errDataLocked = errors.New("another process, such as `burst verify`, is using the node's data; try again when it has finished")

// lockNodeData returns the real path of a stopped node's current data. If a process has exited without detaching the
// node's volume, it moves the data back first. Every start of a node outside a volume calls it.
func (c *Cluster) lockNodeData(name string) (directory string, _ func(), err error) {
	lock, err := os.Open(filepath.Dir(c.DataDirectory(name)))
	if err != nil {
		return "", nil, err
	}
	unlock := func() {
		// A child that has not called exec yet shares the descriptor, so closing it is not enough.
		_, _ = unix.Flock(int(lock.Fd()), unix.LOCK_UN), lock.Close()
	}
	defer func() {
		if err != nil {
			unlock()
		}
	}()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return "", nil, fmt.Errorf("%s: %w", name, errDataLocked)
	} else if err != nil {
		return "", nil, fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	// A new cluster has no description yet.
	if err := c.checkStopped(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", nil, err
	}
	v, hasImage, err := c.inspectVolume(name)
	if hasImage {
		err = v.moveDataBack(context.Background())
	} else if err == nil {
		err = os.RemoveAll(v.getTemporaryImagePath())
	}
	return v.directory, unlock, err
}

// inspectVolume returns the unmounted volume of a node, and whether its image exists.
func (c *Cluster) inspectVolume(name string) (_ *volume, hasImage bool, err error) {
	v := &volume{}
	if v.directory, err = filepath.EvalSymlinks(c.DataDirectory(name)); errors.Is(err, fs.ErrNotExist) {
		v.directory = c.DataDirectory(name)
	} else if err != nil {
		return v, false, err
	}
	if _, err = os.Stat(v.getImagePath()); errors.Is(err, fs.ErrNotExist) {
		return v, false, nil
	}
	return v, err == nil, err
}

// recoverAbandonedVolumes moves back the data of every volume that no process has attached. All nodes must be stopped.
func (c *Cluster) recoverAbandonedVolumes(nodes []Node) (err error) {
	for _, node := range nodes {
		if _, hasImage, _ := c.inspectVolume(node.Name); !hasImage { // The node's next start reports an error.
			continue
		}
		if _, unlock, lockErr := c.lockNodeData(node.Name); lockErr == nil {
			unlock()
		} else if !errors.Is(lockErr, errDataLocked) {
			err = errors.Join(err, lockErr)
		}
	}
	return err
}

// callOnNodeData calls call under the lock of lockNodeData.
func (c *Cluster) callOnNodeData(name string, call func() error) error {
	_, unlock, err := c.lockNodeData(name)
	if err != nil {
		return err
	}
	defer unlock()
	return call()
}
