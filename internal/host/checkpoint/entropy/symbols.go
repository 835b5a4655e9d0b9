package entropy

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"

	"github.com/prometheus/procfs"
)

const maxNameBytes = 200

func getMappedPath(pid int, mapping *procfs.ProcMap) string {
	return fmt.Sprintf("/proc/%d/map_files/%x-%x", pid, mapping.StartAddr, mapping.EndAddr)
}

// readSymbols returns the symbols of an executable mapping's file with their addresses in the process, or
// nothing if it is no ELF file.
func readSymbols(pid int, mapping *procfs.ProcMap, symbolType elf.SymType) (symbols []elf.Symbol) {
	defer func() { _ = recover() }() // debug/elf may panic on a damaged file
	file, err := elf.Open(getMappedPath(pid, mapping))
	if err != nil {
		return nil
	}
	defer file.Close()
	if slices.ContainsFunc(file.Sections, func(section *elf.Section) bool {
		return section.Type != elf.SHT_PROGBITS && section.Type != elf.SHT_NOBITS && section.Size > maxTableBytes
	}) {
		return nil
	}
	loadBias := getLoadBias(file, mapping)
	static, _ := file.Symbols() // may be absent
	for _, symbol := range slices.Concat(static, readDynamicSymbols(file)) {
		if elf.ST_TYPE(symbol.Info) == symbolType && symbol.Section != elf.SHN_UNDEF {
			symbol.Value += loadBias
			symbols = append(symbols, symbol)
		}
	}
	return symbols
}

// listKnownFunctions returns, by address, the names in mapping that hasFunction may look for.
func (o *libcObserver) listKnownFunctions(mapping *procfs.ProcMap) map[uint64]string {
	names, isKnown := o.knownFunctions[mapping.StartAddr]
	if !isKnown {
		names = map[uint64]string{}
		for _, symbol := range readSymbols(o.pid, mapping, elf.STT_FUNC) {
			if openSSLGeneratorFunction.MatchString(symbol.Name) || harmlessOpenSSLFunction.MatchString(symbol.Name) || icuClockFunction.MatchString(symbol.Name) {
				names[symbol.Value] = symbol.Name
			}
		}
		o.knownFunctions[mapping.StartAddr] = names
	}
	return names
}

// hasFunction reports whether a call of a function that matches name is in progress in the files of frames.
func (o *libcObserver) hasFunction(frames []nativeFrame, name *regexp.Regexp) bool {
	matches := func(mapping *procfs.ProcMap, address uint64) bool {
		return contains(mapping, address) && name.MatchString(o.listKnownFunctions(mapping)[address])
	}
	for index, frame := range frames {
		if matches(frame.mapping, frame.function) || index > 0 && matches(frames[index-1].mapping, frame.callee) {
			return true
		}
	}
	return false
}

// getLoadBias panics if file has no executable segment.
func getLoadBias(file *elf.File, mapping *procfs.ProcMap) uint64 {
	segment := file.Progs[slices.IndexFunc(file.Progs, func(segment *elf.Prog) bool { return segment.Flags&elf.PF_X != 0 })]
	return uint64(mapping.StartAddr) - uint64(mapping.Offset) + segment.Off - segment.Vaddr
}

// readDynamicSymbols uses only segments, because a bundle drops the sections of the machine's libraries.
func readDynamicSymbols(file *elf.File) (symbols []elf.Symbol) {
	readTable := func(address, length uint64) []byte {
		for _, segment := range file.Progs {
			if segment.Type == elf.PT_LOAD && address-segment.Vaddr < segment.Filesz && length <= maxTableBytes {
				return readBytes(segment, address-segment.Vaddr, int(length))
			}
		}
		return nil
	}
	tags := map[elf.DynTag]uint64{}
	for _, segment := range file.Progs {
		if segment.Type == elf.PT_DYNAMIC {
			for entry := range slices.Chunk(readTable(segment.Vaddr, segment.Filesz), 16) {
				tags[elf.DynTag(binary.LittleEndian.Uint64(entry))] = binary.LittleEndian.Uint64(entry[8:])
			}
		}
	}
	// No tag has the symbol table's length. Linkers put the string table or the version table next.
	start := tags[elf.DT_SYMTAB]
	names := readTable(tags[elf.DT_STRTAB], tags[elf.DT_STRSZ])
	for entry := range slices.Chunk(readTable(start, min(tags[elf.DT_STRTAB]-start, tags[elf.DT_VERSYM]-start)), elf.Sym64Size) {
		var raw elf.Sym64
		if _, err := binary.Decode(entry, binary.LittleEndian, &raw); err == nil && int(raw.Name) < len(names) {
			name, _, _ := bytes.Cut(names[raw.Name:min(int(raw.Name)+maxNameBytes, len(names))], []byte{0})
			symbols = append(symbols, elf.Symbol{Name: string(name), Info: raw.Info, Section: elf.SectionIndex(raw.Shndx), Value: raw.Value, Size: raw.Size})
		}
	}
	return symbols
}
