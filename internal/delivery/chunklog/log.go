// Package chunklog keeps chunks in append-only segment files with an index in memory.
//
// A batch of writes costs one system call, and space is reclaimed a whole segment at a time. Every
// read is verified: against the chunk's hash, or after UseChecksums against a checksum of the bytes that matched it. Appended chunks are durable once Sync returns. Tags and
// removals are not stored: after Open every tag is zero, and a removed chunk is present again unless
// its segment was deleted.
package chunklog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
)

// Log is safe for concurrent use. The lock order is syncMu, writeMu, indexMu.
type Log struct {
	directory     string
	segmentSize   int64
	hasIndexFiles bool
	usesChecksums bool

	syncMu          sync.Mutex
	syncedSegmentID uint64 // newest segment whose directory entry is durable

	writeMu       sync.Mutex
	active        *segment // nil when the next append starts a segment
	activeHeaders []byte   // the content of active's index file, without the trailer
	lastSegmentID uint64
	closed        bool

	indexMu  sync.Mutex
	index    map[chunk.Hash]location
	segments []*segment // oldest first
	size     int64
}

// location holds no pointer, so that the garbage collector skips an index of millions of chunks.
type location struct {
	segmentID uint64
	offset    int64
	length    uint32
	tag       uint32
	// checksum is zero unless the log uses checksums and this process has appended the chunk.
	checksum uint32
}

// Record describes a chunk in the log. Tag is a value that the caller keeps with it.
type Record struct {
	Hash chunk.Hash
	Tag  uint32
	// SizeBytes is set by ListRecords.
	SizeBytes int64
}

// SegmentInfo describes a segment. LiveBytes excludes removed and superseded records.
type SegmentInfo struct {
	ID        uint64
	SizeBytes int64
	LiveBytes int64
	// HasIOError means that an I/O error hides chunks, which may be readable after the next Open.
	HasIOError bool
}

// HasSegments reports whether a log in directory has any file of chunks.
func HasSegments(directory string) bool {
	entries, _ := os.ReadDir(directory) // Open reports a directory that cannot be read.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasSuffix(entry.Name(), segmentSuffix) })
}

// Open indexes the segments in directory, which it creates if necessary. A new segment is started
// when the current one would exceed segmentSize bytes.
func Open(directory string, segmentSize int64) (*Log, error) {
	return open(directory, segmentSize, false)
}

// OpenIndexed is Open for a large log. It keeps an index file beside each full segment, so that opening
// the log again does not read the segments. SizeBytes excludes those files.
func OpenIndexed(directory string, segmentSize int64) (*Log, error) {
	return open(directory, segmentSize, true)
}

func open(directory string, segmentSize int64, hasIndexFiles bool) (*Log, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("open chunk log: %w", err)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("open chunk log: %w", err)
	}
	log := &Log{directory: directory, segmentSize: segmentSize, hasIndexFiles: hasIndexFiles, index: map[chunk.Hash]location{}}
	for _, entry := range entries {
		name, isSegment := strings.CutSuffix(entry.Name(), segmentSuffix)
		id, err := strconv.ParseUint(name, 16, 64)
		if !isSegment || err != nil {
			continue
		}
		if err := log.loadSegment(id); err != nil {
			return nil, errors.Join(fmt.Errorf("open chunk log %s: %w", directory, err), log.Close())
		}
	}
	return log, nil
}

// UseChecksums makes reads of the chunks that this process appends verify a CRC-32C, which takes a twentieth of the
// time of SHA-256. It stays in memory, so it also detects a misplaced or stale record. It must precede any other call.
func (l *Log) UseChecksums() { l.usesChecksums = true }

// openSegment requires writeMu.
func (l *Log) openSegment(id uint64) (*segment, error) {
	path := filepath.Join(l.directory, fmt.Sprintf("%016x%s", id, segmentSuffix))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	opened := &segment{id: id, file: file, descriptor: int(file.Fd())}
	l.lastSegmentID = id
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	l.segments = append(l.segments, opened)
	return opened, nil
}

