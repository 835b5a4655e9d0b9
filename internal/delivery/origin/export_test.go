package origin

import "time"

// SetStallTimeout replaces importStallTimeout.
func (i *Importer) SetStallTimeout(timeout time.Duration) { i.stallTimeout = timeout }
