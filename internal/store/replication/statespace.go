package replication

import (
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/kv"
	"github.com/burst-runtime/burst/internal/wire"
)

// A fetched state lies beside the one that it replaces. It must fit into the room of space.go, together with the others that
// are arriving. Only a state that is smaller than its predecessor may go beyond that, because it is how a store that has
// fallen behind gets rid of expired results.
const (
	// A state is smaller if it saves 1/minShrinkDivisor, which bounds the transfers to a store that stays short of space.
	minShrinkDivisor = 16
	// A smaller state of up to 1/smallStateDivisor of the margin needs no room.
	smallStateDivisor = 32
	// spaceRetryTicks separates the tries to fetch a state that does not fit.
	spaceRetryTicks = 50
)

var errNoSpace = status.Error(codes.ResourceExhausted, "the receiving store has no room for the state")

// estimateStateBytes returns the size of a group's state in the tables, with its payloads.
func (e *engine) estimateStateBytes(groupID uint32) int64 {
	return e.estimateTableBytes(groupID) + e.replicas[groupID].payloads.stateSize.Load().GetPayloadBytes()
}

func (e *engine) estimateTableBytes(groupID uint32) (totalBytes int64) {
	generation := e.replicas[groupID].applier.state.Load().Generation
	for _, kind := range []byte{kindRecord, kindKeyCopy} {
		prefix := makeGenerationPrefix(kind, groupID, generation)
		byteCount, err := e.db.EstimateDiskUsage(prefix, makePrefixEnd(prefix))
		mustSucceed(err)
		totalBytes += int64(byteCount)
	}
	return totalBytes
}

func countStateBytes(size *wire.StateSize) int64 {
	return size.GetTableBytes() + size.GetPayloadBytes()
}

// countSharedBytes estimates the payloads that two states of a group both keep. A bucket grows until it is deleted, so the
// larger of its two versions contains the other. Payloads outside the buckets come and go, and do not count.
func countSharedBytes(a, b *wire.StateSize) (sharedBytes int64) {
	for bucketID, byteCount := range a.GetBucketPayloadBytes() {
		sharedBytes += min(byteCount, b.GetBucketPayloadBytes()[bucketID])
	}
	return sharedBytes
}

// stateAdmission accounts for one transfer. The goroutine that fetches calls its methods.
type stateAdmission struct {
	engine  *engine
	groupID uint32
	// sharedBytes is the size of the state's payloads whose files this store has. The other sizes exclude it.
	sharedBytes int64
	// smallerBytes is the size up to which the state is smaller than the replica's own.
	smallerBytes int64
	// reservedBytes, the part of the estimate that has not arrived, and receivedBytes belong to the event loop.
	reservedBytes, receivedBytes int64
	// isSmall is set for a state that needs no room.
	isSmall bool
}

// newStateAdmission takes the size that the sender has reported, or nil.
func (e *engine) newStateAdmission(groupID uint32, senderSize *wire.StateSize) *stateAdmission {
	ownBytes, sharedBytes := e.estimateStateBytes(groupID), countSharedBytes(e.replicas[groupID].payloads.stateSize.Load(), senderSize)
	return &stateAdmission{engine: e, groupID: groupID, sharedBytes: sharedBytes, smallerBytes: ownBytes - ownBytes/minShrinkDivisor - sharedBytes}
}

// callWithDisk runs function on the event loop, if the disk has a size.
func (a *stateAdmission) callWithDisk(function func(*diskSpace, *wire.StoreSpace) error) error {
	e := a.engine
	if e.publishedSpace.Load() == nil {
		return nil
	}
	return e.call(func() error { return function(&e.disk, e.disk.measured) })
}

// countMaxBytes returns the size of the largest state that fits. A byte may take two, with its compaction.
func (a *stateAdmission) countMaxBytes(d *diskSpace, space *wire.StoreSpace) int64 {
	roomBytes := a.engine.replicas[a.groupID].countRoomBytes()
	tableBytes := d.tableBytes + d.reservedBytes
	fittingBytes := max(0, roomBytes-min(roomBytes/2, countCompactionBytes(tableBytes+roomBytes)-countCompactionBytes(tableBytes)))
	return max(fittingBytes, min(a.smallerBytes, max(space.MarginBytes/smallStateDivisor, (d.countRoomBytes()+space.MarginBytes/4)/2)))
}

// getMaxBytes returns the limit that lets the sender refuse before it sends anything.
func (a *stateAdmission) getMaxBytes() int64 {
	limits := make(chan int64, 2)
	_ = a.callWithDisk(func(d *diskSpace, space *wire.StoreSpace) error { // The transfer fails too.
		limits <- a.sharedBytes + a.countMaxBytes(d, space)
		return nil
	})
	limits <- math.MaxInt64
	return <-limits
}

// reserve takes the room for the sender's estimate. The caller calls release afterwards.
func (a *stateAdmission) reserve(stateBytes int64) error {
	byteCount := max(0, stateBytes-a.sharedBytes)
	return a.callWithDisk(func(d *diskSpace, space *wire.StoreSpace) error {
		if byteCount > a.countMaxBytes(d, space) {
			return errNoSpace
		}
		a.reservedBytes, a.isSmall = byteCount, byteCount < min(a.smallerBytes, space.MarginBytes/smallStateDivisor)
		d.reservedBytes += byteCount
		return nil
	})
}

// countNewBytes returns the size of whole records without the payloads that have a file here, which their import does not write.
func (a *stateAdmission) countNewBytes(records []byte) int64 {
	byteCount := len(records)
	for key, value, rest, isWhole := cutRecord(records); isWhole; key, value, rest, isWhole = cutRecord(rest) {
		if named, isPayload := kv.ParsePayloadKey(key); isPayload && a.engine.replicas[a.groupID].payloads.files.HasFile(named) {
			byteCount -= len(value)
		}
	}
	return int64(byteCount)
}

// admitPart ends a transfer that exceeds its estimate by more than fits. An estimate lacks what is in the sender's memtables.
func (a *stateAdmission) admitPart(records []byte) error {
	byteCount := a.countNewBytes(records)
	return a.callWithDisk(func(d *diskSpace, space *wire.StoreSpace) error {
		reservedBytes := min(byteCount, a.reservedBytes)
		a.reservedBytes, d.reservedBytes = a.reservedBytes-reservedBytes, d.reservedBytes-reservedBytes
		a.receivedBytes += byteCount
		d.admittedBytes[0] += 2 * byteCount
		isSmall := a.isSmall && a.receivedBytes <= 2*space.MarginBytes/smallStateDivisor
		if reservedBytes < byteCount && !isSmall && d.countRoomBytes() < -space.MarginBytes/4 && a.engine.replicas[a.groupID].countRoomBytes() < 0 {
			return errNoSpace
		}
		return nil
	})
}

func (a *stateAdmission) release() {
	_ = a.callWithDisk(func(d *diskSpace, _ *wire.StoreSpace) error { // The account ends with the store.
		d.reservedBytes -= a.reservedBytes
		return nil
	})
}
