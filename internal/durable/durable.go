// Package durable makes new file names survive a power loss.
package durable

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"

	"github.com/google/renameio/v2/maybe"
)

// SyncDirectory makes the entries of the directory at path durable. Windows has no such operation.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// WriteFile replaces the file at path atomically, and returns when its content and its name are durable.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	if err := maybe.WriteFile(path, content, mode); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// ReplaceWithFile closes file and renames it to path, and returns when its content and its name are durable.
func ReplaceWithFile(path string, file *os.File) error {
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}
