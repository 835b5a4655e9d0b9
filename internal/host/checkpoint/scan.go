package checkpoint

import (
	"fmt"
	"os"
	"sort"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

const scanBlockWords = 128 << 10

// scanPrivateWords passes visit every sequence of windowWords words within the pages that the process has
// written, in ascending order. The host's memory does not grow with within, and no untouched page is read.
func (c *capture) scanPrivateWords(within Range, windowWords int, visit func(address uint64, window []uint64)) error {
	pagemap, err := os.Open(c.procPath("pagemap"))
	if err != nil {
		return err
	}
	defer pagemap.Close()
	pages := Range{within.Start &^ (stub.PageSize - 1), roundUpToPage(within.End)}
	runs, err := findPrivatePages(pagemap, pages)
	if err != nil {
		return err
	}
	guards, err := findGuardPages(pagemap, c.memory, pages)
	if err != nil {
		return err
	}
	for _, run := range subtractRanges(runs, guards) {
		run, _ = run.Intersect(within)
		if err := c.scanWords(run, windowWords, visit); err != nil {
			return err
		}
	}
	return nil
}

func (c *capture) scanWords(within Range, windowWords int, visit func(address uint64, window []uint64)) error {
	for address := within.Start; address+8*uint64(windowWords) <= within.End; address += 8 * scanBlockWords {
		words := make([]uint64, min(uint64(scanBlockWords+windowWords-1), (within.End-address)/8))
		if err := c.readValue(address, words); err != nil {
			return fmt.Errorf("read %d bytes at %#x: %w", 8*len(words), address, err)
		}
		for index := range len(words) - windowWords + 1 {
			visit(address+8*uint64(index), words[index:index+windowWords])
		}
	}
	return c.ctx.Err()
}

// findArea returns the area that contains address, or nil.
func (c *capture) findArea(address uint64) *area {
	index := sort.Search(len(c.areas), func(index int) bool { return c.areas[index].End > address })
	if index == len(c.areas) || c.areas[index].Start > address {
		return nil
	}
	return &c.areas[index]
}

// isPrivateData reports whether a is not nil, and is memory that the process has written and no other can see.
func (a *area) isPrivateData() bool {
	return a != nil && a.hasPrivatePages && !a.IsShared && a.Protection&unix.PROT_WRITE != 0
}
