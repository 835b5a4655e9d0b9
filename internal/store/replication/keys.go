package replication

import (
	"encoding/binary"
	"slices"
)

// The first byte of a key. Integers are big-endian.
const (
	kindApplied    = 'a' // group -> wire.AppliedState
	kindDirectory  = 'd' // -> wire.StoreDirectory
	kindFloor      = 'e' // group -> wire.RecoveryPoll with only the term and index of replica.initialFloor
	kindFormat     = 'f' // -> the cluster version, in one byte
	kindHardState  = 'h' // group -> raftpb.HardState
	kindJoining    = 'j' // -> a random ID from a start with an empty disk until the store is active, then nothing
	kindIndex      = 'k' // group, generation, bucket prefix, tag, a unique suffix -> a part of an indexSegment
	kindLog        = 'l' // group, index -> term, entry type, data
	kindKeyCopy    = 'm' // group, generation, state machine key -> nothing
	kindStoreName  = 'n' // -> the name of this disk's store
	kindShutdown   = 'o' // -> wire.ShutdownRecord
	kindOwners     = 'p' // -> wire.StoreDirectory with only the names of the stores that may own a disk without a name
	kindRetention  = 'r' // -> wire.StoreReport with only result_retentions_ns
	kindRecord     = 's' // group, generation, state machine key -> value
	kindChain      = 'w' // number of the last synced write -> nothing
	kindKeyCopySum = 'x' // group, generation -> the checksum of the records to which the key copies belong
)

var (
	directoryKey = []byte{kindDirectory}
	joiningKey   = []byte{kindJoining}
	shutdownKey  = []byte{kindShutdown}
	retentionKey = []byte{kindRetention}
	formatKey    = []byte{kindFormat}
	ownersKey    = []byte{kindOwners}
	storeNameKey = []byte{kindStoreName}
)

func makeGroupKey(kind byte, groupID uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), kind), groupID)
}

func makeLogKey(groupID uint32, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeGroupKey(kindLog, groupID), index)
}

func makeRecordPrefix(groupID uint32, generation uint64) []byte {
	return makeGenerationPrefix(kindRecord, groupID, generation)
}

// generationKinds are the kinds whose keys start with a group and a generation.
var generationKinds = []byte{kindRecord, kindIndex, kindKeyCopy, kindKeyCopySum}

func makeGenerationPrefix(kind byte, groupID uint32, generation uint64) []byte {
	return binary.BigEndian.AppendUint64(makeGroupKey(kind, groupID), generation)
}

// replaceKind returns the key of another of the generationKinds that corresponds to key.
func replaceKind(key []byte, kind byte) []byte { return append([]byte{kind}, key[1:]...) }

// makePrefixEnd returns the lowest key above all keys that start with prefix.
func makePrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	end := slices.Clone(prefix)
	end[len(end)-1]++
	return end
}
