package checkpoint

import (
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
)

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
		err = process.disableForcedGoCollection(files)
	}
	return process, err
}

// disableForcedGoCollection does to a checkpoint of format 1 what settleGoCollector does last. It searches
// the stored pages of the executable's variables, in the area that holds the runtime's global generator.
func (p *Process) disableForcedGoCollection(files fs.FS) error {
	for _, mapping := range p.Mappings {
		if _, holdsGenerator := mapping.Intersect(p.RandomSeeds[0]); !holdsGenerator || mapping.DataFile == 0 {
			continue
		}
		file, err := files.Open(DataFileName(mapping.DataFile))
		if err != nil {
			return err
		}
		defer file.Close()
		words := make([]uint64, mapping.Length()/8)
		if err := binary.Read(io.NewSectionReader(file.(io.ReaderAt), int64(mapping.Offset), int64(mapping.Length())), binary.LittleEndian, words); err != nil {
			return fmt.Errorf("read the Go runtime's variables: %w", err)
		}
		if index := findLastCycleTime(words); index >= 0 {
			p.zeroedWords = append(p.zeroedWords, mapping.Start+8*uint64(index))
		}
	}
	return nil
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
