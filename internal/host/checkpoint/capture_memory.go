package checkpoint

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

const (
	// minGapBytes is the shortest run of unmodified pages that gets a mapping
	// of its own. Every mapping adds to the cost of every restore.
	minGapBytes = 256 << 10
	// redZoneBytes below the stack pointer hold live data.
	redZoneBytes = 128
	lockOnFault  = 1 // MLOCK_ONFAULT
)

// memoryCapture turns areas into mappings, in ascending order.
type memoryCapture struct {
	*capture
	pagemap  *os.File
	dataFile int // receives the next stored range
}

func (c *capture) captureMemory() error {
	pagemap, err := os.Open(c.procPath("pagemap"))
	if err != nil {
		return err
	}
	defer pagemap.Close()
	m := &memoryCapture{capture: c, pagemap: pagemap}
	for _, area := range c.areas {
		if err := m.captureArea(area); err != nil {
			return fmt.Errorf("area %#x-%#x %s: %w", area.Start, area.End, area.Name, err)
		}
		m.capturePagingHints(area)
	}
	return nil
}

// pagingHints maps flags of /proc/PID/smaps to the advice that sets them.
var pagingHints = map[string]uint64{
	"hg": unix.MADV_HUGEPAGE, "nh": unix.MADV_NOHUGEPAGE, "mg": unix.MADV_MERGEABLE, "sr": unix.MADV_SEQUENTIAL, "rr": unix.MADV_RANDOM,
}

// capturePagingHints follows captureArea, and covers the parts of a that are anonymous in a copy. On
// the snapshot's files, a hint would make each fault fetch up to 2 MiB.
func (m *memoryCapture) capturePagingHints(a area) {
	for _, mapping := range slices.Backward(m.process.Mappings) {
		part, overlaps := mapping.Intersect(a.Range)
		if !overlaps {
			return
		}
		for _, flag := range a.vmFlags {
			if advice, isHint := pagingHints[flag]; isHint && mapping.Path == "" && mapping.DataFile == 0 && mapping.Protection != unix.PROT_NONE {
				m.process.Settings = append(m.process.Settings, newSetting(unix.SYS_MADVISE, part.Start, part.Length(), advice).asOptional())
			}
		}
	}
}

func (m *memoryCapture) captureArea(a area) error {
	mapping := Mapping{Range: a.Range, Protection: a.Protection, Flags: unix.MAP_PRIVATE}
	if a.hasFlag("dc") {
		mapping.Advice = unix.MADV_DONTFORK
	}
	switch {
	case a.Name == "[vsyscall]" || strings.HasPrefix(a.Name, "[vvar"):
		return nil
	case a.Start < stub.EndAddress:
		return newUnsupportedError("memory at %#x: addresses below %#x are reserved", a.Start, stub.EndAddress)
	case a.Name == "[vdso]":
		return m.captureVDSO(mapping)
	}
	guards, err := findGuardPages(m.pagemap, m.memory, a.Range)
	if err != nil {
		return err
	}
	m.process.GuardPages = append(m.process.GuardPages, guards...)
	if a.hasFlag("lo") {
		m.process.Settings = append(m.process.Settings, newSetting(unix.SYS_MLOCK2, a.Start, a.Length(), lockOnFault).asOptional())
	}
	end := a.End // of the pages that can be read
	switch {
	case a.Name == "[stack]" && len(guards) > 0:
		return newUnsupportedError("the guard page at %#x, in the main thread's stack", guards[0].Start)
	case a.Name == "[stack]":
		return m.captureStack(mapping)
	case a.hasFlag("gd"):
		return newUnsupportedError("the MAP_GROWSDOWN memory at %#x", a.Start)
	case a.hasFlag("wf") || a.hasFlag("dp"):
		// Random generators keep here what two processes must not share.
		mapping.Advice = unix.MADV_WIPEONFORK
		m.addMapping(mapping)
		return nil
	case a.HasFile:
		if end, err = m.describeMappedFile(a, &mapping); err != nil {
			return err
		}
	}
	if a.IsShared {
		mapping.Flags, mapping.IsNeverWritable = unix.MAP_SHARED, !a.hasFlag("mw")
	}
	if a.IsShared || !a.hasPrivatePages {
		m.addMapping(mapping)
		return nil
	}
	next := a.Start
	for _, unreadable := range append(guards, Range{end, a.End}) {
		unreadable.Start = max(next, unreadable.Start)
		if err := m.captureModifiedArea(mapping.slice(Range{next, unreadable.Start})); err != nil {
			return err
		}
		m.addMapping(mapping.slice(unreadable))
		next = unreadable.End
	}
	return nil
}

