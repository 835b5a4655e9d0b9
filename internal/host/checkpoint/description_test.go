package checkpoint

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
)

// newExampleProcess uses every kind of state.
func newExampleProcess() *Process {
	process := &Process{
		Version: formatVersion, DataFileCount: 1, Executable: "/bin/sh", PendingSignals: 1,
		Threads: []Thread{{ID: 2}, {ID: 3, VectorState: map[int][]byte{2: {1}}, Rseq: Range{32, 64}}},
		Mappings: []Mapping{
			{Range: Range{0x400000, 0x401000}, Path: "/bin/sh"},
			{Range: Range{0x401000, 0x402000}, DataFile: 1, Advice: unix.MADV_DONTFORK},
		},
		SignalActions:  map[int]SignalAction{2: {Handler: 1}},
		Timers:         []Timer{{ID: 2}},
		TemporaryFiles: []TemporaryFile{{Path: "/tmp/a", Mode: unix.S_IFREG, Extents: []Extent{{Length: 1}}, IsUnlinked: true}},
	}
	for number, kind := range []FileKind{
		KindPipe, KindSocketPair, KindPath, KindSocket, KindEventFD, KindTimerFD, KindSignalFD, KindEpoll, KindLog, KindRuntimeAPI,
	} {
		file := File{
			Kind: kind, Path: "/tmp/a", Ends: []End{{Descriptors: []Descriptor{{Number: uint64(number)}}, Unread: [][]byte{{1}}}},
			Socket: &Socket{}, Timer: &unix.ItimerSpec{}, Watches: []Watch{{}}, Locks: []Lock{{}},
		}
		if number < 2 {
			file.Ends = append(file.Ends, End{})
		}
		process.Files = append(process.Files, file)
	}
	return process
}

func encodeProcess(t testing.TB, process *Process) []byte {
	encoded, err := json.Marshal(process)
	require.NoError(t, err)
	return encoded
}

func TestParseNamesTheInvalidField(t *testing.T) {
	for expectedMessage, damage := range map[string]func(*Process){
		"format version is 3":   func(p *Process) { p.Version++ },
		"no thread":             func(p *Process) { p.Threads = nil },
		"data file count 9":     func(p *Process) { p.DataFileCount = 9 },
		"mapping 0x10000-":      func(p *Process) { p.Mappings[0].Start = stub.CodeAddress },
		"timer ID 5000":         func(p *Process) { p.Timers[0].ID = 5000 },
		"timer ID -1":           func(p *Process) { p.Timers = append(p.Timers, Timer{ID: -1}) },
		`unknown file kind "x"`: func(p *Process) { p.Files[0].Kind = "x" },
		"descriptor 1024":       func(p *Process) { p.Files[0].Ends[0].Descriptors[0].Number = MaxDescriptors },
	} {
		process := newExampleProcess()
		damage(process)
		_, err := Parse(encodeProcess(t, process))
		require.ErrorContains(t, err, expectedMessage)
	}
}

// FuzzParse checks that every accepted description assembles to a program whose
// size is bounded by its own.
func FuzzParse(f *testing.F) {
	seed := encodeProcess(f, newExampleProcess())
	_, err := Parse(seed)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		process, err := Parse(encoded)
		if err != nil {
			return
		}
		program := stub.NewProgram(stub.ProgramAddress)
		process.AppendRestore(program, Environment{ReportThreads: func(uint64) {}, WaitResume: func(uint64) {}, DropCapabilities: func() {}})
		require.Less(t, len(program.Bytes()), 1<<20+1024*len(encoded))
	})
}
