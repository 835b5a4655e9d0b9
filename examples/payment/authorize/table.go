package authorize

import (
	"bytes"
	"crypto/sha3"
	"encoding/binary"
)

const (
	// PageBytes is the size of one page of the risk table.
	PageBytes = 4096
	// PagesPerMB is the number of pages in one MiB of the table.
	PagesPerMB = (1 << 20) / PageBytes
	// RandomBytesPerPage is the incompressible part of a page. The rest is a constant, so that the
	// table compresses by about 2.5x.
	RandomBytesPerPage = 1600

	pagesPerKey = 16
)

var filler = bytes.Repeat([]byte{'.'}, PageBytes-RandomBytesPerPage)

// FillPage writes the page at pageIndex of the table that seed selects. It does not allocate, because
// garbage from initialization would be part of the snapshot.
func FillPage(page []byte, seed uint64, pageIndex int) {
	var input [16]byte
	binary.LittleEndian.PutUint64(input[:8], seed)
	binary.LittleEndian.PutUint64(input[8:], uint64(pageIndex))
	stream := sha3.NewSHAKE128()
	_, _ = stream.Write(input[:])
	_, _ = stream.Read(page[:RandomBytesPerPage])
	copy(page[RandomBytesPerPage:], filler)
}

// ComputeChecksum combines the CRC-32 of each page that event selects in a table of pageCount pages.
func ComputeChecksum(event Event, pageCount int, getPageCRC func(pageIndex int) uint32) uint32 {
	var checksum uint32
	for step := uint64(1); step <= pagesPerKey; step++ {
		checksum = checksum*31 + getPageCRC(int(splitMix64(event.Key*pagesPerKey+step)%uint64(pageCount)))
	}
	for pageIndex := range min(event.ScanPages, pageCount) {
		checksum = checksum*31 + getPageCRC(pageIndex)
	}
	return checksum
}

func splitMix64(counter uint64) uint64 {
	value := counter * 0x9E3779B97F4A7C15
	value = (value ^ value>>30) * 0xBF58476D1CE4E5B9
	value = (value ^ value>>27) * 0x94D049BB133111EB
	return value ^ value>>31
}
