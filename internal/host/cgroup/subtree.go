package cgroup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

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
	removeStaleSubtrees(parent)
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

// removeStaleSubtrees leaves what it cannot remove to the next pool.
func removeStaleSubtrees(parent string) {
	children, _ := os.ReadDir(parent)
	for _, child := range children {
		if !strings.HasPrefix(child.Name(), subtreePrefix) {
			continue
		}
		if stale, err := lockSubtree(filepath.Join(parent, child.Name())); err == nil {
			_ = stale.remove()
		}
	}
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
