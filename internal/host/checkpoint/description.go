// Package checkpoint saves a stopped process to files, and builds the stub
// program that turns another process into a copy of it.
//
// A checkpoint is DescriptionFile plus sparse data files. Pages that the process
// never touched, pages of zeros and unmodified pages of mapped files are not
// stored. A copy maps the data files privately, so it reads pages on demand and
// shares them with other copies until it writes to them. A checkpoint depends
// on neither the CPU model nor the kernel version that produced it.
package checkpoint

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/barrier"
	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// DescriptionFile holds the Process, as JSON.
const DescriptionFile = "process.json"

// LargeFileDirectory holds the large files of /tmp, which a copy reads on demand if they are read-only.
const LargeFileDirectory = "tmp"

// DataFileSuffix ends the name of every data file.
const DataFileSuffix = ".burst-data"

const (
	// formatVersion 2 added a new process ID for each copy, elapsed time and more kernel state.
	formatVersion = 2

	// MaxDataFiles bounds Process.DataFileCount. Mappings are spread over
	// several files because mmap and exit take a lock of the mapped inode.
	MaxDataFiles = 8
	// MaxDescriptors bounds descriptor numbers.
	MaxDescriptors = 1024

	maxTimerID = 4096
	maxSignal  = 64
)

// UnsupportedError reports process state that a copy could not have.
type UnsupportedError struct{ State string }

func (e *UnsupportedError) Error() string { return "cannot snapshot " + e.State }

func newUnsupportedError(format string, args ...any) error {
	return &UnsupportedError{fmt.Sprintf(format, args...)}
}

// Process describes a checkpointed process. Paths are inside its root.
type Process struct {
	Version  int
	Metadata json.RawMessage // belongs to the caller of Capture

	Executable       string
	WorkingDirectory string
	Umask            uint64
	Limits           Limits
	Settings         []Setting `json:",omitempty"`
	CapturedAt       time.Time // when the wall clock agreed with Clocks
	Clocks           Clocks
	StoppedTime      time.Duration `json:",omitempty"` // from the stop of the threads until Clocks
	Threads          []Thread      // the main thread first
	SignalActions    map[int]SignalAction
	PendingSignals   uint64                 // those that are not in SignalQueue
	SignalQueue      []SignalInfo           `json:",omitempty"`
	Zombies          []Zombie               `json:",omitempty"`
	IntervalTimers   map[int]unix.Itimerval `json:",omitempty"`
	Timers           []Timer                `json:",omitempty"`

	DataFileCount int
	Layout        Layout
	AuxVector     []byte
	Mappings      []Mapping
	GuardPages    []Range `json:",omitempty"`
	Stack         Extent  // copied eagerly; Position is its address
	// EmulatedAnonymous is the anonymous memory that a copy maps from data
	// files, in ascending order. madvise and mremap treat such memory wrongly.
	EmulatedAnonymous []Range
	// RandomSeeds is memory that each copy fills with new random bytes.
	RandomSeeds []Range `json:",omitempty"`
	// SeedCopies follow that. A host that does not know them leaves the generators independent.
	SeedCopies []SeedCopy `json:",omitempty"`
	// ProcessIDFields are the addresses of pid_t variables that each copy sets to its own ID.
	ProcessIDFields []uint64 `json:",omitempty"`
	// FileIDFields are the variables that each copy sets to the numbers of its own files.
	FileIDFields []FileIDField `json:",omitempty"`
	patches      []wordPatch   // not stored; see retrofit.go
	// RecordsEntryTime is set if ReadEntryTime applies to a copy.
	RecordsEntryTime bool `json:",omitempty"`
	// HandlerGates are the functions of which a copy must pass one to call its handler, if they are known. They are not stored.
	HandlerGates []uint64 `json:"-"`

	Files          []File
	TemporaryFiles []TemporaryFile `json:",omitempty"`
	// Report has what the capture has found that copies cannot share. It is not stored.
	Report barrier.Report `json:"-"`
	// Fingerprints describe seeded generators, which only a second initialization can judge. They are not stored.
	Fingerprints []string `json:"-"`
	// Connections are not stored.
	Connections []Connection `json:"-"`
}

// Clocks are the readings of the clocks that a time namespace offsets.
type Clocks struct{ Monotonic, BootTime time.Duration }

