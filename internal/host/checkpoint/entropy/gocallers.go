package entropy

import (
	"encoding/binary"
	"io"
	"slices"
)

// ListCallers returns the names of the functions that call one of names directly. Other bytes can pass for a call.
func (p *GoProgram) ListCallers(memory io.ReaderAt, names ...string) (callers []string) {
	const callOpcode, callBytes = 0xe8, 5
	var targets []uint64
	for _, name := range names {
		targets = append(targets, p.FindFunction(name).Address)
	}
	if len(p.table.Funcs) == 0 {
		return nil
	}
	start := p.table.Funcs[0].Entry
	code := readBytes(memory, start+p.loadBias, int(min(p.table.Funcs[len(p.table.Funcs)-1].End-start, maxConstantBytes)))
	for offset := range len(code) - callBytes {
		address := start + uint64(offset)
		if code[offset] == callOpcode && slices.Contains(targets, address+p.loadBias+callBytes+uint64(int32(binary.LittleEndian.Uint32(code[offset+1:])))) {
			if function := p.table.PCToFunc(address); function != nil {
				callers = append(callers, function.Name)
			}
		}
	}
	return callers
}