func (l *Log) loadSegment(id uint64) error {
	loaded, err := l.openSegment(id)
	if err != nil {
		return err
	}
	return l.indexSegment(loaded, loaded.file)
}

// indexSegment adds the records of a segment's file to the index. Only an indexed log searches behind a damaged header.
func (l *Log) indexSegment(loaded *segment, file segmentFile) (err error) {
	scan := scanRecords
	if l.hasIndexFiles {
		scan = scanIndexedRecords
		// After a failed write-back, the kernel keeps pages that the disk lacks, and tells only the process of that time.
		_ = unix.Fadvise(loaded.descriptor, 0, 0, unix.FADV_DONTNEED)
	}
	var last location
	visit := func(hash chunk.Hash, offset int64, length uint32) error {
		position := location{segmentID: loaded.id, offset: offset, length: length}
		last = position
		if _, isDuplicate := l.index[hash]; isDuplicate {
			// A copy that a power loss damaged must not supersede its durable original.
			if _, err := loaded.read(nil, hash, position); err != nil {
				return nil
			}
		}
		l.insertLocked(hash, position)
		return nil
	}
	loaded.size, err = scan(file, visit)
	if l.hasIndexFiles && last.offset+int64(last.length) < loaded.size {
		// The damage may be in the last record's length, so the search begins with its content.
		err = errors.Join(err, resyncRecords(file, last.offset, loaded.size, visit))
	}
	l.size, loaded.writtenBackSize = l.size+loaded.size, loaded.size
	if isUnreadable(err) {
		loaded.hasIOError.Store(true)
		return nil
	}
	return err
}

func (l *Log) insertLocked(hash chunk.Hash, position location) {
	l.removeLocked(hash)
	l.index[hash] = position
	target := l.getSegmentLocked(position.segmentID)
	target.liveBytes += RecordOverhead + int64(position.length)
	target.hashes = append(target.hashes, hash)
}

func (l *Log) removeLocked(hash chunk.Hash) {
	if position, found := l.index[hash]; found {
		l.getSegmentLocked(position.segmentID).liveBytes -= RecordOverhead + int64(position.length)
		delete(l.index, hash)
	}
}

// Read returns a chunk's verified bytes or chunk.ErrNotFound. A chunk that cannot be read or does not
// match its hash is removed, and the error wraps chunk.ErrCorrupt.
func (l *Log) Read(hash chunk.Hash) ([]byte, error) { return l.ReadInto(nil, hash) }

// ReadInto is Read, and uses the capacity of buffer if the chunk fits.
func (l *Log) ReadInto(buffer []byte, hash chunk.Hash) ([]byte, error) {
	for {
		l.indexMu.Lock()
		position, found := l.index[hash]
		source := l.getSegmentLocked(position.segmentID)
		l.indexMu.Unlock()
		if !found {
			return nil, chunk.ErrNotFound
		}
		stored, err := source.read(buffer, hash, position)
		if err != nil && l.hasIndexFiles {
			l.sealDamagedSegment(source)
		}
		if err == nil || l.removeAt(hash, position) {
			return stored, err
		}
		// The segment was deleted during the read, and the chunk may have moved.
	}
}

func (l *Log) removeAt(hash chunk.Hash, position location) bool {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	current := l.index[hash]
	if current.segmentID != position.segmentID || current.offset != position.offset {
		return false
	}
	l.removeLocked(hash)
	return true
}

// StartRead has the kernel begin to read a chunk, if it is present, so that the disk can work on several at once.
func (l *Log) StartRead(hash chunk.Hash) {
	l.indexMu.Lock()
	position, found := l.index[hash]
	source := l.getSegmentLocked(position.segmentID)
	l.indexMu.Unlock()
	if found { // This is a hint, so it does no harm if the segment has been deleted meanwhile.
		_ = unix.Fadvise(source.descriptor, position.offset, int64(position.length), unix.FADV_WILLNEED)
	}
}