// Thread is the state of one thread.
type Thread struct {
	ID              int // inside the PID namespace
	Name            string
	Registers       unix.PtraceRegs
	FloatingPoint   []byte         // the legacy XSAVE region
	VectorState     map[int][]byte `json:",omitempty"` // XSAVE components in use, by number
	SignalMask      uint64
	PendingSignals  uint64       // those that are not in SignalQueue
	SignalQueue     []SignalInfo `json:",omitempty"`
	Timeout         *Timeout     `json:",omitempty"`
	Settings        []Setting    `json:",omitempty"`
	SignalStack     [3]uint64    // stack_t
	ClearTIDAddress uint64
	RobustList      Range
	Rseq            Range
	RseqSignature   uint64
}

// SignalAction is the kernel's struct sigaction.
type SignalAction struct{ Handler, Flags, Restorer, Mask uint64 }

// Timer is a POSIX timer.
type Timer struct {
	ID, Clock                int
	Signal, Notify, ThreadID int32
	SignalValue              uint64
	Setting                  unix.ItimerSpec
}

// Layout holds the addresses of struct prctl_mm_map, in order.
type Layout struct {
	CodeStart, CodeEnd, DataStart, DataEnd, HeapStart, HeapEnd, StackStart uint64
	ArgumentsStart, ArgumentsEnd, EnvironmentStart, EnvironmentEnd         uint64
}

// Range is a half-open range of addresses or offsets.
type Range struct{ Start, End uint64 }

// Length returns the size of the range in bytes.
func (r Range) Length() uint64 { return r.End - r.Start }

// Intersect returns the common part of two ranges, and whether there is one.
func (r Range) Intersect(other Range) (Range, bool) {
	common := Range{max(r.Start, other.Start), min(r.End, other.End)}
	return common, common.Start < common.End
}

// Mapping is one mmap call. Without Path or DataFile it is anonymous.
type Mapping struct {
	Range
	Protection uint64
	Flags      uint64 // MAP_PRIVATE or MAP_SHARED, and MAP_GROWSDOWN
	Path       string `json:",omitempty"`
	DataFile   int    `json:",omitempty"` // from 1
	Offset     uint64 `json:",omitempty"`
	Advice     uint64 `json:",omitempty"` // MADV_WIPEONFORK or MADV_DONTFORK
	// IsNeverWritable marks a shared mapping of a file that was opened for reading only.
	IsNeverWritable bool `json:",omitempty"`
}

// Extent is Length bytes at Offset of the first data file that belong at Position.
type Extent struct{ Position, Length, Offset uint64 }

// FileKind selects how a File is created again.
type FileKind string

// The kinds of open file.
const (
	KindPath       FileKind = "path"
	KindPipe       FileKind = "pipe"
	KindSocketPair FileKind = "socketpair" // also a dead connection, which has one end
	KindSocket     FileKind = "socket"     // unconnected or listening
	KindEventFD    FileKind = "eventfd"
	KindTimerFD    FileKind = "timerfd"
	KindSignalFD   FileKind = "signalfd"
	KindEpoll      FileKind = "epoll"
	KindLog        FileKind = "log"
	KindRuntimeAPI FileKind = "runtime-api"
)

// File is an open file description, or the two ends of a pipe or socket pair.
type File struct {
	Kind FileKind
	Ends []End // for a pipe, the read end first

	Path        string           `json:",omitempty"`
	IsExhausted bool             `json:",omitempty"` // a directory that has been read to its end
	Locks       []Lock           `json:",omitempty"`
	Value       uint64           `json:",omitempty"` // offset, pipe size, socket type, counter, clock or signal set
	Options     uint64           `json:",omitempty"` // EFD_SEMAPHORE
	Timer       *unix.ItimerSpec `json:",omitempty"`
	Socket      *Socket          `json:",omitempty"`
	Watches     []Watch          `json:",omitempty"`
}

// End is an open file description. It is closed if it has no descriptors.
type End struct {
	Flags       uint64       `json:",omitempty"`
	Descriptors []Descriptor `json:",omitempty"`
	Unread      [][]byte     `json:",omitempty"`
	// Settings take the descriptor as their first argument.
	Settings []Setting `json:",omitempty"`
}

// Descriptor is an entry of the descriptor table.
type Descriptor struct {
	Number      uint64
	CloseOnExec bool `json:",omitempty"`
}

// Lock is an advisory file lock.
type Lock struct {
	Command       uint64 // F_SETLK, F_OFD_SETLK, or 0 for flock
	IsExclusive   bool
	Start, Length int64
}

// Socket is a socket without a connection.
type Socket struct {
	Domain, Type, Protocol uint64
	Options                []SocketOption `json:",omitempty"` // only in format 1
	Address                []byte         `json:",omitempty"` // struct sockaddr, if bound
	PeerAddress            []byte         `json:",omitempty"` // of a connected UDP socket
	IsListening            bool
}

