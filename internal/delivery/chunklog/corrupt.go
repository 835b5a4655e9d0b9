package chunklog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// Corrupt changes one byte of every chunk in every log below directory, for fault injection.
// The logs must be closed.
func Corrupt(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || filepath.Ext(path) != segmentSuffix {
			return err
		}
		if err := corruptSegment(path); err != nil {
			return fmt.Errorf("corrupt segment %s: %w", path, err)
		}
		return nil
	})
}

func corruptSegment(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = scanRecords(file, func(_ chunk.Hash, offset int64, length uint32) error {
		var value [1]byte
		offset += int64(length / 2)
		if _, err := file.ReadAt(value[:], offset); err != nil {
			return err
		}
		// An increment, unlike an inversion, is not undone by a second call.
		_, err := file.WriteAt([]byte{value[0] + 1}, offset)
		return err
	})
	return errors.Join(err, file.Close())
}