// Has reports whether the index lists a chunk, without verifying it.
func (l *Log) Has(hash chunk.Hash) bool {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	_, found := l.index[hash]
	return found
}

// UpdateTag replaces a chunk's tag by the result of update, and returns the size of its record if it is present.
func (l *Log) UpdateTag(hash chunk.Hash, update func(tag uint32) uint32) (recordBytes int64, found bool) {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	position, found := l.index[hash]
	if found {
		position.tag = update(position.tag)
		l.index[hash] = position
	}
	return RecordOverhead + int64(position.length), found
}

// Remove takes a chunk out of the index. Its space is reclaimed with its segment.
func (l *Log) Remove(hash chunk.Hash) {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	l.removeLocked(hash)
}

// SizeBytes returns the total size of the segment files.
func (l *Log) SizeBytes() int64 {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	return l.size
}

// ListSegments returns the segments, oldest first.
func (l *Log) ListSegments() []SegmentInfo {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	infos := make([]SegmentInfo, len(l.segments))
	for index, listed := range l.segments {
		infos[index] = SegmentInfo{ID: listed.id, SizeBytes: listed.size, LiveBytes: listed.liveBytes, HasIOError: listed.hasIOError.Load()}
	}
	return infos
}

// ListRecords returns the chunks whose current copy is in a segment.
func (l *Log) ListRecords(segmentID uint64) []Record {
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	listed := l.getSegmentLocked(segmentID)
	if listed == nil {
		return nil
	}
	records := make([]Record, 0, len(listed.hashes))
	for _, hash := range listed.hashes {
		if position := l.index[hash]; position.segmentID == segmentID {
			records = append(records, Record{Hash: hash, Tag: position.tag, SizeBytes: RecordOverhead + int64(position.length)})
		}
	}
	return records
}

// getSegmentLocked returns nil for a segment that has been deleted.
func (l *Log) getSegmentLocked(segmentID uint64) *segment {
	index, found := slices.BinarySearchFunc(l.segments, segmentID, func(candidate *segment, id uint64) int { return cmp.Compare(candidate.id, id) })
	if !found {
		return nil
	}
	return l.segments[index]
}

// SealSegment ensures that no later append goes to a segment.
func (l *Log) SealSegment(segmentID uint64) {
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	if l.active != nil && l.active.id == segmentID {
		l.sealActiveSegment(os.WriteFile)
	}
}

// DeleteSegment deletes a segment's file and removes its chunks.
func (l *Log) DeleteSegment(segmentID uint64) error {
	l.syncMu.Lock()
	defer l.syncMu.Unlock()
	l.SealSegment(segmentID)

	l.indexMu.Lock()
	deleted := l.getSegmentLocked(segmentID)
	if deleted == nil {
		l.indexMu.Unlock()
		return nil
	}
	l.removeTailLocked(deleted, 0)
	l.segments = slices.DeleteFunc(l.segments, func(candidate *segment) bool { return candidate == deleted })
	l.size -= deleted.size
	l.indexMu.Unlock()

	if err := errors.Join(deleted.file.Close(), os.RemoveAll(getIndexPath(deleted.file)), os.Remove(deleted.file.Name())); err != nil {
		return fmt.Errorf("delete segment: %w", err)
	}
	return nil
}

// removeTailLocked removes the chunks that lie at or after offset in a segment.
func (l *Log) removeTailLocked(from *segment, offset int64) {
	for _, hash := range from.hashes {
		if position := l.index[hash]; position.segmentID == from.id && position.offset >= offset {
			l.removeLocked(hash)
		}
	}
}

// Close closes the files without syncing them.
func (l *Log) Close() error {
	l.syncMu.Lock()
	defer l.syncMu.Unlock()
	l.writeMu.Lock()
	defer l.writeMu.Unlock()
	l.indexMu.Lock()
	defer l.indexMu.Unlock()
	var err error
	for _, closing := range l.segments {
		err = errors.Join(err, closing.file.Close())
	}
	clear(l.index)
	l.segments, l.active, l.size, l.closed = nil, nil, 0, true
	return err
}
