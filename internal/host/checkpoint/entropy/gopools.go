package entropy

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"
)

const maxPoolBytes = 64 << 10

// pool is a buffer that google/uuid or a bufio.Reader has filled. Its first draw is a barrier, and its renewal
// keeps the later ones unique if that is accepted.
type pool struct {
	content []byte
	isBufio bool
}

func isUUIDPool(function string) bool { return function == "github.com/google/uuid.newRandomFromPool" }

func isBufioReader(function string) bool { return strings.HasPrefix(function, "bufio.(*Reader).") }

// locate returns nothing unless address still holds the pool, which the collector may have freed.
func (p pool) locate(memory io.ReaderAt, address uint64) []Span {
	if !bytes.Equal(readBytes(memory, address, len(p.content)), p.content) || p.isBufio && !p.hasBufioReader(memory, address) {
		return nil
	}
	return []Span{{address, uint64(len(p.content))}}
}

// hasBufioReader looks near address for a full reader whose buffer is the pool. A reader passes a large request
// through, and the caller's array must not change. Stacks have copies of that array's slice header, so every
// field has to fit.
func (p pool) hasBufioReader(memory io.ReaderAt, address uint64) bool {
	length := int64(len(p.content))
	header, _ := binary.Append(nil, binary.LittleEndian, []int64{int64(address), length, length}) // the type is valid
	_, heap := readSurroundings(memory, address)
	for isFound := true; isFound; {
		var reader struct {
			Source                      [2]uint64
			ReadPosition, WritePosition int64
			Err                         [2]uint64
			LastByte                    int64
		}
		_, heap, isFound = bytes.Cut(heap, header)
		if _, err := binary.Decode(heap, binary.LittleEndian, &reader); err == nil && reader.WritePosition == length && reader.Err == [2]uint64{} &&
			0 < reader.ReadPosition && reader.ReadPosition <= length && reader.LastByte == int64(p.content[reader.ReadPosition-1]) {
			return true
		}
	}
	return false
}
