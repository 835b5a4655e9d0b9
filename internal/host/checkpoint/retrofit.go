package checkpoint

import (
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/host/checkpoint/stub"
	"github.com/burst-runtime/burst/internal/machine/procfile"
)

// This file adapts a checkpoint, as a host opens it, to what its capture did not provide for.

// Load reads the description of the checkpoint in files, and derives what an older format lacks.
func Load(files fs.FS) (*Process, error) {
	description, err := fs.ReadFile(files, DescriptionFile)
	if err != nil {
		return nil, err
	}
	process, err := Parse(description)
	if err != nil || process.Version != 1 {
		return process, err
	}
	// The description was written last, so this underestimates the elapsed time by that of the checkpoint itself.
	info, err := fs.Stat(files, DescriptionFile)
	if err != nil {
		return nil, err
	}
	process.CapturedAt = info.ModTime()
	// A registration that the process did not make only permits more commands.
	for _, command := range privateMembarrierCommands {
		process.Settings = append(process.Settings, newMembarrierRegistration(command).asOptional())
	}
	if len(process.RandomSeeds) > 0 {
		// As settleGoCollector does, disable Go's forced collection. Its variable is near the global generator.
		err = process.addPatch(files, process.RandomSeeds[0], findLastCycleTime, 0)
	}
	return process, err
}

// wordPatch replaces 8 bytes of a mapping in each copy.
type wordPatch struct{ address, value, protection uint64 }

func (r *restorer) applyPatches() {
	for _, patch := range r.process.patches {
		page := patch.address &^ (stub.PageSize - 1)
		r.Call(unix.SYS_MPROTECT, page, stub.PageSize, patch.protection|unix.PROT_WRITE)
		r.copyMemory(patch.address, r.Words(patch.value), 8)
		r.Call(unix.SYS_MPROTECT, page, stub.PageSize, patch.protection)
	}
}

// addPatch searches the stored mappings that overlap within. It sets the first word that findIndex
// selects, by an index that is not negative, to value.
func (p *Process) addPatch(files fs.FS, within Range, findIndex func(words []uint64) int, value uint64) error {
	for _, mapping := range p.Mappings {
		if _, overlaps := mapping.Intersect(within); !overlaps || mapping.DataFile == 0 {
			continue
		}
		words, err := readStoredWords(files, mapping)
		if err != nil {
			return fmt.Errorf("read the mapping at %#x: %w", mapping.Start, err)
		}
		if index := findIndex(words); index >= 0 {
			p.patches = append(p.patches, wordPatch{mapping.Start + 8*uint64(index), value, mapping.Protection})
			break
		}
	}
	return nil
}

// readStoredWords reads up to 2 MiB of a mapping. Linkers place small variables first.
func readStoredWords(files fs.FS, mapping Mapping) ([]uint64, error) {
	file, err := files.Open(DataFileName(mapping.DataFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	words := make([]uint64, min(mapping.Length(), 2<<20)/8)
	return words, binary.Read(io.NewSectionReader(file.(io.ReaderAt), int64(mapping.Offset), int64(mapping.Length())), binary.LittleEndian, words)
}

// EnlargeXSaveBuffer is for a host with AVX-512 and a checkpoint without it. glibc's dynamic linker saves
// every vector register on its stack, in a buffer that it sized for the first CPU. CPUMask makes that
// size large enough, but not in format 1, nor on a machine that cannot trap CPUID.
func (p *Process) EnlargeXSaveBuffer(files fs.FS) error {
	const maxLinkerBytes = 256 << 10
	linker := procfile.GetAuxValue(p.AuxVector, procfile.AuxLinkerAddress)
	return p.addPatch(files, Range{linker, linker + maxLinkerBytes}, findXSaveBufferSize, avx512BufferBytes)
}

const avx512BufferBytes = 2752 // the standard layout and the integer registers, aligned

// findXSaveBufferSize returns the index of xsave_state_size in glibc's struct cpu_features, or -1 if
// it is absent or sufficient. xsave_state_full_size and data_cache_size follow it.
func findXSaveBufferSize(words []uint64) int {
	const minCacheBytes, maxCacheBytes = 8 << 10, 256 << 10
	for i := 0; i+2 < len(words); i++ {
		size, fullSize, cacheBytes := words[i], words[i+1], words[i+2]
		if minXSaveBytes <= size && size < avx512BufferBytes && size <= fullSize && fullSize <= maxXSaveBytes && (size|fullSize)%xsaveAlignment == 0 &&
			minCacheBytes <= cacheBytes && cacheBytes <= maxCacheBytes && cacheBytes%1024 == 0 {
			return i
		}
	}
	return -1
}

// findLastCycleTime returns the index of memstats.last_gc_nanotime, or -1 if no collection has finished. It follows
// last_gc_unix, pause_total_ns, pause_ns, pause_end, numgc and gc_cpu_fraction, which agree with each other.
func findLastCycleTime(words []uint64) int {
	const (
		historyLength  = 256
		endTimesWord   = 2 + historyLength
		cycleCountWord = endTimesWord + historyLength
		resultWord     = cycleCountWord + 2
		minUnixNanos   = 1 << 60 // in 2006
	)
	for i := 0; i+resultWord < len(words); i++ {
		lastCycle := int(uint32(words[i+cycleCountWord])-1) % historyLength
		if pause := words[i+2+lastCycle]; words[i] > minUnixNanos && words[i+endTimesWord+lastCycle] == words[i] && 0 < pause && pause <= words[i+1] && words[i+1] < minUnixNanos {
			return i + resultWord
		}
	}
	return -1
}
