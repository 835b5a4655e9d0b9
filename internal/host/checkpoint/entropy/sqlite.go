package entropy

import (
	"bytes"
	"encoding/binary"
	"io"
	"path"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/tracee"
)

// The generator of SQLite 3.40 and later is a static ChaCha20 state, which it seeds whenever the first word is 0. It stores
// the constant and then reads the seed right after it. Clearing that word at each read makes every draw a system call,
// in a copy too.
const (
	sqliteSeedBytes = 44
	sqliteConstant  = "expand 32-byte k"
	// sqliteNameDistance is the distance from xSFunc to zName in a struct FuncDef.
	sqliteNameDistance = 32
)

// recordSQLiteDraw returns false unless buffer is SQLite's seed. Only the SQL functions give a value to the function. The
// other draws are checksums and names of journals.
func (o *libcObserver) recordSQLiteDraw(memory io.ReaderAt, buffer Span, registers unix.PtraceRegs) bool {
	state := buffer.Address - uint64(len(sqliteConstant))
	if buffer.Length != sqliteSeedBytes || string(readBytes(memory, state, len(sqliteConstant))) != sqliteConstant {
		return false
	}
	var library *procfs.ProcMap
	frames, _ := o.unwinder.listFrames(memory, registers, func(mapping *procfs.ProcMap) bool {
		if library == nil && !isLibc(mapping) {
			library = mapping
		}
		return library == nil || library.Inode == mapping.Inode
	})
	if library == nil {
		return false
	}
	if _, isKnown := o.sqliteFunctions[state]; !isKnown && len(o.sqliteFunctions) < maxCallSiteCount {
		o.sqliteFunctions[state] = findSQLiteRandomFunctions(memory, listMappings(o.pid), library)
	}
	if len(o.sqliteFunctions[state]) == 0 {
		return false
	} else if !o.recordUnwinding() {
		if _, err := tracee.Memory(o.pid).WriteAt(make([]byte, 4), int64(state)); err != nil {
			return false
		}
	}
	// The innermost functions are unixRandomness, sqlite3_randomness and its caller.
	const minFrameCount = 3
	frames = slices.DeleteFunc(frames, func(frame nativeFrame) bool { return frame.mapping.Inode != library.Inode || frame.function == 0 })
	if len(frames) < minFrameCount || slices.ContainsFunc(frames, func(frame nativeFrame) bool { return slices.Contains(o.sqliteFunctions[state], frame.function) }) {
		o.addSite(nativeSite{location: formatNativeLocation("random() or randomblob() of SQLite", path.Base(library.Pathname))})
	}
	return true
}

// findSQLiteRandomFunctions returns the addresses that the library's table of SQL functions has for random and randomblob.
func findSQLiteRandomFunctions(memory io.ReaderAt, mappings []*procfs.ProcMap, library *procfs.ProcMap) (functions []uint64) {
	for _, mapping := range mappings {
		if mapping.Inode != library.Inode || !mapping.Perms.Write {
			continue
		}
		data := readBytes(memory, uint64(mapping.StartAddr), int(min(getSpan(mapping).Length, maxTableBytes)))
		for offset := 0; offset+sqliteNameDistance < len(data); offset += 8 {
			if function := binary.LittleEndian.Uint64(data[offset:]); contains(library, function) {
				name := readBytes(memory, binary.LittleEndian.Uint64(data[offset+sqliteNameDistance:]), len("randomblob\x00"))
				if bytes.HasPrefix(name, []byte("random\x00")) || string(name) == "randomblob\x00" {
					functions = append(functions, function)
				}
			}
		}
	}
	return functions
}

// resetSQLiteGenerators covers the draws after the limit on unwinding.
func (o *libcObserver) resetSQLiteGenerators(process StoppedProcess) {
	for state, functions := range o.sqliteFunctions {
		if len(functions) > 0 && string(readBytes(process.Memory, state, len(sqliteConstant))) == sqliteConstant {
			_, _ = process.Memory.WriteAt(make([]byte, 4), int64(state)) // it was just read
		}
	}
}
