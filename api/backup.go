package api

import (
	"errors"
	"fmt"
)

// IncompleteBackupError reports a backup that was written to its end and can be restored, but lacks some events or results.
type IncompleteBackupError struct{ OmittedCount int }

func (e IncompleteBackupError) Error() string {
	return fmt.Sprintf("the backup lacks %d large events or results that every replica has lost", e.OmittedCount)
}

// IsIncompleteBackup reports whether err is an IncompleteBackupError.
func IsIncompleteBackup(err error) bool {
	_, isIncomplete := errors.AsType[IncompleteBackupError](err)
	return isIncomplete
}