// SocketOption is an integer option.
type SocketOption struct{ Level, Name, Value int }

// Watch is a member of an epoll set.
type Watch struct {
	Descriptor uint64
	Events     uint32
	Data       uint64
}

// TemporaryFile is an entry of /tmp, or an object without a name that a copy
// creates there and unlinks.
type TemporaryFile struct {
	Path       string
	Mode       uint32 // st_mode, or 0 for a hard link to Target
	Target     string `json:",omitempty"`
	ModifiedAt unix.Timespec
	Size       uint64   `json:",omitempty"`
	Extents    []Extent `json:",omitempty"`
	// LargeFile, instead of Extents, names a file of LargeFileDirectory.
	LargeFile string `json:",omitempty"`
	// IsDense is set if LargeFile is known to have few holes. That of an earlier release may be larger than /tmp.
	IsDense    bool        `json:",omitempty"`
	IsUnlinked bool        `json:",omitempty"`
	MemoryFile *MemoryFile `json:",omitempty"`
}

// MemoryFile is a memfd that has or accepts seals, which a file of /tmp does not.
type MemoryFile struct {
	Name  string
	Seals uint64
}

// DataFileName returns the name of a data file. number starts at 1.
func DataFileName(number int) string { return fmt.Sprintf("memory-%d%s", number, DataFileSuffix) }

// Parse decodes and validates the contents of DescriptionFile.
func Parse(encoded []byte) (*Process, error) {
	var process Process
	err := json.Unmarshal(encoded, &process)
	if err == nil {
		err = process.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", DescriptionFile, err)
	}
	return &process, nil
}

// validate checks what AppendRestore relies on. The kernel checks the rest.
func (p *Process) validate() error {
	switch {
	case p.Version < 1 || p.Version > formatVersion:
		return fmt.Errorf("format version is %d, expected 1 to %d", p.Version, formatVersion)
	case len(p.Threads) == 0:
		return fmt.Errorf("process has no thread")
	case p.DataFileCount < 1 || p.DataFileCount > MaxDataFiles:
		return fmt.Errorf("data file count %d is outside 1 to %d", p.DataFileCount, MaxDataFiles)
	}
	for _, mapping := range p.Mappings {
		if mapping.Start < stub.EndAddress || mapping.End <= mapping.Start || mapping.DataFile < 0 || mapping.DataFile > p.DataFileCount {
			return fmt.Errorf("mapping %#x-%#x of data file %d is invalid", mapping.Start, mapping.End, mapping.DataFile)
		}
	}
	for _, thread := range p.Threads {
		if t := thread.Timeout; t != nil && (t.ArgumentIndex < 0 || t.ArgumentIndex > maxTimeoutArgumentIndex || t.Unit <= 0 || t.Unit > time.Millisecond) {
			return fmt.Errorf("the timeout of thread %d has argument index %d and unit %s", thread.ID, t.ArgumentIndex, t.Unit)
		}
	}
	for _, timer := range p.Timers {
		if timer.ID < 0 || timer.ID > maxTimerID {
			return fmt.Errorf("timer ID %d is outside 0 to %d", timer.ID, maxTimerID)
		}
	}
	for _, file := range p.Files {
		if err := file.validate(); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) validate() error {
	expectedEndCount := 1
	switch f.Kind {
	case KindPipe, KindSocketPair:
		expectedEndCount = 2
	case KindSocket, KindTimerFD:
		if (f.Kind == KindSocket && f.Socket == nil) || (f.Kind == KindTimerFD && f.Timer == nil) {
			return fmt.Errorf("file of kind %q lacks its state", f.Kind)
		}
	case KindPath, KindEventFD, KindSignalFD, KindEpoll, KindLog, KindRuntimeAPI:
	default:
		return fmt.Errorf("unknown file kind %q", f.Kind)
	}
	if len(f.Ends) != expectedEndCount || (expectedEndCount == 1 && len(f.Ends[0].Descriptors) == 0) {
		return fmt.Errorf("file of kind %q has %d ends or no descriptor", f.Kind, len(f.Ends))
	}
	for _, end := range f.Ends {
		for _, descriptor := range end.Descriptors {
			if descriptor.Number >= MaxDescriptors {
				return fmt.Errorf("descriptor %d exceeds %d", descriptor.Number, MaxDescriptors-1)
			}
		}
	}
	return nil
}

// HasClosedConnections reports whether a copy starts with a socket whose peer is gone.
func (p *Process) HasClosedConnections() bool {
	return slices.ContainsFunc(p.Files, func(file File) bool { return file.Kind == KindSocketPair && len(file.Ends[1].Descriptors) == 0 })
}
