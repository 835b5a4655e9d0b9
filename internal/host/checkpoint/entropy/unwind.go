package entropy

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"io"
	"slices"

	dwarf "github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// DWARF's numbers of the registers that locate a frame.
const framePointerRegister, stackPointerRegister = 6, 7

// nativeFrame is a call in progress.
type nativeFrame struct {
	// function is the address of the calling function, or 0 if its file has no unwinding table for it.
	function uint64
	// callee is the function that this frame has called, or 0 if it is unknown. After a tail call, it has no frame of its own.
	callee uint64
	// address is in the instruction that is running.
	address uint64
	mapping *procfs.ProcMap
}

// unwinder reads native stacks by the .eh_frame tables. A search for return addresses would also find stale ones.
type unwinder struct {
	pid      int
	mappings []*procfs.ProcMap
	tables   map[Span]dwarf.FrameDescriptionEntries // by executable mapping
}

// findCode returns nil for an address outside the executable mappings.
func (u *unwinder) findCode(address uint64) *procfs.ProcMap {
	if findCode(u.mappings, address) == nil {
		u.mappings = listMappings(u.pid)
	}
	return findCode(u.mappings, address)
}

// listFrames returns the frames of a stopped thread, innermost first, up to the first one whose file isInside rejects.
// isComplete is set if the last frame is that one.
func (u *unwinder) listFrames(memory io.ReaderAt, registers unix.PtraceRegs, isInside func(*procfs.ProcMap) bool) (frames []nativeFrame, isComplete bool) {
	const maxDepth = 256
	defer func() { _ = recover() }() // the parser may panic on a damaged table
	address, values := registers.Rip, map[uint64]uint64{stackPointerRegister: registers.Rsp, framePointerRegister: registers.Rbp}
	for range maxDepth {
		mapping := u.findCode(address)
		if mapping == nil {
			break
		} else if frames = append(frames, nativeFrame{address: address, callee: findCallee(memory, address+1), mapping: mapping}); !isInside(mapping) {
			return frames, true
		}
		entry, err := u.getTable(memory, mapping).FDEForPC(address)
		if err != nil {
			break
		}
		frames[len(frames)-1].function = entry.Begin()
		rules, err := entry.EstablishFrame(address)
		if err != nil || rules.CFA.Rule != dwarf.RuleCFA || values[rules.CFA.Reg] == 0 || rules.Regs[rules.RetAddrReg].Rule != dwarf.RuleOffset {
			break
		}
		base := values[rules.CFA.Reg] + uint64(rules.CFA.Offset)
		if saved := rules.Regs[framePointerRegister]; saved.Rule == dwarf.RuleOffset {
			values[framePointerRegister] = readWord(memory, base+uint64(saved.Offset))
		}
		// The byte before a return address belongs to the call.
		address, values[stackPointerRegister] = readWord(memory, base+uint64(rules.Regs[rules.RetAddrReg].Offset))-1, base
	}
	return frames, false
}

// findCallee decodes the call before returnAddress if it is direct, or through the global offset table or its stubs.
func findCallee(memory io.ReaderAt, returnAddress uint64) uint64 {
	const callBytes, stubBytes = 6, 16
	addDisplacement := func(end uint64, encoded []byte) uint64 {
		return end + uint64(int32(binary.LittleEndian.Uint32(encoded)))
	}
	call := readBytes(memory, returnAddress-callBytes, callBytes)
	target := addDisplacement(returnAddress, call[2:])
	if call[0] == 0xff && call[1] == 0x15 { // call [rip+displacement]
		return readWord(memory, target)
	} else if call[1] != 0xe8 {
		return 0
	}
	stub := bytes.TrimPrefix(bytes.TrimPrefix(readBytes(memory, target, stubBytes), []byte{0xf3, 0x0f, 0x1e, 0xfa}), []byte{0xf2}) // endbr64, bnd
	if displacement, isJump := bytes.CutPrefix(stub, []byte{0xff, 0x25}); isJump {                                                 // jmp [rip+displacement]
		return readWord(memory, addDisplacement(target+uint64(stubBytes-len(displacement)+4), displacement))
	}
	return target
}

func (u *unwinder) getTable(memory io.ReaderAt, mapping *procfs.ProcMap) dwarf.FrameDescriptionEntries {
	code := getSpan(mapping)
	if _, isKnown := u.tables[code]; !isKnown {
		u.tables[code] = nil // remains after a panic
		u.tables[code] = readUnwindingTable(memory, u.pid, mapping)
	}
	return u.tables[code]
}

// readUnwindingTable uses only segments, as readDynamicSymbols does.
func readUnwindingTable(memory io.ReaderAt, pid int, mapping *procfs.ProcMap) dwarf.FrameDescriptionEntries {
	const pointerOffset = 4 // of eh_frame_ptr in .eh_frame_hdr, which linkers encode as 4 bytes relative to itself
	file, err := elf.Open(getMappedPath(pid, mapping))
	if err != nil {
		return nil
	}
	defer file.Close()
	header := file.Progs[slices.IndexFunc(file.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_GNU_EH_FRAME })]
	pointerAddress := getLoadBias(file, mapping) + header.Vaddr + pointerOffset
	start := pointerAddress + uint64(int32(binary.LittleEndian.Uint32(readBytes(memory, pointerAddress, 4))))
	var content []byte
	for end := 0; end < maxTableBytes; {
		for len(content) < end+4 {
			content = append(content, readBytes(memory, start+uint64(len(content)), heapBlockBytes)...)
		}
		recordBytes := int(binary.LittleEndian.Uint32(content[end:]))
		if recordBytes == 0 {
			entries, _ := dwarf.Parse(content[:end], binary.LittleEndian, 0, 8, start) // an error leaves no entries
			return entries.Append(nil)                                                 // sorts them
		}
		end += 4 + recordBytes
	}
	return nil
}
