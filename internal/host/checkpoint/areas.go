package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// Area is a line of /proc/PID/maps.
type Area struct {
	Range
	Protection uint64
	IsShared   bool
	Offset     uint64
	HasFile    bool
	Name       string
}

// ReadAreas returns the memory areas of the process that contains thread tid.
func ReadAreas(tid int) ([]Area, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", tid))
	var areas []Area
	for line := range strings.Lines(string(text)) {
		areas = append(areas, parseArea(line))
	}
	return areas, err
}

// QueryAreas returns the parts of a process's memory areas that are within a range.
func QueryAreas(tid int, within Range) ([]Area, error) {
	all, err := lookUpAreas(tid, within)
	if err != nil {
		all, err = ReadAreas(tid)
	}
	var areas []Area
	for _, area := range all {
		if part, overlaps := area.Intersect(within); overlaps {
			area.Range = part
			areas = append(areas, area)
		}
	}
	return areas, err
}

// QueryContents returns the parts of a range that may hold other bytes than zeros: those of files, and the anonymous pages
// that the process has touched. It leaves out guards, which are in ascending order.
func QueryContents(tid int, within Range, guards []Range) (contents []Range, err error) {
	areas, err := QueryAreas(tid, within)
	if err != nil {
		return nil, err
	}
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", tid))
	if err != nil {
		return nil, err
	}
	defer pagemap.Close()
	for _, area := range areas {
		runs := []Range{area.Range}
		if !area.HasFile {
			if runs, err = findPrivatePages(pagemap, area.Range); err != nil {
				return nil, err
			}
		}
		contents = append(contents, subtractRanges(runs, guards)...)
	}
	return contents, nil
}

// subtractRanges returns the parts of ranges outside holes, which are in ascending order.
func subtractRanges(ranges, holes []Range) (parts []Range) {
	for _, remaining := range ranges {
		for _, hole := range append(slices.Clip(holes), Range{remaining.End, remaining.End}) {
			if part, exists := remaining.Intersect(Range{0, hole.Start}); exists {
				parts = append(parts, part)
			}
			remaining.Start = max(remaining.Start, hole.End)
		}
	}
	return parts
}

func parseArea(line string) Area {
	var columns [5]string // addresses, permissions, offset, device, inode
	for i := range columns {
		columns[i], line, _ = strings.Cut(line, " ")
	}
	parseHex := func(text string) uint64 {
		value, _ := strconv.ParseUint(text, 16, 64)
		return value
	}
	start, end, _ := strings.Cut(columns[0], "-")
	parsed := Area{
		Range: Range{parseHex(start), parseHex(end)}, Offset: parseHex(columns[2]), Name: strings.TrimSpace(line),
		IsShared: strings.HasSuffix(columns[1], "s"), HasFile: columns[3] != "00:00",
	}
	for letter, protection := range [...]uint64{unix.PROT_READ, unix.PROT_WRITE, unix.PROT_EXEC} {
		if letter < len(columns[1]) && columns[1][letter] != '-' {
			parsed.Protection |= protection
		}
	}
	return parsed
}

// area is a record of /proc/PID/smaps.
type area struct {
	Area
	hasPrivatePages bool
	vmFlags         []string
}

func (a area) hasFlag(flag string) bool { return slices.Contains(a.vmFlags, flag) }

// readAreas fills c.areas, once no thread is inside the vDSO.
func (c *capture) readAreas() error {
	vdso, _, err := ReadVDSO(c.target.PID)
	if err != nil {
		return err
	}
	for _, thread := range c.threads {
		if err := c.leaveVDSO(thread, vdso); err != nil {
			return err
		}
	}
	if err := c.stopThreads(); err != nil { // A thread that ran in leaveVDSO may have created another.
		return err
	}
	text, err := os.ReadFile(c.procPath("smaps"))
	for line := range strings.Lines(string(text)) {
		words := strings.Fields(line)
		switch name := words[0]; {
		case !strings.HasSuffix(name, ":"):
			c.areas = append(c.areas, area{Area: parseArea(line)})
		case name == "VmFlags:":
			c.areas[len(c.areas)-1].vmFlags = words[1:]
		case (name == "Anonymous:" || name == "Swap:") && words[1] != "0":
			c.areas[len(c.areas)-1].hasPrivatePages = true
		}
	}
	return err
}

// ReadVDSO returns the location and contents of a process's vDSO.
func ReadVDSO(pid int) (Range, []byte, error) {
	areas, err := ReadAreas(pid)
	index := slices.IndexFunc(areas, func(a Area) bool { return a.Name == "[vdso]" })
	if err != nil || index < 0 {
		return Range{}, nil, errors.Join(fmt.Errorf("process %d has no vDSO", pid), err)
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if err != nil {
		return Range{}, nil, err
	}
	defer memory.Close()
	image := make([]byte, areas[index].Length())
	_, err = memory.ReadAt(image, int64(areas[index].Start))
	return areas[index].Range, image, err
}

// Bits of a /proc/PID/pagemap entry.
const (
	pagePresent    = 1 << 63
	pageSwapped    = 1 << 62
	pageFileBacked = 1 << 61
)

// findPrivatePages returns the runs of pages whose contents exist only in the
// process. A run extends over gaps shorter than minGapBytes, also at the
// area's ends.
func findPrivatePages(pagemap io.ReaderAt, within Range) ([]Range, error) {
	const entryBytes, batchPages = 8, 8192
	var runs []Range
	buffer := make([]byte, entryBytes*min(batchPages, within.Length()/stub.PageSize))
	for address := within.Start; address < within.End; {
		entries := buffer[:entryBytes*min(batchPages, (within.End-address)/stub.PageSize)]
		if _, err := pagemap.ReadAt(entries, int64(address/stub.PageSize*entryBytes)); err != nil {
			return nil, err
		}
		for ; len(entries) > 0; entries, address = entries[entryBytes:], address+stub.PageSize {
			entry := binary.LittleEndian.Uint64(entries)
			switch last := len(runs) - 1; {
			case entry&(pagePresent|pageSwapped) == 0 || entry&pageFileBacked != 0:
			case last >= 0 && address-runs[last].End < minGapBytes:
				runs[last].End = address + stub.PageSize
			case address-within.Start < minGapBytes:
				runs = append(runs, Range{within.Start, address + stub.PageSize})
			default:
				runs = append(runs, Range{address, address + stub.PageSize})
			}
		}
	}
	if last := len(runs) - 1; last >= 0 && within.End-runs[last].End < minGapBytes {
		runs[last].End = within.End
	}
	return runs, nil
}
