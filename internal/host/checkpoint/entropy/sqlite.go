package entropy

import (
	"bytes"
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
)

// The generator of SQLite 3.40 and later is a static variable with this layout:
//
//	struct { char constant[16], key[32]; uint32_t counter; char nonce[12], output[64]; uint8_t left; }
const (
	sqliteKeyOffset, sqliteCounterOffset, sqliteNonceOffset, sqliteOutputOffset, sqliteStateBytes = 16, 48, 52, 64, 128
	// maxStaticDataBytes bounds the search in the anonymous memory after a file's data, which may be a whole heap.
	maxStaticDataBytes = 16 << 20
)

var chachaFirstWord = binary.LittleEndian.Uint64([]byte("expand 3"))

// findSQLiteGenerators returns the key and the unread output of the generator in each copy of the library.
func findSQLiteGenerators(process StoppedProcess, pid int) (renewed []Span) {
	mappings, isProgram := listMappings(pid), map[uint64]bool{} // by inode
	for index, mapping := range mappings {
		isProgram[mapping.Inode] = isProgram[mapping.Inode] || mapping.Perms.Execute
		if mapping.Inode == 0 || !isProgram[mapping.Inode] || !mapping.Perms.Write || !mapping.Perms.Private {
			continue
		}
		data := getSpan(mapping)
		if next := mappings[min(index+1, len(mappings)-1)]; next.Inode == 0 && next.StartAddr == mapping.EndAddr {
			data.Length += min(getSpan(next).Length, maxStaticDataBytes)
		}
		process.ScanWords(data, 1, func(address uint64, words []uint64) {
			if words[0] == chachaFirstWord && isSQLiteGenerator(readBytes(process.Memory, address, sqliteStateBytes)) &&
				containsText(pid, mapping, "SQLite format 3") {
				renewed = append(renewed, Span{address + sqliteKeyOffset, chacha20.KeySize}, Span{address + sqliteOutputOffset, sqliteStateBytes - sqliteOutputOffset})
			}
		})
	}
	return renewed
}

// isSQLiteGenerator reports whether the output in state is the ChaCha20 block of its key, counter and nonce.
func isSQLiteGenerator(state []byte) bool {
	cipher, _ := chacha20.NewUnauthenticatedCipher(state[sqliteKeyOffset:sqliteCounterOffset], state[sqliteNonceOffset:sqliteOutputOffset]) // the lengths are valid
	cipher.SetCounter(binary.LittleEndian.Uint32(state[sqliteCounterOffset:]))
	block := make([]byte, sqliteStateBytes-sqliteOutputOffset)
	cipher.XORKeyStream(block, block)
	return bytes.Equal(block, state[sqliteOutputOffset:])
}
