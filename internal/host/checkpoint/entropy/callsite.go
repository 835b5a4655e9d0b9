package entropy

import (
	"encoding/json"
	"fmt"
)

// A draw is a pool if it is longer than any key and short enough not to be bulk data. A call site that draws
// minBulkBytes in all is building data. The bootstraps apply the same limits.
const minPoolBytes, maxPoolBytes, minBulkBytes = 128, 64 << 10, 1 << 20

// CallSite drew entropy that no copy renews, or comes from DescribeUnknownSeed.
type CallSite struct {
	// Location is the innermost frame, followed by " from " and the outermost one if there are several.
	Location string `json:"location"`
	// State describes the generator or pool from which copies would draw the same values. It is empty for
	// a single value, such as a key.
	State string `json:"state"`
}

// UnmarshalJSON also accepts a bare location. An update runs the bootstrap that was deployed with the package,
// and older ones send that.
func (c *CallSite) UnmarshalJSON(encoded []byte) error {
	type fields CallSite
	if json.Unmarshal(encoded, &c.Location) == nil {
		return nil
	}
	decoded := struct {
		*fields
		HasUnknownSeed bool `json:"has_unknown_seed"`
	}{fields: (*fields)(c)}
	err := json.Unmarshal(encoded, &decoded)
	if decoded.HasUnknownSeed {
		*c = DescribeUnknownSeed(c.Location)
	}
	return err
}

// drawSizes summarizes the draws of one call site.
type drawSizes struct{ poolBytes, totalBytes uint64 }

func isPoolSize(byteCount uint64) bool { return minPoolBytes <= byteCount && byteCount <= maxPoolBytes }

func (s *drawSizes) add(byteCount uint64) {
	s.totalBytes += min(byteCount, minBulkBytes)
	if isPoolSize(byteCount) {
		s.poolBytes = byteCount
	}
}

// describePool returns "" unless the draws have filled a pool.
func (s *drawSizes) describePool() string {
	if s.poolBytes == 0 || s.totalBytes >= minBulkBytes {
		return ""
	}
	return fmt.Sprintf("a pool of %d random bytes", s.poolBytes)
}
