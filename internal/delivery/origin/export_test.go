package origin

import (
	"path/filepath"
	"time"
)

// SetStallTimeout replaces importStallTimeout.
func (i *Importer) SetStallTimeout(timeout time.Duration) { i.stallTimeout = timeout }

// ExpireVerifications makes the daily check of every object due at the next start.
func ExpireVerifications(dataDirectory string) error {
	path := filepath.Join(dataDirectory, verificationsFileName)
	verifications := loadVerifications(path)
	for hash, verified := range verifications {
		verifications[hash] = verification{Fingerprint: verified.Fingerprint}
	}
	return saveVerifications(path, verifications)
}
