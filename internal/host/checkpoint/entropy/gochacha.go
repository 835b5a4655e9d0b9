package entropy

import (
	"encoding/binary"
	"math/rand/v2"
)

// findChaCha8s returns each math/rand/v2.ChaCha8, which no copy renews. It has this layout:
//
//	struct { buf [32]uint64; seed [32]byte; i, n, c uint32; readBuf [8]byte; readLen int }
//
// In the runtime's own generators, other fields that are not 0 follow c.
func findChaCha8s(process StoppedProcess) (generators []seededGenerator) {
	const bufferWords, seedBytes, blocksPerBuffer, maxCounter = 32, 32, 4, 12
	const indexesOffset = 8*bufferWords + seedBytes
	process.ScanWords(Span{Length: 1 << addressBitCount}, 4, func(address uint64, words []uint64) {
		length, counter, unreadCount := words[0]>>32, uint64(uint32(words[1])), words[3]
		if length != bufferWords && length != bufferWords-seedBytes/8 || counter > maxCounter || counter%blocksPerBuffer != 0 ||
			words[2] != 0 && unreadCount-1 >= 8 || len(generators) == maxCallSiteCount {
			return
		}
		state := readBytes(process.Memory, address-indexesOffset, indexesOffset+8)
		reference := rand.NewChaCha8([seedBytes]byte(state[8*bufferWords:]))
		for range counter / blocksPerBuffer * bufferWords {
			reference.Uint64()
		}
		if reference.Uint64() == binary.LittleEndian.Uint64(state) {
			generators = append(generators, seededGenerator{location: "math/rand/v2.NewChaCha8", fingerprint: computeFingerprint(state)})
		}
	})
	return generators
}
