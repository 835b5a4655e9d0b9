package entropy

import (
	"bytes"
	"encoding/binary"
	"io"
	"regexp"
	"strings"
)

// The ObjectID of the MongoDB drivers and rs/xid have package variables that identify the process. A
// stripped program has no symbols for them, but the package's initializer stores them right after the draw.
var (
	drawingFunction = regexp.MustCompile(`^(go\.mongodb\.org/mongo-driver/.*\.(processUniqueBytes|readRandomUint32)|github\.com/rs/xid\.randInt)$`)
	storeResult     = []byte{0x89, 0x05}       // MOV [RIP+displacement], EAX
	storeLength     = []byte{0x48, 0x89, 0x1d} // MOV [RIP+displacement], RBX
)

const (
	maxStoreDistance  = 32
	resultBytes       = 4
	xidMachineIDBytes = 3
)

// variable is a package variable of resultBytes, or the length field of xid's machine ID.
type variable struct {
	address       uint64
	isSliceLength bool
}

// findVariables returns those that receive the draw with this stack.
func findVariables(memory io.ReaderAt, frames []frame) (found []variable) {
	if len(frames) < 2 || !drawingFunction.MatchString(frames[0].function.Name) || !strings.HasSuffix(frames[1].function.Name, ".init") {
		return nil
	}
	start := frames[1].returnAddress
	code := readBytes(memory, start, maxStoreDistance)
	appendTarget := func(opcode []byte, isSliceLength bool) {
		if _, rest, _ := bytes.Cut(code, opcode); len(rest) >= 4 {
			nextInstruction := start + uint64(len(code)-len(rest)+4)
			found = append(found, variable{nextInstruction + uint64(int32(binary.LittleEndian.Uint32(rest))), isSliceLength})
		}
	}
	appendTarget(storeResult, false)
	// xid's counter has only 24 bits, and every sandbox has the same host name.
	if strings.Contains(frames[0].function.Name, "/xid.") {
		appendTarget(storeLength, true)
	}
	return found
}

func (v variable) locate(memory io.ReaderAt) []Span {
	switch {
	case !v.isSliceLength:
		return []Span{{v.address, resultBytes}}
	case readWord(memory, v.address) == xidMachineIDBytes:
		return []Span{{readWord(memory, v.address-8), xidMachineIDBytes}}
	}
	return nil
}
