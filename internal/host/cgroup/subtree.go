package cgroup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const subtreePrefix = "burst-pool-"

// subtree is a pool's directory. Its lock tells other pools
// that the owner is alive.
type subtree struct {
	directory string
	lock      *os.File
}

// createSubtree also removes the subtrees of dead processes under parent.
func createSubtree(parent string) (*subtree, error) {
	_ = RemoveStalePools(parent) // what is still busy is left to the next pool
	for {
		directory, err := os.MkdirTemp(parent, subtreePrefix)
		if err != nil {
			return nil, err
		}
		// Until it is locked, another pool may take the directory for a stale one.
		created, err := lockSubtree(directory)
		if err == nil {
			if err = os.Chmod(directory, 0o755); err == nil {
				return created, nil
			}
			created.lock.Close()
		}
		if !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EWOULDBLOCK) {
			return nil, err
		}
	}
}

func lockSubtree(directory string) (*subtree, error) {
	lock, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, err
	}
	return &subtree{directory: directory, lock: lock}, nil
}

// ListPoolParents returns the cgroups that hold the pool of the process pid, one in each hierarchy that it uses.
func ListPoolParents(pid int) (parents []string) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	targets, _ := process.FileDescriptorTargets()
	for _, target := range targets {
		if strings.HasPrefix(filepath.Base(target), subtreePrefix) {
			parents = append(parents, filepath.Dir(target)) // the pool's lock
		}
	}
	return parents
}

// RemoveStalePools removes the pools under parent whose process has died. It
// fails while one of their sandboxes is still exiting.
func RemoveStalePools(parent string) error {
	children, _ := os.ReadDir(parent) // a parent that is gone has no pools
	var errs []error
	for _, child := range children {
		if !strings.HasPrefix(child.Name(), subtreePrefix) {
			continue
		}
		if stale, err := lockSubtree(filepath.Join(parent, child.Name())); err == nil {
			errs = append(errs, stale.remove())
		}
	}
	return errors.Join(errs...)
}

// remove fails for any group that still has a process.
func (s *subtree) remove() error {
	defer s.lock.Close()
	children, err := os.ReadDir(s.directory)
	errs := []error{err}
	for _, child := range children {
		if child.IsDir() {
			errs = append(errs, os.Remove(filepath.Join(s.directory, child.Name())))
		}
	}
	return errors.Join(append(errs, os.Remove(s.directory))...)
}
