//go:build linux && amd64

package main

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
)

// byteSize is a flag value such as 512MB or 2GiB.
type byteSize int64

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("%q is not a size such as 512MB or 2GiB", text)
	}
	*s = byteSize(size)
	return nil
}

func (s *byteSize) String() string {
	if *s == 0 {
		return "0" // which the help text leaves out
	}
	return humanize.IBytes(uint64(*s))
}

func (*byteSize) Type() string { return "size" }
