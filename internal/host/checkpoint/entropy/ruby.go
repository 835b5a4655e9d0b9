package entropy

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
)

// IsRubyInterpreter reports whether file is Ruby's executable or shared library.
func IsRubyInterpreter(file string) bool {
	return strings.HasPrefix(strings.TrimPrefix(path.Base(file), "lib"), "ruby")
}

// findRubyGenerators finds the seeded generators, the one behind Kernel#rand included, by their last two fields:
//
//	struct { VALUE seed; uint32_t state[624]; uint32_t *next; int left; }
//
// A freed generator looks the same, so none is ever written: one whose state differs between processes is a barrier.
func findRubyGenerators(process StoppedProcess, mappings []*procfs.ProcMap) (generators []seededGenerator) {
	const stateLength, stateBytes = 624, 4 * 624
	const maxZeroCount = 64          // a state has 10 zero bytes on average
	const minDistinctByteCount = 240 // a state lacks one of the 256 values with a probability of 1.5%
	const linkBytes = 32             // free overwrites these
	scanAnonymousWords(process, mappings, 2, func(address uint64, words []uint64) {
		// left exceeds the unread words by 1, or by 0 in the middle of a draw.
		unreadBytes, left := address-words[0], uint64(uint32(words[1]))
		if unreadBytes > stateBytes || unreadBytes%4 != 0 || left > stateLength || (left+stateLength-unreadBytes/4)%stateLength > 1 || len(generators) == maxValueCount {
			return
		}
		state := readBytes(process.Memory, address-stateBytes, stateBytes)
		if bytes.Count(state, []byte{0}) <= maxZeroCount && len(slices.Compact(slices.Sorted(slices.Values(state)))) >= minDistinctByteCount {
			generators = append(generators, seededGenerator{location: "Ruby's Random", fingerprint: computeFingerprint(state[linkBytes:])})
		}
	})
	return generators
}
