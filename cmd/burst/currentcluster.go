//go:build linux && amd64

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"github.com/burst-runtime/burst/client"
	"github.com/burst-runtime/burst/internal/localcluster"
)

// getStatePath returns the path of one of this user's files.
func getStatePath(name string) (string, error) {
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "burst", name), err
}

// currentClusterLink is a symbolic link to the directory of the last local cluster that started.
const currentClusterLink = "current"

func setCurrentCluster(directory string) error {
	path, err := getStatePath(currentClusterLink)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.Symlink(directory, path)
}

// openLocalCluster opens the current cluster if directory is empty.
func openLocalCluster(directory string) (*localcluster.Cluster, error) {
	if directory == "" {
		path, err := getStatePath(currentClusterLink)
		if err != nil {
			return nil, err
		}
		if directory, err = os.Readlink(path); err != nil {
			return nil, errors.New("no local cluster is known; start one with `burst cluster up`")
		}
	}
	return localcluster.Open(directory)
}

func findLocalCluster() (client.Config, error) {
	cluster, err := openLocalCluster("")
	if err == nil && cluster.IsStopped() {
		err = fmt.Errorf("the local cluster is stopped; start it with `burst cluster up --dir %s`", cluster.Directory())
	}
	if err != nil {
		return client.Config{}, fmt.Errorf("BURST_ENDPOINT is not set, and %w", err)
	}
	return cluster.ClientConfig(), nil
}
