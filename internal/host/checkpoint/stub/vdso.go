package stub

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"
)

// VDSOFunctions names the entries of the table at VDSOTableAddress. Snapshots
// depend on the order.
//
// A process keeps pointers into the vDSO of the kernel that started it. A
// snapshot therefore keeps that vDSO as ordinary memory, with each function
// replaced by a jump through the table, which leads to the running kernel's.
var VDSOFunctions = [...]string{
	"__vdso_clock_gettime", "__vdso_gettimeofday", "__vdso_time", "__vdso_getcpu", "__vdso_clock_getres", VDSOGetrandom,
}

// VDSOGetrandom is the one of VDSOFunctions that a kernel may lack.
const VDSOGetrandom = "__vdso_getrandom"

// RedirectVDSO overwrites the functions in the vDSO image with jumps through
// the table.
func RedirectVDSO(image []byte) error {
	offsets, err := FindVDSOFunctions(image)
	if err != nil {
		return err
	}
	for index, offset := range offsets {
		if offset == 0 {
			continue
		}
		jump := binary.LittleEndian.AppendUint32([]byte{0xff, 0x24, 0x25}, uint32(VDSOTableAddress+8*index))
		end := offset + uint64(len(jump))
		if end > uint64(len(image)) || slices.ContainsFunc(offsets, func(other uint64) bool { return offset < other && other < end }) {
			return fmt.Errorf("vDSO function %s at offset %#x is too short for a jump", VDSOFunctions[index], offset)
		}
		copy(image[offset:], jump)
	}
	return nil
}

// BuildVDSOTable returns the table for the vDSO image mapped at address.
func BuildVDSOTable(image []byte, address uint64) ([]uint64, error) {
	table, err := FindVDSOFunctions(image)
	if err != nil {
		return nil, err
	}
	for index, name := range VDSOFunctions {
		switch {
		case name == VDSOGetrandom:
			table[index] = getrandomAddress
		case table[index] == 0:
			return nil, fmt.Errorf("the kernel's vDSO lacks %s", name)
		default:
			table[index] += address
		}
	}
	return table, nil
}

// FindVDSOFunctions returns the offset of each of VDSOFunctions, or 0 for one
// that image lacks.
func FindVDSOFunctions(image []byte) ([]uint64, error) {
	file, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return nil, fmt.Errorf("parse vDSO: %w", err)
	}
	symbols, err := file.DynamicSymbols()
	if err != nil {
		return nil, fmt.Errorf("read vDSO symbols: %w", err)
	}
	offsets := make([]uint64, len(VDSOFunctions))
	for _, symbol := range symbols {
		if index := slices.Index(VDSOFunctions[:], symbol.Name); index >= 0 {
			offsets[index] = symbol.Value
		}
	}
	return offsets, nil
}