func (c *capture) getMappedFileLink(a area) string {
	return c.procPath("map_files", fmt.Sprintf("%x-%x", a.Start, a.End))
}

// describeMappedFile returns the address at which the file or the area ends.
func (m *memoryCapture) describeMappedFile(a area, mapping *Mapping) (end uint64, err error) {
	link := m.getMappedFileLink(a)
	path, err := m.resolvePath(link)
	if err != nil || path == "/dev/zero" {
		return a.End, err
	}
	mapping.Path, mapping.Offset = path, a.Offset
	info, err := os.Stat(link)
	if err != nil {
		return 0, err
	}
	return min(a.End, a.Start+max(roundUpToPage(uint64(info.Size())), a.Offset)-a.Offset), nil
}

// captureModifiedArea stores the private pages of whole, and leaves the rest
// to its file or to anonymous memory.
func (m *memoryCapture) captureModifiedArea(whole Mapping) error {
	runs, err := findPrivatePages(m.pagemap, whole.Range)
	if err != nil {
		return err
	}
	next := whole.Start
	for _, run := range runs {
		m.addMapping(whole.slice(Range{next, run.Start}))
		if err := m.storeMapping(whole.slice(run), m.memory, run); err != nil {
			return err
		}
		if whole.Path == "" {
			m.process.EmulatedAnonymous = append(m.process.EmulatedAnonymous, run)
		}
		next = run.End
	}
	m.addMapping(whole.slice(Range{next, whole.End}))
	return nil
}

func (m Mapping) slice(part Range) Mapping {
	if m.Path != "" {
		m.Offset += part.Start - m.Start
	}
	m.Range = part
	return m
}

// storeMapping adds mapping, with the contents of a range of source.
func (m *memoryCapture) storeMapping(mapping Mapping, source io.ReaderAt, from Range) (err error) {
	mappings := m.process.Mappings
	if last := len(mappings) - 1; last < 0 || mappings[last].DataFile == 0 || mappings[last].End != mapping.Start {
		m.dataFile = m.dataFile%MaxDataFiles + 1
	}
	mapping.Path, mapping.DataFile = "", m.dataFile
	mapping.Offset, err = m.data.store(m.ctx, m.dataFile, source, from)
	m.addMapping(mapping)
	return err
}

func (m *memoryCapture) addMapping(mapping Mapping) {
	mappings := m.process.Mappings
	if last := len(mappings) - 1; last >= 0 && mappings[last].canAbsorb(mapping) {
		mappings[last].End = mapping.End
		mappings[last].Protection |= mapping.Protection
	} else if mapping.Length() > 0 {
		m.process.Mappings = append(mappings, mapping)
	}
}

// canAbsorb reports whether one mmap call can create both m and next. The
// read-only segments of a library join its code, as older linkers lay them out.
func (m Mapping) canAbsorb(next Mapping) bool {
	isAnonymous := m.Path == "" && m.DataFile == 0
	isReadOnly := func(protection uint64) bool { return protection&^unix.PROT_EXEC == unix.PROT_READ }
	return m.End == next.Start && next.Length() > 0 && m.Flags == next.Flags && m.Advice == next.Advice && m.IsNeverWritable == next.IsNeverWritable &&
		m.Path == next.Path && m.DataFile == next.DataFile && (isAnonymous || m.Offset+m.Length() == next.Offset) &&
		(m.Protection == next.Protection || (m.Path != "" && isReadOnly(m.Protection) && isReadOnly(next.Protection)))
}

func (m *memoryCapture) captureVDSO(mapping Mapping) error {
	_, image, err := ReadVDSO(m.target.PID)
	if err != nil {
		return err
	}
	if err := stub.RedirectVDSO(image); err != nil {
		return err
	}
	return m.storeMapping(mapping, bytes.NewReader(image), Range{0, mapping.Length()})
}

// captureStack stores the live part of the main stack for an eager copy,
// because only anonymous memory can grow downwards.
func (m *memoryCapture) captureStack(mapping Mapping) error {
	mapping.Flags |= unix.MAP_GROWSDOWN
	m.addMapping(mapping)
	live := mapping.Range
	if top := m.process.Threads[0].Registers.Rsp - redZoneBytes; top > live.Start && top < live.End {
		live.Start = top &^ (stub.PageSize - 1)
	} else if runs, err := findPrivatePages(m.pagemap, live); err != nil {
		return err
	} else if len(runs) > 0 {
		live.Start = runs[0].Start
	}
	offset, err := m.data.store(m.ctx, 1, m.memory, live)
	m.process.Stack = Extent{Position: live.Start, Length: live.Length(), Offset: offset}
	return err
}
