package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/api"
	"github.com/burst-runtime/burst/internal/clock"
	"github.com/burst-runtime/burst/internal/delivery/swarm"
	"github.com/burst-runtime/burst/internal/durable"
)

const (
	// lockTimeout allows for a killed process that has not closed its files yet.
	lockTimeout       = 5 * time.Second
	lockRetryInterval = 10 * time.Millisecond
)

// listExclusiveDirectories returns the directories that the node locks. They differ by role, so that a store's process
// and a host's may have the same DataDirectory.
func (c Config) listExclusiveDirectories() (paths []string) {
	if c.HasRole(api.RoleStore) {
		paths = append(paths, c.DataDirectory)
	}
	if c.HasRole(api.RoleHost) {
		paths = append(paths, filepath.Join(c.DataDirectory, swarm.CacheDirectoryName))
	}
	return paths
}

// LockDirectory creates the directory at path if necessary, and excludes every other caller until unlock is called or
// the process exits. A restore locks the store's data directory with it.
func LockDirectory(ctx context.Context, path string) (unlock func(), err error) {
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(path, 0o700); err == nil {
			err = durable.SyncDirectory(filepath.Join(path, ".."))
		}
	}
	if err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	// Any other error comes from a file system without locks, which must not prevent the start.
	for errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		if !clock.Sleep(ctx, lockRetryInterval) {
			return nil, errors.Join(fmt.Errorf("another `burst node` or `burst restore` is using %s; let it end, or choose another --data-dir", path), directory.Close())
		}
	}
	return func() { _ = directory.Close() }, nil
}
