package entropy

import (
	"bytes"
	"encoding/binary"
	"io"
	"regexp"
	"strings"
)

// maxConstructorDistance is the length of the code between a draw and the generator that it seeds, in bytes.
const maxConstructorDistance = 256

var (
	// keyGenerator matches the standard library's functions that consume what they draw.
	keyGenerator = regexp.MustCompile(`^crypto/(rand\.(Int|Prime)$|(rsa|dsa|tls|mlkem|internal/fips140/(rsa|mlkem))\.)`)
	// inlinedGenerator matches the files of the generators whose seeding passes no breakpoint.
	inlinedGenerator = regexp.MustCompile(`(^|/)math/rand/v2/(pcg|chacha8)\.go$`)
)

// pool is a buffer that google/uuid or a bufio.Reader has filled.
type pool struct {
	content []byte
	isBufio bool
	// drawIndexes select the elements of goObserver.draws that its renewal covers.
	drawIndexes []int
}

func isUUIDPool(function string) bool { return function == "github.com/google/uuid.newRandomFromPool" }

func isBufioReader(function string) bool { return strings.HasPrefix(function, "bufio.(*Reader).") }

// locate returns nothing unless address still holds the pool, which the collector may have freed.
func (p pool) locate(memory io.ReaderAt, address uint64) []Span {
	span := Span{address, uint64(len(p.content))}
	if !bytes.Equal(readBytes(memory, address, len(p.content)), p.content) || p.isBufio && !hasBufioReader(memory, span) {
		return nil
	}
	return []Span{span}
}

// hasBufioReader looks for the full reader near buffer. A reader passes a large request through, and the
// caller's array must not change.
func hasBufioReader(memory io.ReaderAt, buffer Span) bool {
	const writePositionOffset = 48
	header, _ := binary.Append(nil, binary.LittleEndian, []uint64{buffer.Address, buffer.Length, buffer.Length}) // the type is valid
	heap := readBytes(memory, buffer.Address&^(searchRangeBytes-1), 2*searchRangeBytes)
	for isFound := true; isFound; {
		if _, heap, isFound = bytes.Cut(heap, header); readWord(bytes.NewReader(heap), uint64(writePositionOffset-len(header))) == buffer.Length {
			return true
		}
	}
	return false
}

// seedsGenerator reports whether the code after call creates a generator of math/rand/v2. Its constructors
// are inlined, so only the line table shows them.
func (p *program) seedsGenerator(call frame) bool {
	start := call.returnAddress - p.loadBias
	for address := start; address < min(start+maxConstructorDistance, call.function.End); address += 2 {
		if file, _, _ := p.table.PCToLine(address); inlinedGenerator.MatchString(file) {
			return true
		}
	}
	return false
}
