// Package durable makes new file names survive a power loss.
package durable

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// WriteFile replaces the file at path atomically, and returns when its content and its name are durable.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	if err := renameio.WriteFile(path, content, mode); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}
