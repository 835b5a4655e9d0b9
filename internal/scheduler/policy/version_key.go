package policy

import "encoding/binary"

// VersionKey abbreviates a manifest hash in reports and summaries. Those are hints: a collision
// costs a slower start, because the host checks the whole hash.
type VersionKey = uint64

// KeyOf returns the key of a manifest hash.
func KeyOf(manifest []byte) VersionKey {
	var prefix [8]byte
	copy(prefix[:], manifest)
	return binary.BigEndian.Uint64(prefix[:])
}
